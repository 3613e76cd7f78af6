package dev.firth.erasure;

import static dev.firth.erasure.ErasureTest.awaitState;
import static dev.firth.erasure.ErasureTest.call;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Futures;
import dev.firth.store.Damage;
import dev.firth.store.Listed;
import dev.firth.tables.Flush;
import dev.firth.tables.ImportTables;
import dev.firth.tables.StoredEntries;
import dev.firth.tables.iceberg.Keys;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.DeleteSchemaUtil;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An erasure meets engines' commits, a restore and a damaged record. */
class ErasureFaultsTest {
  private static final long GRACE_MS = 600_000;
  private static final String ROBOT_1 = "{'where': ['robot=1']}";

  private final OneNode node = new OneNode(GRACE_MS);
  private final Engine engine = new Engine(node, Map.of());

  @Test
  void rowsThatComeDuringTheLastPassGoToo() throws IOException {
    DataFile late = engine.upload("late", 3);

    duringAPassThatFindsNothing(() -> engine.table().newAppend().appendFile(late).commit());

    awaitState(node, "e", "erased");
    assertThat(engine.numbers()).containsExactly(0, 0, 2);
  }

  @Test
  void aBranchThatIsMadeDuringTheLastPassIsNamed() throws IOException {
    DataFile late = engine.upload("late", 3);

    duringAPassThatFindsNothing(
        () -> engine.table().newAppend().appendFile(late).toBranch("audit").commit());

    assertThat(obstacles()).contains("branch 'audit'");
  }

  @Test
  void aBranchThatIsMadeBetweenPassesIsNamed() throws IOException {
    DataFile file = engine.upload("first", 1);
    appendWithoutBounds(file);
    byte[] bytes = read(keyOf(file));
    put(keyOf(file), new byte[bytes.length]);
    call(node, "PUT", "e", ROBOT_1);
    assertThat(obstacles()).contains(file.location());

    engine.table().newAppend().appendFile(engine.upload("late", 3)).toBranch("audit").commit();
    put(keyOf(file), bytes);

    assertThat(obstacles()).contains("branch 'audit'");
  }

  @Test
  void anEngineThatCommitsDuringEveryPassWaitsForOne() throws IOException {
    requireAnEndBesideABusyEngine(2_000);
  }

  @Test
  @ExpectedToFail(
      value = "An engine's commit waits only 8 s",
      withExceptions = AssertionError.class)
  void anEngineThatCommitsDuringEveryLongPassWaitsForOne() throws IOException {
    requireAnEndBesideABusyEngine(10_000);
  }

