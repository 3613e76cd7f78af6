package dev.firth.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Feature;
import dev.firth.tables.Flush;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.manifest.Entries;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Followers read committed rows beside everything that changes a table's files and history. */
@Tag("slow")
class ReplayTest {
  private static final long GRACE_MS = 600_000;
  private static final long HOUR_MS = 3_600_000;
  private static final int PAGE = 1 << 20;

  private final OneNode node = new OneNode(GRACE_MS);

  /** By bucket and offset, each row's {@code n}. It is null before a doubling made the bucket. */
  private final Map<Integer, List<Integer>> logs = new TreeMap<>();

  /** By {@code n}, each row's robot. */
  private final List<Integer> senders = new ArrayList<>();

  private final BitSet erased = new BitSet();

  private Random random = new Random(1);
  private int next;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRowComesOnceAndInOrderWhateverHasHappenedToTheTable(int seed) throws IOException {
    random = new Random(seed);
    Engine engine =
        new Engine(
            node,
            "firth.buckets",
            "2",
            "firth.compaction.files",
            "4",
            "firth.recent-snapshots",
            "6");
    Map<Long, List<Long>> committedAt = new TreeMap<>();
    for (int step = 0; step < 100; step++) {
      committedAt.put(node.loop.wallMs(), node.table().committed());
      write(1 + random.nextInt(12), () -> random.nextInt(1 + random.nextInt(40)), 0);
      switch (step) {
        case 25 -> engine.table().updateSpec().addField(Expressions.bucket("n", 3)).commit();
        case 20 -> engine.table().newAppend().appendFile(engine.upload("outside", 5)).commit();
        case 30 ->
            engine
                .table()
                .updateSchema()
                .updateColumn("n", Types.LongType.get())
                .deleteColumn("ts")
                .commit();
        case 40, 70 -> doubleBuckets(engine);
        case 45, 47, 49 -> engine.change(table -> table.setDefaultPartitionSpec(0));
        case 46, 48, 51 -> engine.change(table -> table.setDefaultPartitionSpec(1));
        case 50 -> engine.table().newDelete().deleteFile(engine.files().getFirst()).commit();
        case 60 -> engine.table().rewriteManifests().clusterBy(_ -> 0).commit();
        default -> {}
      }
      node.loop.advance(random.nextInt(10) == 0 ? HOUR_MS / 3 : 2_000 + random.nextInt(20_000));
    }
    assertThat(node.count("compactions")).isPositive();
    assertThat(engine.table().snapshots())
        .anyMatch(s -> "joined".equals(s.summary().get("firth.synthetic")));

    Follower follower = follower(seed % 2 == 0 ? 16 << 20 : 64 << 10);
    logs.forEach(
        (bucket, log) -> {
          int start = log.lastIndexOf(null) + 1;
          assertThat(follower.earliest(bucket)).isEqualTo(start);
          assertThat(follower.offsetAt(bucket, 0)).isEqualTo(start);
          assertThat(follower.recordedTime(bucket, 0)).isZero();
          assertThat(follower.offsetAt(bucket, node.loop.wallMs())).isEqualTo(log.size());
          for (int offset = start; offset <= log.size(); offset += 1 + random.nextInt(40)) {
            assertThat(follower.numbers(bucket, offset, 1 << random.nextInt(12)))
                .isEqualTo(log.subList(offset, log.size()));
          }
        });
    committedAt.forEach(
        (timeMs, offsets) -> {
          int bucket = random.nextInt(offsets.size());
          assertThat(follower.offsetAt(bucket, timeMs)).isEqualTo(offsets.get(bucket));
        });
    assertFails(() -> follower.page(7, 0, PAGE), ErrorCode.OFFSET_NOT_KEPT, "earliest");
  }

  @Test
  void aSeekAmongJoinedVersionsOpensFewFilesAndReadingAheadHidesTheStoresLatency() {
    new Engine(node, "firth.compaction.enabled", "false", "firth.recent-snapshots", "32");
    // The buckets' offsets drift apart, so the bounds of most files take in any one of them.
    for (int i = 0; i < 1_000; i++) {
      write(20, () -> next % 10 == 0 ? 3 : 1, 0);
    }
    node.loop.advance(HOUR_MS);
    int light = bucketOf(3, 4);

    Follower follower = follower(64 << 20);
    assertThat(follower.page(light, 1_501, 1).next()).isEqualTo(1_502);
    assertThat(follower.requestsFor(".parquet")).isLessThan(40);

    long startMs = node.loop.nowMs();
    assertThat(follower.numbers(light, 0, PAGE)).isEqualTo(logs.get(light));
    assertThat(node.loop.nowMs() - startMs).isLessThan(100 * Follower.TRIP_MS);
    assertThat(follower.requestsFor(".parquet")).isLessThan(1_040);

    follower.requests.clear();
    node.loop.advance(HOUR_MS);
    assertThat(follower.requests).isEmpty();
  }

  @Test
  void followersOfAllBucketsShareEachFileAndALoneOneReadsOnlyItsRowGroups() {
    new Engine(node, "firth.buckets", "64", "firth.compaction.enabled", "false");
    for (int i = 0; i < 12; i++) {
      write(128, () -> random.nextInt(1_000), 24_000);
    }

    Follower all = follower(64 << 20);
    assertThat(node.loop.await(Futures.map(logs.keySet(), bucket -> all.follow(bucket, 0, PAGE))))
        .containsExactlyElementsOf(logs.values());
    assertThat(all.parquetBytes).isLessThan(node.flushedBytes * 3 / 2);

    Follower one = follower(64 << 20);
    assertThat(one.numbers(5, 0, PAGE)).isEqualTo(logs.get(5));
    assertThat(one.parquetBytes).isLessThan(node.flushedBytes / 4);
  }

