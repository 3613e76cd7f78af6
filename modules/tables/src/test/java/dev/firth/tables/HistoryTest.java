package dev.firth.tables;

import static dev.firth.tables.TestCluster.GRACE_MS;
import static dev.firth.tables.TestCluster.files;
import static dev.firth.tables.TestCluster.uris;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.IncrementalAppendScan;
import org.apache.iceberg.MicroBatches;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What Iceberg's own library makes of history that has been thinned. */
final class HistoryTest {
  private static final String[] FEW_RECENT = {"firth.recent-snapshots", "4"};

  /**
   * It starts an hour behind Iceberg's library, which refuses to build on versions of the future.
   */
  private final TestCluster cluster =
      new TestCluster(new ManualLoop(1, System.currentTimeMillis() - 3_600_000), 2, GRACE_MS);

  /** The files that each version appended, by its number. */
  private final TreeMap<Long, List<String>> appended = new TreeMap<>();

  private CatalogServer server;
  private RESTCatalog catalog;
  private StreamTable table;

  @BeforeEach
  void start() throws IOException {
    cluster.store.latency = false;
    server = new CatalogServer(cluster, 1);
    catalog = server.connect("firth", Map.of());
  }

  @AfterEach
  void stop() throws IOException {
    catalog.close();
    server.close();
  }

  @Test
  void anIncrementalReadFromAnyRetainedSnapshotIsCompleteAtEveryAge() {
    table = cluster.create(1, FEW_RECENT);
    stream(10);
    tag("early");
    for (int round = 0; round < 40; round++) {
      stream(cluster.loop.random().nextInt(1, 12));
      List<LiveFile> some = UpkeepTest.live(cluster).stream().filter(_ -> chance()).toList();
      if (!some.isEmpty() && round % 5 == 4) {
        drop(some.subList(0, 1));
      } else if (!some.isEmpty() && chance()) {
        UpkeepTest.compact(cluster, table, some);
      }
      cluster.loop.advance(cluster.loop.random().nextLong(1L << (12 + round / 3)));
      if (round % 8 == 7) {
        checkEveryStart();
      }
    }
    collect();

    checkEveryStart();
    assertThat(cluster.read().snapshots()).hasSizeLessThan(80);
    assertThat(planned(cluster.read().newIncrementalAppendScan().fromSnapshotExclusive("early")))
        .containsExactlyInAnyOrderElementsOf(appendedAfter(10));
    assertThat(planned(cluster.read().newIncrementalAppendScan()))
        .containsExactlyInAnyOrderElementsOf(appendedAfter(0));
    Reachable.checkNothingElseIsLeft(cluster);
  }

  @Test
  void aReadFromTheStartGivesEveryRowAfterOldVersionsHaveExpired() {
    table = cluster.create(1, "history.expire.max-snapshot-age-ms", "30000");
    for (int round = 0; round < 3; round++) {
      stream(20);
      UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster).subList(0, 9));
      stream(round);
      collect();

