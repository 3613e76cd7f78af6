package dev.firth.upkeep;

import static dev.firth.upkeep.OneNode.SELF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.runtime.Json;
import dev.firth.tables.head.RewriteHold;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Engines replace the files of a table that takes flushes. */
class EngineOverwritesTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Map<String, String> PYTHON = Map.of("user-agent", "PyIceberg/0.11.0");
  private static final String UNSEEN = "may have arrived while it ran";

  private final OneNode node = new OneNode(HOUR_MS);
  private final Engine engine = new Engine(node, "firth.compaction.files", "8");

  @Test
  void anOverwriteByFilterRemovesNoRowThatArrivedWhileItRan() throws IOException {
    flush(10);
    plan("job");
    var whole = overwriteAll();
    var partitions = engine.table().newReplacePartitions().addFile(engine.upload("other", 1));
    flush(11);
    plan("another job");

    assertThatThrownBy(whole::commit).hasMessageContaining(UNSEEN);
    assertThatThrownBy(partitions::commit).hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(10, 11);
  }

  @Test
  @ExpectedToFail(
      value = "It sends the same requests as a query and then TRUNCATE",
      withExceptions = AssertionError.class)
  void anOverwriteThatWritesNothingRemovesNoRowThatArrivedWhileItRan() {
    flush(10);
    engine.reportQuery("job", 1);
    var empty =
        bySpark(engine.table().newOverwrite()).overwriteByRowFilter(Expressions.alwaysTrue());
    flush(11);

    var _ = catchThrowable(empty::commit);

    assertThat(engine.numbers()).contains(11);
  }

  @Test
  void anOverwriteThatWritesNothingIsHeldToTheSnapshotThatItStates() {
    Supplier<OverwriteFiles> empty =
        () ->
            bySpark(engine.table().newOverwrite())
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .set("firth.read-snapshot", "" + engine.table().currentSnapshot().snapshotId());
    flush(10);
    OverwriteFiles stale = empty.get();
    flush(11);

    assertThatThrownBy(stale::commit).hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(10, 11);

    empty.get().commit();
    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aDeleteOfWholeFilesCommitsThoughMatchingRowsArriveAfterEachScan() {
    for (int n = 10; n < 13; n++) {
      flush(n);
      engine.reportQuery("job", 1);
      var delete =
          bySpark(engine.table().newDelete()).deleteFromRowFilter(Expressions.equal("n", n));
      flush(n);
      flush(n + 10);

      delete.commit();
    }

    assertThat(engine.numbers()).containsExactly(20, 21, 22);
  }

  @Test
  void anEarlierQueryDoesNotStopATruncation() {
    flush(10);
    engine.reportQuery("job", 1);
    flush(11);

    bySpark(engine.table().newDelete()).deleteFromRowFilter(Expressions.alwaysTrue()).commit();

    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aStatementCommitsThoughItsApplicationAppendsMeanwhile() throws IOException {
    flush(9);
    engine.reportQuery("job", 1);
    DataFile planned = flush(10);
    plan("job");
    bySpark(engine.table().newAppend()).appendFile(engine.upload("inserted", 1)).commit();
    IntStream.range(11, 41).forEach(this::flush);

    bySpark(engine.table().newOverwrite())
        .deleteFile(planned)
        .addFile(engine.upload("copy", 1))
        .commit();

    assertThat(engine.numbers()).hasSize(33).doesNotContain(10);
  }

  @Test
  void aProgramRemovesNewRowsOnlyIfTheyAreInTheSnapshotThatItStates() throws IOException {
    DataFile result = engine.upload("result", 1);
    Supplier<OverwriteFiles> overwrite =
        () ->
            engine
                .table()
                .newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(result);
    flush(10);
    String first = Long.toString(engine.table().currentSnapshot().snapshotId());
    flush(11);
    String second = Long.toString(engine.table().currentSnapshot().snapshotId());

    assertThatThrownBy(overwrite.get()::commit).hasMessageContaining(UNSEEN);
    assertThatThrownBy(overwrite.get().set("firth.read-snapshot", first)::commit)
        .hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(10, 11);

    overwrite.get().set("firth.read-snapshot", second).commit();
    assertThat(engine.numbers()).containsExactly(0);
  }

  @Test
  void twoStatementsOfOneApplicationBothCommit() throws IOException {
    flush(9);
    engine.reportQuery("job", 1);
    List<DataFile> files = List.of(flush(10), flush(11));
    plan("job");
    plan("job");
    IntStream.range(0, 100).forEach(i -> engine.reportQuery("dashboard " + i, 1));

    for (DataFile file : files) {
      bySpark(engine.table().newOverwrite())
          .deleteFile(file)
          .addFile(engine.upload("copy" + files.indexOf(file), 1))
          .commit();
    }

    assertThat(engine.numbers()).containsExactly(0, 0, 9);
  }

  @Test
  void neitherAQueryNorAFinishedStatementOfItsApplicationVouchesForIt() throws IOException {
    DataFile planned = flush(10);
    engine.reportQuery("job", 1);
    var whole = overwriteAll();
    flush(11);
    plan("job");
    bySpark(engine.table().newDelete()).deleteFile(planned).commit();
    engine.reportQuery(
        "job",
        MetadataColumns.FILE_PATH.fieldId(),
        engine.table().schema().findField("_offset").fieldId());

    assertThatThrownBy(whole::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  @ExpectedToFail(
      value = "A commit names its application, but not its statement",
      withExceptions = AssertionError.class)
  void aStatementThatItsApplicationIsStillRunningDoesNotVouchForIt() throws IOException {
    flush(10);
    engine.reportQuery("job", 1);
    var whole = overwriteAll();
    flush(11);
    plan("job");

    assertThatThrownBy(whole::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  @ExpectedToFail(
      value = "Its reports are also those of two statements",
      withExceptions = AssertionError.class)
  void aFinishedStatementThatScannedWholeRowsTwiceDoesNotVouchForIt() throws IOException {
    DataFile planned = flush(10);
    engine.reportQuery("job", 1);
    var whole = overwriteAll();
    flush(11);
    plan("job");
    plan("job");
    bySpark(engine.table().newDelete()).deleteFile(planned).commit();

    assertThatThrownBy(whole::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  void aMergeThatOnlyInsertedDoesNotVouchForIt() throws IOException {
    flush(10);
    engine.reportQuery("job", 1);
    flush(11);
    plan("job");
    commitMergeThatOnlyInserts();

    assertThatThrownBy(overwriteAll()::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  void anOlderSparksMergeThatOnlyInsertedDoesNotVouchForIt() throws IOException {
    flush(10);
    engine.reportQuery("job", 1);
    flush(11);
    plan("job");
    commitAppendBySpark("3.5.6");

    assertThatThrownBy(overwriteAll()::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  void noStatementVouchesForADynamicOverwrite() throws IOException {
    flush(10);
    engine.reportQuery("job", 1);
    flush(11);
    plan("job");
    var partitions =
        bySpark(engine.table().newReplacePartitions()).addFile(engine.upload("day", 1));

    assertThatThrownBy(partitions::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  void rowsThatArrivedCountWhenAnotherEngineHasCopiedThem() throws IOException {
    var whole = overwriteAll();
    DataFile arrived = flush(11);
    engine.table().newDelete().deleteFile(arrived).commit();
    engine.table().newAppend().appendFile(engine.upload("copy", 3)).commit();

    assertThatThrownBy(whole::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  void oldRowsAndAnEnginesOwnCanBeOverwritten() throws IOException {
    flush(10);
    node.loop.advance(HOUR_MS + 1);
    engine.table().newAppend().appendFile(engine.upload("inserted", 3)).commit();

    overwriteAll().commit();

    assertThat(engine.numbers()).containsExactly(0);
  }

  @Test
  void oldRowsCanBeOverwrittenThoughTheirVersionsHaveExpired() throws IOException {
    engine.table().updateProperties().set("history.expire.max-snapshot-age-ms", "60000").commit();
    DataFile old = flush(10);
    node.loop.advance(2 * HOUR_MS);
    DataFile recent = flush(11);
    for (int n = 12; n < 15; n++) {
      node.loop.advance(HOUR_MS / 6);
      flush(n);
    }
    DataFile again = engine.upload("again", 1);

    assertThatThrownBy(engine.table().newOverwrite().deleteFile(recent).addFile(again)::commit)
        .hasMessageContaining(UNSEEN);
    engine.table().newOverwrite().deleteFile(old).addFile(again).commit();

    assertThat(engine.numbers()).containsExactly(0, 11, 12, 13, 14);
  }

  @Test
  void aStatementReplacesTheFreshFilesThatItPlannedOn() throws IOException {
    DataFile planned = flush(10);
    plan("job");
    flush(11);

    bySpark(engine.table().newOverwrite())
        .deleteFile(planned)
        .addFile(engine.upload("copy", 1))
        .commit();

    assertThat(engine.numbers()).containsExactly(0, 11);
  }

  @Test
  void aStatementThatOnlyAppendsEndsItsHoldAndAnotherAppendDoesNot() throws IOException {
    flush(9);
    plan("job");
    engine.table().newAppend().appendFile(engine.upload("other", 1)).commit();
    IntStream.range(10, 40).forEach(this::flush);
    assertThat(node.count("compactions")).isZero();

    commitMergeThatOnlyInserts();
    node.loop.advance(100_000);

    assertThat(node.count("compactions")).isPositive();
  }

  @Test
  void anyAppendOfAnOlderSparkEndsItsHold() throws IOException {
    flush(9);
    plan("job");
    commitAppendBySpark("4.1.2");
    IntStream.range(10, 40).forEach(this::flush);
    assertThat(node.count("compactions")).isZero();

    commitAppendBySpark("4.0.1");
    node.loop.advance(100_000);

    assertThat(node.count("compactions")).isPositive();
  }

  @Test
  void aHoldOfAnEarlierReleaseKnowsNoApplications() {
    byte[] stored = "{\"until_ms\":5,\"repaid_ms\":7}".getBytes(UTF_8);
    assertThat(Json.write(Json.read(stored, RewriteHold.class))).isEqualTo(stored);
  }

  @Test
  void theAppendOfAStaleTransactionReachesIncrementalReaders() throws IOException {
    DataFile victim = flush(10);
    long start = engine.table().currentSnapshot().snapshotId();
    DataFile appended = engine.upload("appended", 2);
    engine.headers = PYTHON;
    Transaction upsert = engine.table().newTransaction();
    upsert.newOverwrite().deleteFile(victim).addFile(engine.upload("copy", 1)).commit();
    upsert.newFastAppend().appendFile(appended).commit();
    List<String> expected = new ArrayList<>(List.of(appended.location()));
    engine.beforeCommit = () -> expected.add(flush(11).location());

    upsert.commitTransaction();

    assertThat(engine.numbers()).containsExactly(0, 0, 1, 11);
    assertThat(engine.table().newIncrementalAppendScan().fromSnapshotExclusive(start).planFiles())
        .extracting(task -> task.file().location())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void pyIcebergCopiesNoFileThatAnEqualityDeleteAppliesTo() throws IOException {
    DataFile earlier = flush(0);
    flush(10);
    engine.deleteOnRead(0);
    DataFile later = flush(11);
    DataFile copy = engine.upload("copy", 1);
    engine.headers = PYTHON;

    assertThatThrownBy(engine.table().newOverwrite().deleteFile(earlier).addFile(copy)::commit)
        .hasMessageContaining("equality deletes");
    assertThat(engine.numbers()).containsExactly(10, 11);

    engine.table().newOverwrite().deleteFile(later).addFile(copy).commit();
    assertThat(engine.numbers()).containsExactly(0, 10);
  }

  private OverwriteFiles overwriteAll() throws IOException {
    return bySpark(engine.table().newOverwrite())
        .overwriteByRowFilter(Expressions.alwaysTrue())
        .addFile(engine.upload("result", 1));
  }

  private static <T extends SnapshotUpdate<T>> T bySpark(T update) {
    return update.set("spark.app.id", "job").set("app-id", "job");
  }

  private void commitMergeThatOnlyInserts() throws IOException {
    bySpark(engine.table().newAppend())
        .set("spark.merge-into.num-target-rows-inserted", "1")
        .appendFile(engine.upload("merged", 1))
        .commit();
  }

  private void commitAppendBySpark(String version) throws IOException {
    bySpark(engine.table().newAppend())
        .set("engine-version", version)
        .appendFile(engine.upload(version, 1))
        .commit();
  }

  private void plan(String application) {
    engine.reportCopy(application);
  }

  private DataFile flush(int n) {
    DataFile file = node.firstFile(node.write(SELF, "{'robot': 1, 'n': %d}".formatted(n)));
    node.loop.advance(1_500);
    return file;
  }
}