  @Test
  void unevenBucketsThatAreReadInTurnStayTogetherButNobodyWaitsForOneThatHasStopped() {
    new Engine(node, "firth.buckets", "16", "firth.compaction.enabled", "false");
    for (int i = 0; i < 40; i++) {
      write(1_000, () -> random.nextInt(8) == 0 ? 1 : random.nextInt(1_000), 2_000);
    }

    Follower inTurn = follower(32 << 20);
    assertThat(inTurn.readInTurn(16, 192 << 10)).isEqualTo(next);
    assertThat(inTurn.parquetBytes).isLessThan(node.flushedBytes * 3 / 2);

    long startMs = node.loop.nowMs();
    follower(32 << 20).numbers(0, 0, PAGE);
    long aloneMs = node.loop.nowMs() - startMs;
    Follower beside = follower(32 << 20);
    beside.page(1, 0, 1);
    startMs = node.loop.nowMs();
    assertThat(beside.numbers(0, 0, PAGE)).isEqualTo(logs.get(0));
    assertThat(node.loop.nowMs() - startMs).isLessThan(aloneMs + 8 * Follower.TRIP_MS);
  }

  @Test
  void offsetsExpireWithTheHistoryAlsoUnderAFollowerThatHasThemInItsCache() {
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.files", "4");
    for (int i = 0; i < 10; i++) {
      write(2, () -> 1, 0);
      node.loop.advance(20_000);
    }
    write(2, () -> 1, 0);
    Follower follower = follower(16 << 20);
    assertThat(follower.page(0, 0, 1).next()).isOne();

    engine
        .table()
        .expireSnapshots()
        .expireOlderThan(node.loop.wallMs() - 10_000)
        .cleanExpiredFiles(false)
        .commit();
    node.loop.advance(2_000);

    assertFails(() -> follower.page(0, 1, 1), ErrorCode.OFFSET_NOT_KEPT, "offset 1");
    node.loop.advance(3 * GRACE_MS);
    assertThat(follower.earliest(0)).isEqualTo(20);
    assertThat(follower.numbers(0, 20, PAGE)).containsExactly(20, 21);
  }

  @Test
  void aFileThatIsCollectedDuringAReadGivesTheSameError() {
    Engine engine = new Engine(node, "firth.buckets", "1");
    DataFile first = node.firstFile(write(1, () -> 1, 0));
    write(1, () -> 1, 0);
    write(1, () -> 1, 0);
    Follower follower = follower(16 << 20);
    assertThat(follower.earliest(0)).isZero();

    engine
        .table()
        .expireSnapshots()
        .expireOlderThan(node.loop.wallMs() + 1)
        .cleanExpiredFiles(false)
        .commit();
    node.store.delete(List.of(node.storage.key(first.location()).orElseThrow())).join();

    assertFails(() -> follower.page(0, 0, PAGE), ErrorCode.OFFSET_NOT_KEPT, "offset 0");
    assertThat(follower.requestsFor(".parquet")).as("reads that went by the old head").isPositive();
  }

  @Test
  void streamsThatBeginInAnOldTableCanBeFollowedFromTheirFirstRow() throws IOException {
    Engine engine = new Engine(node, Map.of());
    engine.table().newAppend().appendFile(engine.upload("a", 5)).commit();
    engine
        .table()
        .updateProperties()
        .set("firth.bucket-key", "robot")
        .set("firth.buckets", "1")
        .set("history.expire.max-snapshot-age-ms", "" + HOUR_MS)
        .commit();
    node.loop.advance(3 * HOUR_MS);
    Follower follower = follower(16 << 20);
    assertThat(follower.numbers(0, 0, PAGE)).isEmpty();
    write(3, () -> 1, 0);
    assertThat(follower.numbers(0, 0, PAGE)).containsExactly(0, 1, 2);

    long oldest = engine.refresh().snapshots().getFirst().snapshotId();
    engine.change(next -> next.removeSnapshots(List.of(oldest)));
    node.loop.advance(HOUR_MS / 2);
    assertThat(engine.table().snapshots())
        .anyMatch(s -> "root".equals(s.summary().get("firth.synthetic")));
    assertThat(follower.numbers(0, 0, PAGE)).containsExactly(0, 1, 2);
  }

  @Test
  void rowsThatAreMissingAreAnErrorAndThoseAroundThemCanBeRead() {
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      keys.add(node.storage.key(node.firstFile(write(1, () -> 1, 0)).location()).orElseThrow());
    }
    node.store.delete(List.of(keys.get(4))).join();
    node.store.put(keys.get(6), Unpooled.wrappedBuffer(new byte[2_000])).join();
    engine.table().updateSpec().addField("robot").commit();
    Flush whole =
        node.upload(
            OneNode.SELF, "{'robot': 1, 'n': 8}\n{'robot': 2, 'n': 9}\n{'robot': 1, 'n': 10}");
    PartitionSpec spec = node.table().layout().spec();
    List<DataFile> outer =
        whole.files().getFirst().decode(spec).stream()
            .filter(file -> file.recordCount() == 2)
            .toList();
    node.commit(
        new Flush(
            whole.ranges(),
            List.of(Entries.of(spec, outer)),
            whole.oldestAckMs(),
            whole.throughMs()));