      BaseTable read = cluster.read();
      assertThat(SnapshotUtil.currentAncestorIds(read)).hasSize(2);
      assertThat(planned(read.newIncrementalAppendScan()))
          .containsExactlyInAnyOrderElementsOf(uris(files(read.newScan())));
      Reachable.checkNothingElseIsLeft(cluster);
    }
  }

  @Test
  void aReaderWhosePlaceHasExpiredGetsAnError() {
    table = cluster.create(1, FEW_RECENT);
    stream(3);
    long place = cluster.read().currentSnapshot().snapshotId();
    stream(30);

    assertThatThrownBy(
            () -> planned(cluster.read().newIncrementalAppendScan().fromSnapshotExclusive(place)))
        .hasMessageContaining("not a parent ancestor");
  }

  @Test
  void aLongDeleteFromATagCommitsUnlessItsFileWasCompactedMeanwhile() {
    table = cluster.create(1, FEW_RECENT);
    stream(4);
    long start = tag("statement");
    List<LiveFile> files = UpkeepTest.live(cluster);
    stream(5);
    UpkeepTest.compact(cluster, table, files.subList(0, 2));
    stream(30);

    assertThatThrownBy(() -> deleteRows(start, files.get(0).file()).commit())
        .isInstanceOf(ValidationException.class)
        .hasMessageContaining("missing data files");
    deleteRows(start, files.get(3).file()).commit();

    stream(30);
    assertThatThrownBy(
            () ->
                engine()
                    .newRewrite()
                    .validateFromSnapshot(start)
                    .deleteFile(files.get(3).file())
                    .addFile(cluster.file(table, 1))
                    .commit())
        .isInstanceOf(ValidationException.class)
        .hasMessageContaining("found new");
  }

  @Test
  void anEnginesExpirySparesRetainedFilesThoughHistoryIsJoinedMeanwhile() {
    table = cluster.create(1, FEW_RECENT);
    stream(4);
    tag("kept");
    stream(2);
    UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster));
    stream(1);
    server.beforeCommit = () -> cluster.trickle(table, 30);

    engine().expireSnapshots().expireOlderThan(0).commit();

    assertThat(files(cluster.read().newScan())).hasSize(32);

    Reachable.checkNothingIsMissing(cluster);
  }

  @Test
  void anEnginesExpiryOfAllOldVersionsLeavesTheGuardAndTheCurrentOneWhole() {
    table = cluster.create(1, FEW_RECENT);
    stream(3);
    UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster));
    stream(12);
    assertThat(cluster.read().refs()).hasSize(2);
    Table engine = engine();
    List<String> condemned = new ArrayList<>();

    engine.expireSnapshots().expireOlderThan(Long.MAX_VALUE).deleteWith(condemned::add).commit();
    cluster.loop.advance(5_000);
    condemned.forEach(engine.io()::deleteFile);

    Reachable.checkNothingIsMissing(cluster);
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(13);
  }

  @Test
  void anEngineCannotCutOlderVersionsOffTheirBranch() {
    table = cluster.create(1);
    stream(2);
    long middle = cluster.read().currentSnapshot().snapshotId();
    stream(2);

    assertThatThrownBy(() -> engine().expireSnapshots().expireSnapshotId(middle).commit())
        .isInstanceOf(BadRequestException.class)
        .hasMessageContaining("off from its branch");
    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(4);
  }

  @Test
  void eachSinkFindsItsLastCommitAmongTheAncestors() {
    table = cluster.create(1, FEW_RECENT);
    stream(1);
    for (int epoch = 0; epoch < 10; epoch++) {
      for (String query : List.of("a", "b")) {
        engine()
            .newAppend()
            .appendFile(cluster.file(table, 1))
            .set("spark.sql.streaming.queryId", query)
            .set("spark.sql.streaming.epochId", query + epoch)
            .commit();
        cluster.trickle(table, 2);
      }
    }
    cluster.trickle(table, 30);

    assertThat(SnapshotUtil.currentAncestors(cluster.read()))
        .extracting(snapshot -> snapshot.summary().get("spark.sql.streaming.epochId"))
        .filteredOn(epoch -> epoch != null)
        .startsWith("b9", "a9")
        .hasSizeLessThan(4);
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(91);
  }

  @Test
  void historyThatAnEarlierReleaseThinnedIsMendedBeforeItIsFirstLoaded() {
    table = cluster.create(1);
    stream(20);
    engine().updateProperties().set("a", "b").commit();
    leaveOnlyVersions(Set.of(1L, 9L, 18L, 19L, 20L));

    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(20);
    assertThat(cluster.read().refs()).as("what makes old engines careful").hasSize(2);
    checkEveryStart();
  }

  @Test
  void historyThatCannotBeMendedIsNotServed() {
    table = cluster.create(1);
    stream(3);
    Snapshot oldest = cluster.read().currentSnapshot();
    stream(1);
    engine().updateProperties().set("a", "b").commit();
    leaveOnlyVersions(Set.of(3L, 4L));
    String list = oldest.manifestListLocation().substring(cluster.store.root().length());
    cluster.store.memory.delete(List.of(list)).join();

    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(503);
  }

  @Test
  void anEnginesExpiryAndTheRootsThatItNeedsAreOneChange() {
    table = cluster.create(1);
    stream(3);
    long tagged = tag("early");
    stream(3);
    long counter = headCounter();

    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    assertThat(headCounter()).isEqualTo(counter + 1);
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(6);
    assertThat(planned(cluster.read().newIncrementalAppendScan().toSnapshot(tagged))).hasSize(3);
    collect();
    Reachable.checkNothingElseIsLeft(cluster);
  }

  @Test
  void anEnginesFastClockDatesNoVersionInTheFuture() {
    table = cluster.create(1);
    engine().newAppend().appendFile(cluster.file(table, 1)).commit();
    stream(1);

    BaseTable read = cluster.read();
    assertThat(SnapshotUtil.snapshotIdAsOfTime(read, cluster.loop.wallMs()))
        .isEqualTo(read.currentSnapshot().snapshotId());
  }

  @Test
  void anIdleTablesHistoryIsMendedByTheCollectorsFirstPass() {
    table = cluster.create(1, "gc.enabled", "false");
    stream(20);
    engine().updateProperties().set("a", "b").commit();
    leaveOnlyVersions(Set.of(1L, 9L, 19L, 20L));

    cluster.node(0).tables.start();
    cluster.loop.advance(GRACE_MS / 4 + 1_000);
    long mended = headCounter();

    checkEveryStart();
    assertThat(headCounter()).as("no load had to mend it").isEqualTo(mended);
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(20);
  }

  /** Edits the checkpoint, and starts the nodes again so that none remembers it. */
  private void leaveOnlyVersions(Set<Long> numbers) {
    JsonNode head = Json.read(stored(Keys.head(TestCluster.EVENTS)), JsonNode.class);
    String key = head.at("/table/history/checkpoint").asText();
    ObjectNode metadata = Json.read(stored(key), ObjectNode.class);
    ArrayNode snapshots = metadata.withArray("snapshots");
    snapshots.removeIf(snapshot -> !numbers.contains(snapshot.get("sequence-number").asLong()));
    List<JsonNode> ids = snapshots.findValues("snapshot-id");
    metadata.withArray("snapshot-log").removeIf(entry -> !ids.contains(entry.get("snapshot-id")));
    metadata.remove("crc32c");
    cluster.store.memory.delete(List.of(key)).join();
    cluster.store.putNow(key, Json.write(metadata));
    cluster.nodes.set(0, new TestNode(cluster, 0));
  }

  private long headCounter() {
    return Json.read(stored(Keys.head(TestCluster.EVENTS)), Head.class).counter();
  }

  private byte[] stored(String key) {
    return cluster.store.memory.get(key).join().orElseThrow().bytes();
  }

  /** Every snapshot is on a branch, and reads from it agree, as a scan and as Spark's stream. */
  private void checkEveryStart() {
    BaseTable read = cluster.read();
    Set<Long> reached = new TreeSet<>();
    read.refs()
        .values()
        .forEach(
            ref ->
                reached.addAll(
                    SnapshotUtil.ancestorIds(read.snapshot(ref.snapshotId()), read::snapshot)));
    assertThat(read.snapshots()).hasSameSizeAs(reached);
    List<String> streamed = new ArrayList<>();
    for (Snapshot start : SnapshotUtil.currentAncestors(read)) {
      assertThat(streamed)
          .containsExactlyInAnyOrderElementsOf(appendedAfter(start.sequenceNumber()));
      if (!start.equals(read.currentSnapshot())) {
        assertThat(
                planned(read.newIncrementalAppendScan().fromSnapshotExclusive(start.snapshotId())))
            .containsExactlyInAnyOrderElementsOf(streamed);
      }
      if (start.operation().equals("append")) {
        long count = Long.parseLong(start.summary().get("added-data-files"));
        MicroBatches.from(start, read.io())
            .specsById(read.specs())
            .generate(0, count, Long.MAX_VALUE, false)
            .tasks()
            .forEach(task -> streamed.add(task.file().location()));
      }
    }
  }

  private void stream(int commits) {
    long offset = cluster.commit(0, table).getFirst();
    long number = cluster.read().operations().current().lastSequenceNumber();
    for (int i = 0; i < commits; i++) {
      List<String> before = cluster.store.keys(table.dataPrefix());
      Flush flush = cluster.flush(table, 0, offset + i, offset + i + 1);
      List<String> keys = new ArrayList<>(cluster.store.keys(table.dataPrefix()));
      keys.removeAll(before);
      cluster.commit(0, table, flush);
      appended.put(++number, List.of(cluster.store.root() + keys.getFirst()));
      cluster.loop.advance(2_000);
    }
  }

  private void collect() {
    cluster.node(0).tables.start();
    cluster.loop.advance(5 * GRACE_MS);
    cluster.node(0).tables.stop();
  }

  private void drop(List<LiveFile> files) {
    TableFiles tableFiles = cluster.node(0).tables.files();
    assertThat(cluster.loop.await(tableFiles.rewrite(table.ref(), files, List.of(), "node-0")))
        .isTrue();
  }

  private RowDelta deleteRows(long start, DataFile from) {
    DeleteFile deletes =
        FileMetadata.deleteFileBuilder(table.layout().spec())
            .ofPositionDeletes()
            .withPath(cluster.file(table, 1).location())
            .withFileSizeInBytes(100)
            .withRecordCount(1)
            .build();
    return engine()
        .newRowDelta()
        .addDeletes(deletes)
        .validateFromSnapshot(start)
        .validateDataFilesExist(List.of(from.location()));
  }

  private long tag(String name) {
    Table engine = engine();
    long id = engine.currentSnapshot().snapshotId();
    engine.manageSnapshots().createTag(name, id).commit();
    return id;
  }

  private Table engine() {
    return catalog.loadTable(TableIdentifier.of("fleet", "events"));
  }

  private boolean chance() {
    return cluster.loop.random().nextBoolean();
  }

  private List<String> appendedAfter(long number) {
    return appended.tailMap(number, false).values().stream().flatMap(List::stream).toList();
  }

  private static List<String> planned(IncrementalAppendScan scan) {
    List<String> files = new ArrayList<>();
    scan.planFiles().forEach(task -> files.add(task.file().location()));
    return files;
  }
}