  private void requireAnEndBesideABusyEngine(long readMs) throws IOException {
    appendWithoutBounds(engine.upload("first", 1));
    node.dataReads = () -> node.loop.sleep(readMs);
    call(node, "PUT", "e", ROBOT_1);

    for (int i = 0; i < 20 && !state().equals("expiring"); i++) {
      node.loop.advance(500);
      appendWithoutBounds(engine.upload("next-" + i, 1));
    }

    assertThat(state()).isEqualTo("expiring");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRollbackWhileItWritesAManifestLosesNoDeleteAndLeavesNoRow(int manifest) throws IOException {
    DataFile file = engine.upload("a", 6);
    engine.table().newAppend().appendFile(file).commit();
    engine.deletePosition(file, 3);
    long before = engine.table().currentSnapshot().snapshotId();
    AtomicInteger puts = new AtomicInteger();
    CompletableFuture<Void> reached = new CompletableFuture<>();
    node.manifestPuts =
        () ->
            puts.incrementAndGet() == manifest && reached.complete(null)
                ? node.loop.sleep(5_000)
                : Futures.done();
    call(node, "PUT", "e", ROBOT_1);

    node.loop.await(reached);
    engine.change(table -> table.setBranchSnapshot(before, "main"));

    awaitState(node, "e", "erased");
    assertThat(engine.numbers()).containsExactly(0, 2, 5);
  }

  @Test
  void aLeftoverFileIsStillFoundAfterTheStoresClockIsSetBack() throws IOException {
    node.storeClockAheadMs = 30 * 86_400_000L;
    DataFile leftover = engine.upload("leftover", 3);
    node.storeClockAheadMs = 0;

    call(node, "PUT", "e", ROBOT_1);

    assertThat(obstacles()).contains(leftover.location());
    DataFile later = engine.upload("later", 3);
    call(node, "PUT", "e", "{'force': true}");
    awaitState(node, "e", "erased");
    assertThat(node.store.get(keyOf(leftover)).join()).isEmpty();
    assertThat(node.store.get(keyOf(later)).join()).isPresent();
  }

  /** They have the rows' partition values and bounds. Those of a later flush are still needed. */
  @Test
  void theStoredEntriesOfItsRowsAreGoneWhenItEnds() {
    OneNode streams = new OneNode(GRACE_MS);
    Engine table = new Engine(streams);
    UnaryOperator<Flush> store =
        flush ->
            streams.loop.await(
                StoredEntries.storeAll(
                    streams.loop, streams.storage, streams.table().ref().uuid(), flush));
    Flush earlier = store.apply(streams.upload(OneNode.SELF, "{'robot': 1, 'n': 1}"));
    streams.commit(earlier);
    call(streams, "PUT", "e", ROBOT_1);
    awaitState(streams, "e", "expiring");
    Flush later = store.apply(streams.upload(OneNode.SELF, "{'robot': 1, 'n': 2}"));

    awaitState(streams, "e", "erased");

    assertThat(streams.store.get(earlier.files().getFirst().location().key()).join()).isEmpty();
    streams.commit(later);
    assertThat(table.numbers()).containsExactly(2);
  }

  @Test
  void aLeftoverFileIsStillFoundAfterARestore() throws IOException {
    DataFile leftover = engine.upload("leftover", 3);
    call(node, "PUT", "e", ROBOT_1);
    assertThat(obstacles()).contains(leftover.location());

    node.loop.await(node.storage.list("")).forEach(one -> put(one.key(), read(one.key())));

    assertThat(obstacles()).contains(leftover.location());
    call(node, "PUT", "e", "{'force': true}");
    awaitState(node, "e", "erased");
    assertThat(node.store.get(keyOf(leftover)).join()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDamagedRecordIsNamedAndCanBeGivenUp(boolean lost) throws IOException {
    engine.table().newAppend().appendFile(engine.upload("a", 3)).commit();
    node.logs.add("holds the first step up");
    call(node, "PUT", "e", ROBOT_1);
    String key = recordKey();
    node.store.delete(List.of(key)).join();
    if (!lost) {
      put(key, new byte[10]);
    }
    node.logs.clear();
    node.loop.advance(60_000);
    assertThat(node.storage.damage().findings())
        .extracting(Damage.Finding::key)
        .containsExactly(key);
    assertThatThrownBy(() -> call(node, "PUT", "e", ROBOT_1)).hasMessageContaining(key);

    assertThat(call(node, "DELETE", "e", "").path("state").asText()).isEqualTo("cancelled");
    call(node, "PUT", "again", ROBOT_1);

    awaitState(node, "again", "erased");
    assertThat(node.storage.damage().findings()).isEmpty();
    assertThat(engine.numbers()).containsExactly(0, 2);
  }

  @Test
  void rowsThatCameAfterTheCutAndWereRolledBackLeaveTheHistory() throws IOException {
    DataFile first = engine.upload("first", 1);
    appendWithoutBounds(first);
    long before = engine.table().currentSnapshot().snapshotId();
    byte[] bytes = read(keyOf(first));
    put(keyOf(first), new byte[bytes.length]);
    call(node, "PUT", "e", ROBOT_1);
    assertThat(obstacles()).contains(first.location());
    DataFile late = engine.upload("late", 3);
    engine.table().newAppend().appendFile(late).commit();
    put(keyOf(first), bytes);
    awaitState(node, "e", "expiring");

    engine.change(next -> next.setBranchSnapshot(before, "main"));
    assertThat(state()).isEqualTo("rewriting");

    awaitState(node, "e", "erased");
    assertThat(node.store.get(keyOf(late)).join()).isEmpty();
  }

  @Test
  void anImportThatOpensAfterTheRewritingIsNamed() {
    call(node, "PUT", "e", ROBOT_1);
    awaitState(node, "e", "expiring");
    ImportTables imports = node.tables.imports();
    node.loop.await(imports.open(node.loop.await(imports.read(OneNode.EVENTS)), "tonight", null));
    put(Keys.table(engine.table().uuid()) + "_imported/plan/0/manifest.avro", new byte[10]);

    assertThat(obstacles()).contains("Import 'tonight' is open");
  }

  @Test
  void aFailedCommitsManifestGoesButAStoppedSinksIsNamed() {
    String folder = Keys.table(engine.table().uuid()) + "metadata/";
    String pending = folder + "job-operator-00000-0-7-00001.avro";
    put(pending, new byte[10]);
    put(folder + "commit-m0.avro", new byte[10]);

    call(node, "PUT", "e", ROBOT_1);

    assertThat(obstacles()).contains(pending);
    assertThat(node.loop.await(node.storage.list(folder)))
        .map(Listed::key)
        .containsExactly(pending);
  }

  @Test
  void anEqualityDeleteThatARewriteHasAppliedIsNoObstacleAndGoes() throws IOException {
    DataFile original = engine.upload("original", 4);
    engine.table().newAppend().appendFile(original).commit();
    engine.deleteOnRead(3);
    Snapshot start = engine.table().currentSnapshot();
    engine
        .table()
        .newRewrite()
        .validateFromSnapshot(start.snapshotId())
        .dataSequenceNumber(start.sequenceNumber())
        .deleteFile(original)
        .addFile(engine.upload("rewritten", 3))
        .commit();

    call(node, "PUT", "e", ROBOT_1);

    awaitState(node, "e", "erased");
    assertThat(engine.numbers()).containsExactly(0, 2);
    assertThat(node.loop.await(node.storage.list("")))
        .noneMatch(one -> one.key().endsWith("not-3.parquet"));
  }

  /** Iceberg lets an entry leave out the sizes of its file's columns. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPositionDeleteWithoutStatisticsIsNamedOnlyIfItHasItsRow(boolean hasRow) throws IOException {
    DataFile file = engine.upload("a", 1);
    engine.table().newAppend().appendFile(file).commit();
    Schema positions =
        new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);
    Schema schema = hasRow ? DeleteSchemaUtil.posDeleteSchema(engine.table().schema()) : positions;
    Record delete = GenericRecord.create(schema).copy("file_path", file.location(), "pos", 0L);
    if (hasRow) {
      delete.setField("row", engine.rows().getFirst());
    }
    String uri = file.location() + "-deletes.parquet";
    FileAppender<Record> writer =
        Parquet.write(engine.io().newOutputFile(uri))
            .schema(schema)
            .createWriterFunc(GenericParquetWriter::create)
            .build();
    try (writer) {
      writer.add(delete);
    }
    DeleteFile deletes =
        FileMetadata.deleteFileBuilder(engine.table().spec())
            .ofPositionDeletes()
            .withPath(uri)
            .withFileSizeInBytes(writer.length())
            .withRecordCount(1)
            .build();
    engine.table().newRowDelta().addDeletes(deletes).commit();

    call(node, "PUT", "e", ROBOT_1);

    assertThat(obstacles().contains("hold values")).isEqualTo(hasRow);
    assertThat(state()).isEqualTo(hasRow ? "rewriting" : "erased");
  }

  @Test
  void anEnginesSummaryIsNotTakenForThatOfAnEarlierErasure() throws IOException {
    engine.table().updateProperties().set("firth.bucket-key", "robot").commit();
    engine
        .table()
        .newAppend()
        .appendFile(engine.upload("a", 3))
        .set("firth.survivors", "anything")
        .commit();

    call(node, "PUT", "e", ROBOT_1);

    awaitState(node, "e", "erased");
    assertThat(engine.numbers()).containsExactly(0, 2);
  }

  /** Each segment outlasts two changes of the node that runs the erasure. */
  @Test
  void itEndsThoughItsNodeChangesSoonerThanALogIsDeleted() throws IOException {
    engine.table().newAppend().appendFile(engine.upload("a", 3)).commit();
    node.logs.addAll(List.of("first", "second"));
    call(node, "PUT", "e", ROBOT_1);

    for (int i = 0; i < 100 && !state().equals("erased"); i++) {
      node.logs.add("segment-" + i);
      node.loop.advance(15_000);
      node.tending = false;
      node.loop.advance(60_000);
      node.logs.removeFirst();
      node.tending = true;
    }

    assertThat(state()).isEqualTo("erased");
    node.loop.advance(GRACE_MS);
    assertThat(node.loop.await(node.storage.list("records/")))
        .noneMatch(one -> one.key().contains("/_expiries/"));
  }

  private void duringAPassThatFindsNothing(Runnable commit) throws IOException {
    appendWithoutBounds(engine.upload("first", 1));
    CompletableFuture<Void> reading = new CompletableFuture<>();
    CompletableFuture<Void> committed = new CompletableFuture<>();
    node.dataReads =
        () -> {
          reading.complete(null);
          return committed;
        };
    call(node, "PUT", "e", ROBOT_1);
    node.loop.await(reading);
    commit.run();
    assertThat(state()).isEqualTo("rewriting");
    committed.complete(null);
  }

  /** So that a pass has to read the file. */
  private void appendWithoutBounds(DataFile file) {
    engine.table().newFastAppend().appendFile(file.copyWithoutStats()).commit();
  }

  private String recordKey() {
    return Keys.records(engine.table().uuid()) + "_erasures/e";
  }

  private String state() {
    return call(node, "GET", "e", "").path("state").asText();
  }

  private String obstacles() {
    node.loop.advance(5 * GRACE_MS);
    return call(node, "GET", "e", "").path("obstacles").toString();
  }

  private String keyOf(DataFile file) {
    return node.storage.key(file.location()).orElseThrow();
  }

  private byte[] read(String key) {
    return node.store.get(key).join().orElseThrow().bytes();
  }

  private void put(String key, byte[] bytes) {
    node.store.put(key, Unpooled.wrappedBuffer(bytes)).join();
  }
}