    Follower follower = follower(16 << 20);
    for (int offset : List.of(0, 1, 2, 3, 5, 7)) {
      assertThat(follower.page(0, offset, offset < 3 ? 1 : PAGE).next()).isEqualTo(offset + 1);
    }
    assertFails(() -> follower.page(0, 4, PAGE), ErrorCode.INTERNAL, keys.get(4) + " is missing");
    assertFails(
        () -> follower.page(0, 6, PAGE), ErrorCode.INTERNAL, keys.get(6) + " cannot be decoded");
    assertFails(() -> follower.page(0, 9, PAGE), ErrorCode.INTERNAL, "lack rows of bucket 0");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void erasuresLeaveEveryOtherRowUnderItsOffset(int seed) throws IOException {
    random = new Random(seed);
    Engine engine =
        new Engine(
            node,
            "firth.buckets",
            "2",
            "firth.compaction.files",
            "4",
            "firth.recent-snapshots",
            "6");
    Follower follower = follower(seed % 2 == 0 ? 16 << 20 : 64 << 10);
    Map<Long, List<Long>> committedAt = new TreeMap<>();
    for (int step = 0; step < 70; step++) {
      committedAt.put(node.loop.wallMs(), node.table().committed());
      write(
          1 + random.nextInt(12),
          () -> random.nextInt(1 + random.nextInt(20)),
          random.nextInt(8) == 0 ? 3_000 : 0);
      switch (step) {
        case 10 -> engine.table().newAppend().appendFile(engine.upload("outside", 5)).commit();
        case 15 -> engine.table().updateSpec().addField(Expressions.bucket("n", 3)).commit();
        case 20 -> engine.table().updateSchema().deleteColumn("ts").commit();
        case 25, 40 -> doubleBuckets(engine);
        case 28 -> engine.table().rewriteManifests().clusterBy(_ -> 0).commit();
        case 30, 31, 50 -> {
          follower.page(0, 0, 1);
          erase(step % 3);
          assertGivesAllButTheErased(follower);
        }
        default -> {}
      }
      node.loop.advance(random.nextInt(10) == 0 ? HOUR_MS : 2_000 + random.nextInt(20_000));
    }

    assertGivesAllButTheErased(follower);
    committedAt.forEach(
        (timeMs, offsets) ->
            assertThat(follower.offsetAt(0, timeMs)).isLessThanOrEqualTo(offsets.getFirst()));
    long beforeLastErasureMs = List.copyOf(committedAt.keySet()).get(50);
    assertThat(follower.offsetAt(0, beforeLastErasureMs)).isPositive();
  }

  @Test
  void aFollowerPassesErasedRowsAtTheEndOfABucket() {
    new Engine(node, "firth.buckets", "1");
    write(2, () -> 2, 0);
    write(3, () -> 1, 0);
    erase(1);

    Follower follower = follower(16 << 20);
    assertThat(follower.page(0, 0, PAGE).next()).isEqualTo(5);
    assertThat(follower.page(0, 3, PAGE).rows()).isEmpty();
    erase(2);
    assertGivesAllButTheErased(follower);
    write(1, () -> 1, 0);
    node.loop.advance(2_000);
    assertThat(node.loop.await(follower.byOffset(0, 0, PAGE))).isEqualTo(Map.of(5L, 5));
  }

  static Stream<Arguments> waysToLeave() {
    return Stream.of("delete", "delete file", "compaction", "joined compaction", "retention")
        .flatMap(
            way ->
                Stream.of(
                        "none",
                        "another erasure",
                        "another erasure before level 8",
                        "rows without offsets")
                    .map(hindrance -> Arguments.of(way, hindrance)));
  }

  @ParameterizedTest
  @MethodSource("waysToLeave")
  void anErasureMakesNoGapOfRowsThatLeftInAnotherWay(String way, String hindrance)
      throws IOException {
    boolean upgraded = !hindrance.endsWith("before level 8");
    if (upgraded) {
      allowCopiesBesideErasures();
    }
    boolean withoutOffsets = hindrance.equals("rows without offsets");
    Engine engine =
        new Engine(
            node,
            "firth.buckets",
            "2",
            "firth.compaction.enabled",
            "false",
            "firth.recent-snapshots",
            way.startsWith("joined") ? "2" : "200");
    write(50, () -> 3, 0);
    write(2, () -> 2, 0);
    DataFile file =
        node.firstFile(
            node.write(
                OneNode.SELF,
                "{'robot': 1, 'n': -1, 'ts': '1960-01-01T00:00:00Z'}\n{'robot': 2, 'n': -2, 'ts': '1960-01-01T00:00:00Z'}"));
    log(0).addAll(List.of(-1, -2));
    switch (way) {
      case "delete" -> engine.table().newDelete().deleteFile(file).commit();
      case "delete file" -> engine.deletePosition(file, 1);
      case "retention" ->
          engine
              .table()
              .updateProperties()
              .set("firth.retention.column", "ts")
              .set("firth.retention.ms", "" + HOUR_MS)
              .commit();
      default ->
          engine
              .table()
              .newRewrite()
              .deleteFile(file)
              .addFile(
                  withoutOffsets
                      ? engine.upload("merged", 2)
                      : engine.upload(
                          "merged",
                          engine.rows().stream()
                              .filter(row -> (int) row.getField("n") < 0)
                              .toList()))
              .commit();
    }
    // An engine's latest version is never joined.
    var later = engine.table().newAppend();
    (withoutOffsets ? later.appendFile(engine.upload("later", 2)) : later).commit();
    for (int i = 0; i < 10; i++) {
      write(2, () -> 1 + next % 2, 0);
    }
    node.loop.advance(HOUR_MS);
    if (way.startsWith("joined")) {
      assertThat(engine.table().snapshots())
          .filteredOn(s -> s.operation().equals("replace"))
          .isNotEmpty()
          .allMatch(s -> s.summary().containsKey("firth.synthetic"));
    }
    if (hindrance.startsWith("another erasure")) {
      ErasureTest.call(node, "PUT", "7-" + next, "{'where': ['robot=7']}");
    }
    erase(1);
    erase(7);

    Follower follower = follower(16 << 20);
    Map<Long, Integer> expected = survivors(0, 4);
    assertThat(node.loop.await(follower.byOffset(0, 4, PAGE))).isEqualTo(expected).hasSize(10);
    if (withoutOffsets || !upgraded) {
      assertFails(() -> follower.page(0, 3, PAGE), ErrorCode.OFFSET_NOT_KEPT, "earliest is 4");
    } else {
      expected.putAll(Map.of(0L, 50, 1L, 51, 3L, -2));
      assertThat(node.loop.await(follower.byOffset(0, 0, PAGE))).isEqualTo(expected);
    }
    assertThat(follower.numbers(1, 0, PAGE)).hasSize(50);
  }

