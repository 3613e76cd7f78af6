package dev.firth.erasure;

import static dev.firth.erasure.OneNode.SELF;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.tables.iceberg.Keys;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetentionTest {
  private static final long HOUR_MS = 3_600_000;
  private static final String[] TEN_HOURS = {
    "firth.retention.column", "ts", "firth.retention.ms", "36000000"
  };

  private final OneNode node = new OneNode(HOUR_MS);

  @Test
  void aFileGoesOnceAllItsRowsAreTooOld() {
    Engine engine = new Engine(node, TEN_HOURS);
    node.write(SELF, row(0, 12));
    node.write(SELF, row(1, 12) + row(2, 5));
    node.write(SELF, row(3, 12) + "{'robot': 1, 'n': 4}");
    node.write(SELF, row(5, 0));

    node.loop.advance(HOUR_MS);
    assertThat(engine.numbers()).containsExactly(1, 2, 4, 5);

    node.loop.advance(5 * HOUR_MS);
    assertThat(engine.numbers()).containsExactly(4, 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "1024"})
  void aRowFromTheFutureKeepsOnlyItself(String largeManifest) {
    Engine engine = new Engine(node, TEN_HOURS);
    engine.table().updateProperties().set("firth.large-manifest-files", largeManifest).commit();
    node.write(SELF, row(0, 0) + row(1, -100) + row(2, 4));

    node.loop.advance(9 * HOUR_MS);
    assertThat(engine.numbers()).containsExactly(0, 1, 2);

    node.loop.advance(3 * HOUR_MS);
    assertThat(engine.numbers()).containsExactly(1);

    node.loop.advance(100 * HOUR_MS);
    assertThat(engine.numbers()).isEmpty();
  }

  /** The others are the hours by which a second row of each write is old, or none. */
  @ParameterizedTest
  @ValueSource(strings = {"", "null", "-9000", "9000", "-9000 9000", "3"})
  void compactionKeepsNoRowOfAQuietTableMuchBeyondItsAge(String others) {
    Engine engine = new Engine(node, TEN_HOURS);
    int writes = 120;
    for (int n = 0; n < writes; n++) {
      StringBuilder rows = new StringBuilder(row(n, 0));
      for (String hours : others.isEmpty() ? new String[0] : others.split(" ", -1)) {
        rows.append(
            hours.equals("null") ? "{'robot': 1, 'n': -1}\n" : row(-1, Integer.parseInt(hours)));
      }
      for (int flush = 0; flush < 4; flush++) {
        node.write(SELF, rows.toString());
      }
      node.loop.advance(HOUR_MS / 4);
    }

    assertThat(engine.numbers().stream().filter(n -> n >= 0).distinct())
        .containsAll(IntStream.range(writes - 39, writes).boxed().toList())
        .allMatch(n -> n >= writes - 48);
    assertThat(node.liveFiles()).isLessThan(100);
  }

  /** Each flush has its own wrong times, such as those of robots that have just been started. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesAreMergedHoweverTheirFutureTimesAreScattered(boolean alsoAncient) {
    Engine engine = new Engine(node, TEN_HOURS);
    for (int n = 0; n < 40; n++) {
      String others = alsoAncient ? row(-1, 0) + row(-1, 9_000 + 24 * n) : "";
      node.write(SELF, row(n, -9_000 - 24 * n) + others);
    }

    node.loop.advance(HOUR_MS);

    assertThat(node.liveFiles()).isOne();
    assertThat(engine.numbers()).filteredOn(n -> n >= 0).hasSize(40);
  }

  /** The row {@code n} is for {@code n} hours ahead, so at any time some row is nearly new. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void rowsOfEveryHourToComeKeepNoOtherForTwiceItsAge(int flushes) {
    Engine engine = new Engine(node, TEN_HOURS);
    IntStream.range(0, 100)
        .boxed()
        .collect(groupingBy(n -> n % flushes, mapping(n -> row(n, -n), joining())))
        .values()
        .forEach(rows -> node.write(SELF, rows));

    for (int hour = 1; hour < 90; hour++) {
      node.loop.advance(HOUR_MS);
      List<Integer> left = engine.numbers();
      assertThat(left).containsAll(IntStream.range(Math.max(0, hour - 9), 100).boxed().toList());
      assertThat(Collections.min(left)).as("after %d hours", hour).isGreaterThan(hour - 22);
    }
  }

  @ParameterizedTest
  @CsvSource({"13, 1", "19, 1", "19, 1024", "28, 1024", "37, 1"})
  void norDoTheLastOfThem(int hours, String largeManifest) {
    Engine engine = new Engine(node, TEN_HOURS);
    engine.table().updateProperties().set("firth.large-manifest-files", largeManifest).commit();
    node.write(SELF, IntStream.range(0, hours).mapToObj(n -> row(n, -n)).collect(joining()));

    for (int hour = 1; hour < hours + 12; hour++) {
      node.loop.advance(HOUR_MS);
      int tooOld = hour - 22;
      assertThat(engine.numbers())
          .as("after %d hours", hour)
          .containsAll(IntStream.range(Math.max(0, hour - 9), hours).boxed().toList())
          .allMatch(n -> n > tooOld);
    }
  }

  @Test
  void anAncientRowBesideOneOfASlightlyFastClockHasNoFileCopied() {
    Engine engine = new Engine(node, TEN_HOURS);
    node.write(SELF, row(0, 9_000) + row(1, 0) + row(2, -1));
    List<String> flushed = node.storedFiles();
    node.loop.advance(2 * HOUR_MS);

    for (int step = 0; step < 40; step++) {
      node.loop.advance(HOUR_MS / 4);
      assertThat(node.storedFiles()).isSubsetOf(flushed);
    }

    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void anImportsRowWithoutATimeKeepsOnlyItselfThoughItsManifestIsIndexed() throws IOException {
    Engine engine = new Engine(node, TEN_HOURS);
    engine.table().updateProperties().set("firth.large-manifest-files", "1").commit();
    DataFile file =
        upload(engine, record(engine, 0, ago(12)), record(engine, 1, ago(0)).copy("ts", null));
    String key = Keys.imported(engine.table().uuid()) + "plan/0/part.parquet";
    byte[] bytes = node.store.get(node.storage.key(file.location()).get()).join().get().bytes();
    node.store.put(key, Unpooled.wrappedBuffer(bytes)).join();
    DataFiles.Builder imported = DataFiles.builder(engine.table().spec()).copy(file);
    engine
        .table()
        .newAppend()
        .appendFile(imported.withPath(node.storage.uri(key)).build())
        .commit();

    node.loop.advance(HOUR_MS);

    assertThat(engine.numbers()).containsExactly(1);
  }

  /** A pass holds each file that it drops, so a manifest of millions can fill a small node. */
  @Test
  @ExpectedToFail(
      value = "A pass stops at its limit only between manifests",
      withExceptions = AssertionError.class)
  void aPassHoldsOnlySomeOfALargeManifestsFiles() throws IOException {
    Engine engine = new Engine(node, TEN_HOURS);
    DataFile old = upload(engine, record(engine, 0, ago(12)));
    AppendFiles append = engine.table().newFastAppend();
    for (int n = 0; n < 12_000; n++) {
      append.appendFile(
          DataFiles.builder(engine.table().spec())
              .copy(old)
              .withPath(old.location() + n + ".orc")
              .withFormat(FileFormat.ORC)
              .build());
    }
    append.commit();

    node.loop.advance(HOUR_MS);

    assertThat(engine.table().snapshots())
        .map(version -> version.summary().get("deleted-data-files"))
        .filteredOn(Objects::nonNull)
        .isNotEmpty()
        .allMatch(files -> Integer.parseInt(files) <= 10_000);
  }

  @Test
  void aSplitDoesNotBringADeletedRowBack() {
    Engine engine = new Engine(node, TEN_HOURS);
    node.write(SELF, row(0, -100) + row(1, -100) + row(2, 12));
    node.beforeRewrite = () -> engine.deleteOnRead(0);

    node.loop.advance(2 * HOUR_MS);

    assertThat(engine.numbers()).contains(1).doesNotContain(0);
  }

  @Test
  void aNodeWhoseClockIsAheadOfTheStoresDropsNothingEarly() {
    node.storeClockAheadMs = -100 * HOUR_MS;
    Engine engine = new Engine(node, TEN_HOURS);
    node.write(SELF, row(0, 100));

    node.loop.advance(9 * HOUR_MS);
    assertThat(engine.numbers()).containsExactly(0);

    node.loop.advance(2 * HOUR_MS);
    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aLimitThatRisesWhileFilesAreBeingDroppedSavesThem() {
    Engine engine = new Engine(node, TEN_HOURS);
    node.write(SELF, row(0, 12));
    CompletableFuture<Boolean> asleep = new CompletableFuture<>();
    node.beforeRewrite = () -> asleep.complete(true);
    node.writerChecked = new CompletableFuture<>();
    node.loop.advance(HOUR_MS / 2);
    assertThat(asleep).isDone();

    engine.table().updateProperties().set("firth.retention.ms", "360000000").commit();
    node.writerChecked.complete(null);
    node.loop.advance(HOUR_MS);

    assertThat(engine.numbers()).containsExactly(0);
  }

  @Test
  void propertiesThatMakeNoSenseAreRefused() {
    Engine engine = new Engine(node, TEN_HOURS);

    assertThatThrownBy(
            () -> engine.table().updateProperties().set("firth.retention.column", "n").commit())
        .hasMessageContaining("must name a timestamp or date column");
    assertThatThrownBy(
            () -> engine.table().updateProperties().remove("firth.retention.ms").commit())
        .hasMessageContaining("must be set together");
  }

  @Test
  void anotherColumnCannotTakeTheNameOfTheOneThatDecides() {
    Engine engine = new Engine(node, TEN_HOURS);
    engine.table().updateSchema().addColumn("built", Types.TimestampType.withZone()).commit();

    assertThatThrownBy(
            engine.table().updateSchema().renameColumn("ts", "seen").renameColumn("built", "ts")
                ::commit)
        .hasMessageContaining("cannot take the name 'ts'");
  }

  @Test
  void aRescuedRowWithoutATimeIsAsOldAsItsFile() throws IOException {
    Engine engine = new Engine(node, TEN_HOURS);
    engine.table().updateProperties().set("firth.bad-rows", "rescue").commit();
    Record zero = record(engine, 0, Instant.EPOCH);
    Record rescued = zero.copy("n", 1, "_bad_reason", "ts is missing");
    for (DataFile file :
        List.of(
            upload(engine, zero),
            upload(engine, rescued),
            upload(engine, rescued, record(engine, 2, ago(12))))) {
      engine.table().newAppend().appendFile(file).commit();
    }

    engine.table().updateProperties().remove("firth.bad-rows").commit();
    engine.table().updateSchema().renameColumn("_bad_reason", "why").commit();

    node.loop.advance(9 * HOUR_MS);
    assertThat(engine.numbers()).containsExactly(1, 1, 2);

    node.loop.advance(2 * HOUR_MS);
    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void anotherWritersFileGoesByItsRowsWhateverItsBoundsSay() throws IOException {
    Engine engine = new Engine(node, TEN_HOURS);
    DataFile old = upload(engine, record(engine, 0, ago(12)));
    DataFile unreadable = upload(engine, record(engine, 3, ago(12)));
    Metrics oldBounds =
        new Metrics(
            1L, null, null, old.nullValueCounts(), null, old.lowerBounds(), old.upperBounds());
    DataFile fresh = upload(engine, record(engine, 1, ago(0)));
    DataFile withNull = upload(engine, record(engine, 2, ago(0)).copy("ts", null));
    engine.io().newOutputFile(unreadable.location()).createOrOverwrite().close();
    for (DataFile file : List.of(old, fresh, withNull, unreadable)) {
      engine
          .table()
          .newAppend()
          .appendFile(
              DataFiles.builder(engine.table().spec()).copy(file).withMetrics(oldBounds).build())
          .commit();
    }

    node.loop.advance(9 * HOUR_MS);
    assertThat(engine.files())
        .map(DataFile::location)
        .containsOnly(fresh.location(), withNull.location(), unreadable.location());

    node.loop.advance(2 * HOUR_MS);
    assertThat(engine.files())
        .map(DataFile::location)
        .containsOnly(withNull.location(), unreadable.location());
  }

  private static Record record(Engine engine, int n, Instant at) {
    return GenericRecord.create(engine.table().schema())
        .copy("robot", 1, "n", n, "ts", at.atOffset(ZoneOffset.UTC));
  }

  private DataFile upload(Engine engine, Record... rows) throws IOException {
    return engine.upload(node.loop.nonce(), List.of(rows));
  }

  private Instant ago(int hours) {
    return Instant.ofEpochMilli(node.loop.wallMs() - hours * HOUR_MS);
  }

  private String row(int n, int hoursOld) {

    return "{'robot': 1, 'n': %d, 'ts': '%s'}\n".formatted(n, ago(hoursOld));
  }
}