  @Test
  void rowsBeforeOneThatAnEngineDeletedCanBeFollowedAfterAnErasure() {
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    write(2, () -> 2, 0);
    engine.table().newDelete().deleteFile(node.firstFile(write(1, () -> 3, 0))).commit();
    write(1, () -> 1, 0);
    assertThat(follower(16 << 20).earliest(0)).isZero();

    erase(1);

    assertThat(follower(16 << 20).earliest(0)).as("after the erasure").isZero();
  }

  @Test
  void rowsThatAnEngineRewroteAreFollowedAsLoggedUntilTheyExpire() throws IOException {
    rewriteSixRows(row -> row.copy("n", -1));
    Follower follower = follower(16 << 20);
    for (int robot : List.of(1, 2)) {
      erase(robot);
      assertGivesAllButTheErased(follower);
      assertThat(copiesForFollowers()).isOne();
    }
    node.loop.advance(4 * HOUR_MS);
    assertGivesAllButTheErased(follower(16 << 20));

    node.loop.advance(10 * HOUR_MS);
    assertThat(follower.earliest(0)).isEqualTo(6);
    assertThat(copiesForFollowers()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowThatWasUpdatedToMatchIsNotKeptInItsLoggedForm(boolean keepsOffset) throws IOException {
    rewriteSixRows(
        row ->
            row.getField("n").equals(4)
                ? row.copy("robot", 9, "_offset", keepsOffset ? 4L : null)
                : row);
    erase(1);
    assertThat(copiesForFollowers()).isOne();

    erase(9);

    assertThat(follower(16 << 20).earliest(0)).isGreaterThan(4);
    assertThat(copiesForFollowers()).isZero();
  }

  @Test
  void erasuresThatOverlapKeepTheRowsThatAnEngineRewrote() throws IOException {
    allowCopiesBesideErasures();
    rewriteSixRows(row -> row);
    eraseBesideAnother(1);
    assertThat(follower(16 << 20).earliest(0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowThatMatchesOnlyAsLoggedLeavesNoGap(boolean keepsOffset) throws IOException {
    rewriteSixRows(
        row ->
            row.getField("n").equals(3)
                ? row.copy("robot", 9, "_offset", keepsOffset ? 3L : null)
                : row);
    erase(1);
    assertFails(() -> follower(16 << 20).page(0, 0, PAGE), ErrorCode.OFFSET_NOT_KEPT, "earliest");
  }

  @Test
  void rowsThatAnEngineDeletedFirstAreErasedWithoutLosingTheOthers() throws IOException {
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    DataFile logged = node.firstFile(write(6, () -> 1 + next % 3, 0));
    List<Record> others =
        engine.rows().stream().filter(row -> (int) row.getField("n") % 3 != 0).toList();
    engine.table().newDelete().deleteFile(logged).commit();
    engine.table().newAppend().appendFile(engine.upload("others", others)).commit();

    erase(1);
    assertGivesAllButTheErased(follower(16 << 20));
  }

  @Test
  void anEarlierErasureDoesNotShieldARowThatWasUpdatedAndDeleted() throws IOException {
    Engine engine = rewriteSixRows(row -> row.getField("n").equals(4) ? row.copy("robot", 9) : row);
    engine.table().newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    erase(1);
    assertGivesAllButTheErased(follower(16 << 20));

    erase(9);

    assertThat(follower(16 << 20).earliest(0)).isGreaterThan(4);
    assertThat(copiesForFollowers()).isZero();
  }

  @Test
  void aRowThatWasUpdatedToMatchByADeleteFileIsNotKeptInItsLoggedForm() throws IOException {
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    DataFile logged = node.firstFile(write(3, () -> 2, 0));
    DataFile updated = engine.upload("updated", List.of(engine.rows().get(1).copy("robot", 9)));
    engine.deletePosition(logged, 1);
    engine.table().newAppend().appendFile(updated).commit();

    erase(9);

    assertThat(follower(16 << 20).earliest(0)).isGreaterThan(1);
    assertThat(node.store.get(node.storage.key(logged.location()).orElseThrow()).join()).isEmpty();
    assertThat(engine.rows()).map(row -> row.getField("n")).containsExactly(0, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150})
  void aDeletedRowThatCompactionTookOutIsStillFollowedAfterAnErasure(int laterFlushes)
      throws IOException {
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.recent-snapshots", "4");
    DataFile logged = node.firstFile(write(3, () -> 2, 0));
    engine.deletePosition(logged, 1);
    write(2, () -> 1 + next % 2, 0);
    node.loop.advance(HOUR_MS / 2);
    assertThat(engine.files()).map(DataFile::location).doesNotContain(logged.location());
    for (int i = 0; i < laterFlushes; i++) {
      write(1, () -> 2, 0);
    }

    erase(1);

    assertGivesAllButTheErased(follower(16 << 20));
  }

  @Test
  void rowsBesideADeletedOneComeOnceThoughTheyWereMergedUnderALaterSchema() throws IOException {
    Engine engine = new Engine(node, "firth.buckets", "1");
    engine.deletePosition(node.firstFile(write(5, () -> 2, 0)), 2);
    node.loop.advance(HOUR_MS / 2);
    engine.table().updateSchema().addColumn("later", Types.LongType.get()).commit();
    for (int i = 0; i < 12; i++) {
      write(2, () -> 1 + next % 2, 0);
    }
    node.loop.advance(HOUR_MS);
    assertThat(node.liveFiles()).isOne();

    erase(1);

    assertGivesAllButTheErased(follower(16 << 20));
  }

  @Test
  void onlyTheLatestOfVeryManyRemovedFilesAreKept() {
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    for (int i = 0; i < 260; i++) {
      write(2, () -> 1 + next % 2, 0);
    }
    engine.table().newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    erase(1);

    Follower follower = follower(16 << 20);
    assertFails(() -> follower.page(0, 7, PAGE), ErrorCode.OFFSET_NOT_KEPT, "earliest is 8");
    assertThat(node.loop.await(follower.byOffset(0, 8, PAGE))).isEqualTo(survivors(0, 8));
  }

  @Test
  void removedFilesOfOtherPartitionsAndColumnsAreKept() {
    Engine engine = new Engine(node, "firth.buckets", "2", "firth.compaction.files", "4");
    engine.table().updateSpec().addField(Expressions.bucket("n", 3)).addField("robot").commit();
    for (int i = 0; i < 10; i++) {
      write(30, () -> 1 + next % 5, 10);
      node.loop.advance(60_000);
    }
    engine.table().updateSchema().deleteColumn("ts").commit();
    doubleBuckets(engine);
    write(30, () -> 1 + next % 5, 10);
    engine.table().newDelete().deleteFromRowFilter(Expressions.lessThan("robot", 4)).commit();

    erase(1);

    assertGivesAllButTheErased(follower(16 << 20));
  }

  @Test
  void aCopyThatNoRootNamesGoesWithTheNextErasure() {
    new Engine(node, "firth.buckets", "1");
    write(2, () -> 1 + next % 2, 0);
    node.loop.await(
        node.storage.put(Keys.followed(node.table().ref().uuid()) + "left.parquet", new byte[1]));
    erase(1);
    assertThat(copiesForFollowers()).isZero();
  }

  /** A slice costs a pass over the files, which is how it shows here. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlushThatIsTooLargeToDecodeAtOnceIsReadInSlices(boolean partitioned) {
    Engine engine = new Engine(node, "firth.buckets", "1");
    if (partitioned) {
      engine.table().updateSpec().addField(Expressions.bucket("n", 3)).commit();
    }
    Flush large = write(6_000, () -> random.nextInt(40), 1_000);
    write(5, () -> 1, 0);
    long storedBytes = large.files().stream().mapToLong(Entries::bytes).sum();

    Follower small = follower(1 << 20);
    assertThat(small.numbers(0, 0, PAGE)).isEqualTo(log(0));
    assertThat(small.parquetBytes).isGreaterThan(2 * storedBytes);
    for (int offset : new int[] {1, 2_500, 5_999}) {
      assertThat(follower(1 << 20).numbers(0, offset, PAGE))
          .isEqualTo(log(0).subList(offset, 6_005));
    }
    Follower roomy = follower(64 << 20);
    assertThat(roomy.numbers(0, 0, PAGE)).isEqualTo(log(0));
    assertThat(roomy.parquetBytes).isLessThan(2 * storedBytes);
  }

  @CanIgnoreReturnValue
  private Engine rewriteSixRows(UnaryOperator<Record> update) throws IOException {
    Engine engine =
        new Engine(
            node,
            "firth.buckets",
            "1",
            "firth.compaction.enabled",
            "false",
            "history.expire.max-snapshot-age-ms",
            "" + 10 * HOUR_MS);
    DataFile logged = node.firstFile(write(6, () -> 1 + next % 3, 0));
    DataFile updated = engine.upload("updated", engine.rows().stream().map(update).toList());
    Transaction statement = engine.table().newTransaction();
    statement.newDelete().deleteFile(logged).commit();
    statement.newAppend().appendFile(updated).commit();
    statement.commitTransaction();
    return engine;
  }

  private int copiesForFollowers() {
    return node.loop.await(node.storage.list(Keys.followed(node.table().ref().uuid()))).size();
  }

  /**
   * Each copies the deleted file without its own rows. With slow reads, one expires the history
   * while the other is copying, at whichever step the delay brings about.
   */
  @ParameterizedTest
  @CsvSource({
    "0, 0",
    "0, 3000",
    "2000, 3000",
    "7000, 3000",
    "2000, 40000",
    "900000, 0",
    "900000, 40000"
  })
  void erasuresThatOverlapKeepTheOtherRowsOfADeletedFileAndNoneOfTheirOwn(
      long laterMs, long readMs) {
    allowCopiesBesideErasures();
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    write(6, () -> 1 + next % 3, 0);
    engine.table().newDelete().deleteFile(node.firstFile(write(6, () -> 1 + next % 3, 0))).commit();
    write(6, () -> 1 + next % 3, 0);
    node.slowFolder = ".parquet";
    node.dataReads = () -> node.loop.sleep(readMs / 10);

    ErasureTest.call(node, "PUT", "one", "{'where': ['robot=1']}");
    node.loop.advance(laterMs);
    ErasureTest.call(node, "PUT", "two", "{'where': ['robot=2']}");
    ErasureTest.awaitState(node, "one", "erased");
    ErasureTest.awaitState(node, "two", "erased");

    node.dataReads = Futures::done;
    assertThat(node.loop.await(follower(16 << 20).byOffset(0, 0, PAGE)).values())
        .containsExactly(2, 5, 8, 11, 14, 17);
    assertThat(copiesForFollowers()).isOne();
  }

  /** An erasure's search may hand over a copy that another erasure has committed meanwhile. */
  @Test
  void aCopyThatIsDiscardedThoughItHasBeenCommittedStays() {
    String copy = eraseAfterADelete();

    node.loop.await(node.tables.files().discard(node.table().ref(), List.of(copy)));
    node.loop.advance(3 * GRACE_MS);

    assertThat(node.store.get(copy).join()).isPresent();
    assertGivesAllButTheErased(follower(16 << 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeftoverCopyWithTheRowsIsGoneWhenAnErasureEnds(boolean besideAnother) {
    String copy = eraseAfterADelete();
    String leftover = Keys.followed(node.table().ref().uuid()) + "leftover.parquet";
    node.loop.await(node.storage.put(leftover, node.store.get(copy).join().orElseThrow().bytes()));
    if (besideAnother) {
      ErasureTest.call(node, "PUT", "other", "{'where': ['robot=78']}");
    }

    erase(1);

    assertThat(node.store.get(leftover).join()).isEmpty();
    assertThat(node.store.get(copy).join()).isEmpty();
  }

  /** Gives the key of the one copy for followers that this leaves. */
  private String eraseAfterADelete() {
    allowCopiesBesideErasures();
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    engine.table().newDelete().deleteFile(node.firstFile(write(6, () -> 1 + next % 3, 0))).commit();
    write(3, () -> 3, 0);
    erase(2);
    assertThat(copiesForFollowers()).isOne();
    return node.loop
        .await(node.storage.list(Keys.followed(node.table().ref().uuid())))
        .getFirst()
        .key();
  }

  /** The first erasure has made its copy, and is writing its root, when the second one expires. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatWasMadeBeforeAnotherErasuresExpiryIsNotKept(boolean hadRoot) {
    allowCopiesBesideErasures();
    Engine engine = new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    write(3, () -> 1 + next % 3, 0);
    write(3, () -> 1 + next % 3, 0);
    if (hadRoot) {
      erase(77);
    }
    engine.table().newDelete().deleteFile(node.firstFile(write(6, () -> 1 + next % 3, 0))).commit();
    write(3, () -> 3, 0);

    eraseInReverse("'n=-1'", "'robot=2', 'n>5'");

    assertThat(node.loop.await(follower(16 << 20).byOffset(0, 0, PAGE)).values())
        .containsExactlyElementsOf(
            IntStream.range(0, next).filter(n -> senders.get(n) != 2 || n <= 5).boxed().toList());
  }

  @Test
  void aRowThatWasUpdatedToMatchIsNotKeptByAnErasureThatExpiresFirst() throws IOException {
    allowCopiesBesideErasures();
    rewriteSixRows(row -> row.getField("n").equals(4) ? row.copy("robot", 9) : row);

    eraseInReverse("'robot=9'", "'robot=77'");

    assertThat(follower(16 << 20).earliest(0)).isGreaterThan(4);
  }

  /** A leftover file keeps the first open beside the second, and a third follows both. */
  @ParameterizedTest
  @ValueSource(strings = {"expiring", "deleting"})
  void anErasureThatBeginsAfterAnothersRewritingKeepsTheLoggedRows(String state)
      throws IOException {
    allowCopiesBesideErasures();
    Engine engine = rewriteSixRows(row -> row);
    engine.upload(
        "leftover", engine.rows().stream().filter(row -> row.getField("n").equals(4)).toList());
    ErasureTest.call(node, "PUT", "first", "{'where': ['n=4']}");
    ErasureTest.awaitState(node, "first", state);
    node.loop.advance(60_000);
    ErasureTest.call(node, "PUT", "second", "{'where': ['n=1']}");
    ErasureTest.awaitState(node, "second", "deleting");
    ErasureTest.call(node, "PUT", "first", "{'force': true}");
    ErasureTest.awaitState(node, "first", "erased");
    ErasureTest.awaitState(node, "second", "erased");
    erased.set(4);
    erased.set(1);

    erase(1);

    assertGivesAllButTheErased(follower(16 << 20));
    assertThat(copiesForFollowers()).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void aRowThatWasUpdatedToMatchIsNotKeptByAnErasureThatBeganFirst(long laterMs)
      throws IOException {
    allowCopiesBesideErasures();
    rewriteSixRows(row -> row.getField("n").equals(4) ? row.copy("robot", 9) : row);
    ErasureTest.call(node, "PUT", "first", "{'where': ['n=1']}");
    node.loop.advance(laterMs);

    erase(9);
    ErasureTest.awaitState(node, "first", "erased");

    assertThat(follower(16 << 20).earliest(0)).isGreaterThan(4);
    assertThat(copiesForFollowers()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A second erasure gives up the copies if the first has expired an engine's file",
      withExceptions = AssertionError.class)
  void erasuresThatOverlapAndBothRewriteAnEnginesFileKeepItsLoggedRows() throws IOException {
    allowCopiesBesideErasures();
    rewriteSixRows(row -> row);
    ErasureTest.call(node, "PUT", "first", "{'where': ['n=4']}");
    erase(1);
    ErasureTest.awaitState(node, "first", "erased");
    assertThat(follower(16 << 20).earliest(0)).isZero();
  }

  /** The first erasure is held up in writing its root until the second has expired the history. */
  private void eraseInReverse(String first, String second) {
    ErasureTest.call(node, "PUT", "one", "{'where': [" + first + "]}");
    node.loop.advance(5_000);
    ErasureTest.call(node, "PUT", "two", "{'where': [" + second + "]}");
    ErasureTest.awaitState(node, "two", "expiring");
    List<String> manifests = new ArrayList<>();
    CompletableFuture<Void> awake = new CompletableFuture<>();
    node.calls =
        (method, key) -> {
          if (method.equals("putIf") && key.endsWith(Keys.MANIFEST)) {
            manifests.add(key);
          }
        };
    node.manifestPuts =
        () -> manifests.getLast().equals(manifests.getFirst()) ? awake : Futures.done();
    while (!ErasureTest.call(node, "GET", "two", "").path("state").asText().equals("deleting")) {
      node.loop.advance(1_000);
    }
    assertThat(ErasureTest.call(node, "GET", "one", "").path("state").asText())
        .isEqualTo("expiring");
    awake.complete(null);
    ErasureTest.awaitState(node, "one", "erased");
    ErasureTest.awaitState(node, "two", "erased");
  }

  private void allowCopiesBesideErasures() {
    node.storage.level().met(Feature.COPIES_BESIDE_ERASURES.level());
  }

  private void eraseBesideAnother(int robot) {
    ErasureTest.call(node, "PUT", "other-" + next, "{'where': ['robot=77']}");
    erase(robot);
    ErasureTest.awaitState(node, "other-" + next, "erased");
  }

  @Test
  void erasuresKeepEveryTimeAfterTheLastRowThatAnEngineDeleted() {
    Engine engine = new Engine(node, "firth.buckets", "2", "firth.compaction.enabled", "false");
    // Robot 2 is in bucket 0, and robot 3 is in bucket 1.
    write(2, () -> 2 + next % 2, 0);
    DataFile first = node.firstFile(write(1, () -> 2, 0));
    node.loop.advance(1_000);
    long tooEarlyMs = node.loop.wallMs();
    DataFile last = node.firstFile(write(1, () -> 3, 0));
    engine.table().newDelete().deleteFile(first).deleteFile(last).commit();
    node.loop.advance(1_000);
    long startMs = node.loop.wallMs();
    doubleBuckets(engine);

    for (int erasures = 0; erasures < 2; erasures++) {
      write(6, () -> 1 + next % 3, 0);
      eraseBesideAnother(1);

      Follower follower = follower(16 << 20);
      assertThat(follower.recordedTime(1, tooEarlyMs)).isGreaterThan(tooEarlyMs);
      for (int bucket = 0; bucket < 4; bucket++) {
        assertThat(follower.recordedTime(bucket, startMs)).isLessThanOrEqualTo(startMs);
        assertThat(follower.offsetAt(bucket, startMs)).isEqualTo(2);
      }
    }
  }

  @Test
  void anErasureKeepsTheTimesAfterADeletedRowInThinnedHistory() {
    assertThinnedTimesOutlast(this::erase);
  }

  @Test
  void soDoErasuresThatOverlap() {
    allowCopiesBesideErasures();
    assertThinnedTimesOutlast(this::eraseBesideAnother);
  }

  private void assertThinnedTimesOutlast(IntConsumer erasure) {
    Engine engine =
        new Engine(
            node,
            "firth.compaction.enabled",
            "false",
            "firth.buckets",
            "1",
            "firth.recent-snapshots",
            "2");
    write(1, () -> 2, 0);
    write(1, () -> 2, 0);
    DataFile deleted = node.firstFile(write(1, () -> 3, 0));
    node.loop.advance(1_000);
    long startMs = node.loop.wallMs();
    for (int i = 0; i < 10; i++) {
      write(2, () -> 1 + next % 2, 0);
    }
    node.loop.advance(HOUR_MS);
    engine.table().newDelete().deleteFile(deleted).commit();
    erasure.accept(1);

    assertThat(follower(16 << 20).recordedTime(0, startMs)).isLessThanOrEqualTo(startMs);
  }

  @Test
  void aFileThatIsLostAfterAnErasureIsAnError() {
    new Engine(node, "firth.buckets", "1", "firth.compaction.enabled", "false");
    write(4, () -> 1 + next % 2, 0);
    String key = node.storage.key(node.firstFile(write(2, () -> 2, 0)).location()).orElseThrow();
    write(2, () -> 2, 0);
    erase(1);
    node.store.delete(List.of(key)).join();

    Follower follower = follower(16 << 20);
    assertThat(follower.page(0, 0, PAGE).next()).isEqualTo(4);
    assertFails(() -> follower.page(0, 4, PAGE), ErrorCode.INTERNAL, key + " is missing");
    assertThat(follower.numbers(0, 6, PAGE)).containsExactly(6, 7);
  }

  @Test
  void anErasureKeepsTheStartOfABucketThatAnEarlierReleaseMade() {
    Engine engine = new Engine(node, "firth.buckets", "1");
    write(6, () -> 1 + next % 3, 0);
    doubleBuckets(engine);
    String key = node.loop.await(node.storage.list("catalog/tables/")).getFirst().key();
    ObjectNode head = Json.read(node.store.get(key).join().orElseThrow().bytes(), ObjectNode.class);
    head.put("counter", head.path("counter").asLong() + 1).remove("crc32c");
    head.withObject("/table/progress").remove("starts");
    node.store.put(key, Unpooled.wrappedBuffer(Json.write(head))).join();
    write(6, () -> 1 + next % 3, 0);

    erase(1);

    assertThat(node.table().start(1)).isZero();
    assertGivesAllButTheErased(follower(16 << 20));
  }

  @Test
  void whatErasuresHaveLeftExpiresToo() {
    new Engine(node, "firth.buckets", "1", "history.expire.max-snapshot-age-ms", "" + 5 * HOUR_MS);
    Follower follower = follower(16 << 20);
    for (int i = 0; i < 8; i++) {
      write(10, () -> 1 + next % 2, 0);
      erase(1);
      node.loop.advance(HOUR_MS);
    }
    assertThat(follower.earliest(0)).isBetween(10L, 50L);
    assertThat(follower.recordedTime(0, 0)).isBetween(1L, node.loop.wallMs() - 2 * HOUR_MS);

    write(1, () -> 2, 0);
    node.loop.advance(7 * HOUR_MS);
    assertThat(follower.earliest(0)).isEqualTo(80);
    assertThat(follower.recordedTime(0, 0)).isBetween(1L, node.loop.wallMs() - 7 * HOUR_MS);
  }

  @Test
  void bucketsShareThePassesOverAMergedFileThatIsLargerThanTheirMemory() {
    Engine engine = new Engine(node, "firth.buckets", "16", "firth.compaction.files", "8");
    for (int i = 0; i < 8; i++) {
      write(1_000, () -> next % 1_000, 1_000);
    }
    node.loop.advance(HOUR_MS);
    erase(1);
    assertThat(engine.files()).hasSize(1);

    Follower follower = follower(24 << 20);
    assertThat(
            node.loop.await(
                Futures.map(logs.keySet(), bucket -> follower.byOffset(bucket, 0, PAGE))))
        .isEqualTo(logs.keySet().stream().map(bucket -> survivors(bucket, 0)).toList());
    assertThat(follower.parquetBytes).isLessThan(12 * engine.files().getFirst().fileSizeInBytes());
  }

  @Test
  @ExpectedToFail(
      value = "Manifests' bounds mix buckets, and a root has no index of each one's files",
      withExceptions = AssertionError.class)
  void theFirstRowBehindAnErasureDoesNotWaitForEveryFileToBeOpened() {
    new Engine(node, "firth.buckets", "2", "firth.compaction.enabled", "false");
    // Robot 2 is in bucket 0, which gets far ahead, and robot 3 is in bucket 1.
    write(1_000, () -> 2, 0);
    for (int i = 0; i < 200; i++) {
      write(2, () -> 2 + next % 2, 0);
    }
    write(1, () -> 1, 0);
    erase(1);

    Follower follower = follower(16 << 20);
    var _ = follower.page(0, 999, 1);

    assertThat(follower.requestsFor(".parquet")).isLessThan(100);
  }

  private void erase(int robot) {
    String id = robot + "-" + next;
    ErasureTest.call(node, "PUT", id, "{'where': ['robot=" + robot + "']}");
    ErasureTest.awaitState(node, id, "erased");
    IntStream.range(0, next).filter(n -> senders.get(n) == robot).forEach(erased::set);
  }

  private void assertGivesAllButTheErased(Follower follower) {
    logs.forEach(
        (bucket, log) -> {
          int start = log.lastIndexOf(null) + 1;
          assertThat(follower.earliest(bucket)).isEqualTo(start);
          for (int offset = start; offset <= log.size(); offset += 1 + random.nextInt(40)) {
            assertThat(node.loop.await(follower.byOffset(bucket, offset, 1 << random.nextInt(16))))
                .isEqualTo(survivors(bucket, offset));
          }
        });
  }

  private Map<Long, Integer> survivors(int bucket, int from) {
    Map<Long, Integer> rows = new TreeMap<>();
    IntStream.range(from, log(bucket).size())
        .forEach(at -> rows.put((long) at, log(bucket).get(at)));
    rows.values().removeIf(erased::get);
    return rows;
  }

  private Follower follower(long memoryBytes) {
    return new Follower(node, memoryBytes, GRACE_MS);
  }

  private Flush write(int rows, IntSupplier robots, int noteBytes) {
    StringBuilder lines = new StringBuilder();
    int buckets = node.table().layout().buckets();
    byte[] note = new byte[noteBytes];
    for (int i = 0; i < rows; i++) {
      int robot = robots.getAsInt();
      random.nextBytes(note);
      lines.append(
          "{'robot': %d, 'n': %d, 'note': '%s'}\n"
              .formatted(robot, next, Base64.getEncoder().encodeToString(note)));
      senders.add(robot);
      log(bucketOf(robot, buckets)).add(next++);
    }
    return node.write(OneNode.SELF, lines.toString());
  }

  private void doubleBuckets(Engine engine) {
    int buckets = node.table().layout().buckets();
    engine.table().updateProperties().set("firth.buckets", "" + 2 * buckets).commit();
    node.loop.await(node.tables.streams().finishDoubling(node.table().ref(), 2 * buckets));
    for (int bucket = 0; bucket < buckets; bucket++) {
      log(bucket + buckets).addAll(Collections.nCopies(log(bucket).size(), null));
    }
  }

  private List<Integer> log(int bucket) {
    return logs.computeIfAbsent(bucket, _ -> new ArrayList<>());
  }

  private static int bucketOf(int robot, int buckets) {
    return Transforms.<Integer>bucket(buckets).bind(Types.IntegerType.get()).apply(robot);
  }

  private static void assertFails(ThrowingCallable call, ErrorCode code, String words) {
    assertThatThrownBy(call)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(FirthException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
