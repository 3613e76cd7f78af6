package dev.firth.erasure;

import static dev.firth.erasure.OneNode.SELF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.tables.RewriteHold;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  void anOverwriteThatWritesNothingTakesEffectAtItsLoad() {
    flush(10);
    var empty =
        bySpark(engine.load().table().newOverwrite())
            .overwriteByRowFilter(Expressions.alwaysTrue());
    flush(11);
    empty.commit();

    assertThat(engine.numbers()).containsExactly(11);
  }

  @Test
  void withoutATokenAnOverwriteThatWritesNothingIsRefused() {
    flush(10);
    engine.reportQuery("job", 1);
    var empty =
        bySpark(engine.table().newOverwrite()).overwriteByRowFilter(Expressions.alwaysTrue());
    flush(11);

    assertThatThrownBy(empty::commit).hasMessageContainingAll(UNSEEN, "'token'");
    assertThat(engine.numbers()).containsExactly(10, 11);
  }

  @Test
  void withoutATokenAnApplicationThatHasReadNothingCanTruncate() {
    flush(10);
    truncation(engine).commit();
    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void withoutATokenATruncationIsNotHeldToItsOwnSearchForWholeFiles() {
    flush(10);
    engine.reportFileMatch("job");
    flush(11);

    truncation(engine).commit();

    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aTruncationThroughTheLoadOfAnEarlierQueryDoesNotSucceedInPart() {
    flush(10);
    Engine cached = engine.load();
    cached.reportQuery("job", 1);
    flush(11);

    assertThatThrownBy(truncation(cached)::commit).hasMessageContainingAll(UNSEEN, "REFRESH TABLE");
    assertThat(engine.numbers()).containsExactly(10, 11);
  }

  @Test
  void aTruncationThroughTheLoadOfAnEarlierCommitDoesNotSucceedInPart() {
    flush(10);
    Engine cached = engine.load();
    flush(11);
    truncation(cached).commit();

    assertThatThrownBy(truncation(cached)::commit).hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(11);
  }

  @Test
  void aTruncationOfABusyTableCommitsUnderSerializableIsolation() {
    engine.table().updateProperties().set("write.delete.isolation-level", "serializable").commit();
    flush(10);
    Engine loaded = engine.load();
    flush(11);

    truncation(loaded).commit();

    assertThat(engine.numbers()).containsExactly(11);
  }

  @Test
  void aProgramsOwnDeleteTakesEffectAtItsCommit() {
    flush(10);
    Engine program = engine.load();
    flush(11);

    program.table().newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();

    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aTruncationOfAnEmptyVersionOrOfOneWithDeleteFilesLeavesLaterRows() {
    Engine beforeAnyRow = engine.load();
    flush(10);
    flush(11);
    truncation(beforeAnyRow).commit();
    assertThat(engine.numbers()).containsExactly(10, 11);

    engine.deleteOnRead(10);
    Engine loaded = engine.load();
    flush(12);
    loaded.beforeCommit = () -> flush(13);
    truncation(loaded).commit();
    assertThat(engine.numbers()).containsExactly(12, 13);
  }

  @Test
  void aTruncationIsRefusedOnceCompactionHasMixedLaterRowsIn() {
    flush(10);
    Engine loaded = engine.load();
    IntStream.range(11, 60).forEach(this::flush);
    assertThat(node.count("compactions")).isPositive();

    assertThatThrownBy(truncation(loaded)::commit).hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).hasSize(50);
  }

  @Test
  void aDeleteOfFilesThatItNamesIsNeverMadeInPart() {
    flush(10);
    Engine cached = engine.load();
    DataFile later = flush(11);
    cached.reportCopy("job");

    assertThatThrownBy(bySpark(cached.table().newOverwrite()).deleteFile(later)::commit)
        .hasMessageContainingAll(UNSEEN, "cache-enabled=false");
  }

  @Test
  void anOverwriteRemovesTheFreshRowsThatItsLoadSaw() throws IOException {
    flush(10);
    var stale = overwriteAll(engine.load());
    flush(11);
    assertThatThrownBy(stale::commit).hasMessageContaining(UNSEEN);

    overwriteAll(engine.load()).commit();
    assertThat(engine.numbers()).containsExactly(0);
  }

  @Test
  void anOverwriteIsHeldToWhatItsApplicationReadThroughAnEarlierLoad() throws IOException {
    flush(10);
    engine.load().reportQuery("job", 1);
    flush(11);
    engine.load().reportCopy("job");

    assertThatThrownBy(overwriteAll(engine.load())::commit).hasMessageContaining(UNSEEN);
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
      Engine loaded = engine.load();
      loaded.reportFileMatch("job");
      var delete =
          bySpark(loaded.table().newDelete()).deleteFromRowFilter(Expressions.equal("n", n));
      flush(n);
      flush(n + 10);

      delete.commit();
    }

    assertThat(engine.numbers()).containsExactly(20, 21, 22);
  }

  @Test
  void anEarlierQueryDoesNotStopATruncationThatLooksForWholeFiles() {
    flush(10);
    engine.reportQuery("job", 1);
    Engine cached = engine.load();
    flush(11);
    node.loop.advance(60_000);
    cached.reportFileMatch("job");

    truncation(cached).commit();

    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aSearchForWholeFilesVouchesForNoLaterStatementOfItsLoad() {
    flush(10);
    Engine cached = engine.load();
    cached.reportFileMatch("job");
    cached.reportQuery("job", 1);
    flush(11);
    assertThatThrownBy(truncation(cached)::commit).hasMessageContaining(UNSEEN);

    Engine next = engine.load();
    next.reportFileMatch("job");
    truncation(next).commit();
    flush(12);
    assertThatThrownBy(truncation(next)::commit).hasMessageContaining(UNSEEN);
  }

  /** EXPLAIN DELETE searches so, and so does a rewrite that then finds nothing to do. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSearchForWholeFilesDoesNotVouchForAFrameOfTheSameLoad(boolean streams) throws IOException {
    Engine table = streams ? engine : withoutStreams();
    table.table().updateSchema().addColumn("more", Types.IntegerType.get()).commit();
    table.table().newAppend().appendFile(table.upload("read", 1)).commit();
    Engine cached = table.load();
    cached.reportQuery("job", 1);
    cached.reportFileMatch("job");
    table.table().newAppend().appendFile(table.upload("later", 2)).commit();

    assertThatThrownBy(truncation(cached)::commit).hasMessageContaining(UNSEEN);
    assertThat(table.numbers()).containsExactly(0, 0, 1);

    Engine fresh = table.load();
    fresh.reportFileMatch("job");
    truncation(fresh).commit();
    assertThat(table.numbers()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A query, a new load and a TRUNCATE send the same requests",
      withExceptions = AssertionError.class)
  void aSearchForWholeFilesDoesNotVouchForAFrameOfAnEarlierLoad() {
    flush(10);
    engine.load().reportQuery("job", 1);
    flush(11);
    Engine cached = engine.load();
    cached.reportFileMatch("job");

    var _ = catchThrowable(truncation(cached)::commit);

    assertThat(engine.numbers()).contains(11);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing but a scan's report ties a load to an application",
      withExceptions = AssertionError.class)
  void anOverwriteIsHeldToAnEarlierLoadWhoseScanWasNeverReported() throws IOException {
    flush(10);
    engine.load().rows();
    flush(11);

    var _ = catchThrowable(overwriteAll(engine.load())::commit);

    assertThat(engine.numbers()).contains(11);
  }

  @Test
  @ExpectedToFail(
      value = "Under a table's first schema, a search for whole files looks like a query",
      withExceptions = IllegalStateException.class)
  void anApplicationsSecondDeleteRemovesANewFileUnderTheFirstSchema() throws IOException {
    Engine table = withoutStreams();
    for (String file : List.of("first", "second")) {
      table.table().newAppend().appendFile(table.upload(file, 1)).commit();
      Engine loaded = table.load();
      loaded.reportFileMatch("job");
      truncation(loaded).commit();
    }

    assertThat(table.numbers()).isEmpty();
  }

  @Test
  void aStatedSnapshotHoldsAgainstTheApplicationsOwnAppends() throws IOException {
    flush(10);
    long read = engine.table().currentSnapshot().snapshotId();
    bySpark(engine.load().table().newAppend()).appendFile(engine.upload("own", 2)).commit();

    assertThatThrownBy(overwriteAll(engine.load()).set("firth.read-snapshot", "" + read)::commit)
        .hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(0, 1, 10);
  }

  /** Such as its sink, another user of a shared Spark, or another program with the same library. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOverwriteRemovesNothingThatALikeWriterAddedWhileItRan(boolean spark) throws IOException {
    flush(10);
    Engine loaded = engine.load();
    var overwrite = loaded.table().newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue());
    overwrite.addFile(engine.upload("result", 1));
    var append = engine.load().table().newAppend().appendFile(engine.upload("beside", 2));
    (spark ? bySpark(append) : append).commit();

    assertThatThrownBy((spark ? bySpark(overwrite) : overwrite)::commit)
        .hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(0, 1, 10);
  }

  @Test
  void anOverwriteRemovesWhatWasAddedThroughItsOwnCachedLoad() throws IOException {
    flush(10);
    Engine cached = engine.load();
    cached.reportQuery("job", 1);
    bySpark(cached.table().newAppend()).appendFile(engine.upload("own", 2)).commit();

    overwriteAll(cached).commit();

    assertThat(engine.numbers()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void anEmptyOverwriteIsHeldToWhatItsApplicationReadThroughAnEarlierLoad(int otherApplications) {
    flush(10);
    engine.load().reportQuery("job", 1);
    flush(11);
    IntStream.range(0, otherApplications).forEach(i -> engine.reportQuery("dashboard " + i, 1));

    assertThatThrownBy(truncation(engine.load())::commit).hasMessageContaining(UNSEEN);
    assertThatThrownBy(truncation(engine)::commit).hasMessageContaining(UNSEEN);
    engine.load().reportQuery("job", 1);
    assertThatThrownBy(truncation(engine.load())::commit).hasMessageContaining(UNSEEN);

    bySpark(engine.load().table().newDelete())
        .deleteFromRowFilter(Expressions.equal("n", 10))
        .commit();
    assertThat(engine.numbers()).containsExactly(11);
  }

  @ParameterizedTest
  @ValueSource(longs = {15_000, 2 * HOUR_MS})
  void aTruncationThroughAnIdleCachedLoadDoesNotSucceedInPart(long idleMs) throws IOException {
    flush(10);
    Engine cached = engine.load();
    flush(11);
    node.loop.advance(idleMs);

    assertThatThrownBy(truncation(cached)::commit).hasMessageContainingAll(UNSEEN, "REFRESH TABLE");
    assertThatThrownBy(overwriteAll(cached)::commit).hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(10, 11);
  }

  @Test
  @ExpectedToFail(
      value = "Without a search for whole files, a slow statement of its own load sends the same",
      withExceptions = AssertionError.class)
  void aTruncationOfPartitionsThroughACachedLoadLeavesNoRowOfTheLastSeconds() {
    flush(10);
    Engine cached = engine.load();
    flush(11);

    if (catchThrowable(truncation(cached)::commit) == null) {
      assertThat(engine.numbers()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "An overwrite by an empty frame that the query read sends the same requests",
      withExceptions = IllegalStateException.class)
  void aTruncationOfPartitionsCommitsAfterAQuery() {
    flush(10);
    engine.load().reportQuery("job", 1);
    flush(11);

    truncation(engine.load()).commit();

    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aSlowTruncationLeavesTheRowsThatCameAfterItBegan() {
    flush(10);
    Engine loaded = engine.load();
    loaded.beforeCommit =
        () -> {
          flush(11);
          node.loop.advance(15_000);
        };

    truncation(loaded).commit();

    assertThat(engine.numbers()).containsExactly(11);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2 * HOUR_MS})
  void aStatedSnapshotIsNotOverruledByALaterScanOrByTime(long waitMs) throws IOException {
    flush(10);
    long read = engine.table().currentSnapshot().snapshotId();
    engine.change(table -> table.setRef("read", SnapshotRef.tagBuilder(read).build()));
    flush(11);
    node.loop.advance(waitMs);
    engine.reportQuery("job", 1);

    assertThatThrownBy(overwriteAll(engine.load()).set("firth.read-snapshot", "" + read)::commit)
        .hasMessageContaining(UNSEEN);
    assertThatThrownBy(overwriteAll(engine.load()).set("firth.read-snapshot", "7")::commit)
        .hasMessageContaining(UNSEEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOverwriteRemovesItsOwnAppendsAndNoOtherEngines(boolean streams) throws IOException {
    Engine table = streams ? engine : withoutStreams();
    table.table().newAppend().appendFile(table.upload("first", 1)).commit();
    table.load().reportQuery("job", 1);
    bySpark(table.load().table().newAppend()).appendFile(table.upload("own", 2)).commit();
    bySpark(table.load().table().newOverwrite())
        .overwriteByRowFilter(Expressions.alwaysTrue())
        .addFile(table.upload("result", 1))
        .commit();

    var late =
        bySpark(table.load().table().newOverwrite())
            .overwriteByRowFilter(Expressions.alwaysTrue())
            .addFile(table.upload("late", 1));
    table.table().newAppend().appendFile(table.upload("another's", 2)).commit();

    assertThatThrownBy(late::commit).hasMessageContaining(UNSEEN);
    assertThat(table.numbers()).containsExactly(0, 0, 1);
  }

  @Test
  void aScanOfTheLatestRowsIsOneOfTheVersionThatTheyWereMadeFrom() throws IOException {
    engine.table().updateProperties().set("firth.latest-by", "n").commit();
    flush(10);
    node.loop.advance(15_000);
    Engine latest = engine.on("events__latest");
    long read = latest.table().currentSnapshot().snapshotId();
    flush(11);
    node.loop.advance(15_000);

    latest.reportQuery("job", 1);
    overwriteAll(engine.load()).commit();
    latest.reportQueryOf(read, "job", 1);

    assertThatThrownBy(overwriteAll(engine.load())::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  void onlyAWritersEngineIsMadeToReportItsScans() {
    String setting = "/overrides/rest-metrics-reporting-enabled";
    assertThat(engine.call("GET", "v1/config", new byte[0]).at(setting).asBoolean()).isTrue();
    engine.access = (scope, _) -> scope == Access.Scope.READ;
    assertThat(engine.call("GET", "v1/config", new byte[0]).at(setting).isMissingNode()).isTrue();
  }

  @Test
  void aStatementCommitsThoughItsApplicationAppendsMeanwhile() throws IOException {
    flush(9);
    engine.reportQuery("job", 1);
    DataFile planned = flush(10);
    Engine statement = plan("job");
    bySpark(engine.load().table().newAppend())
        .set("engine-version", "3.5.6")
        .appendFile(engine.upload("inserted", 1))
        .commit();
    IntStream.range(11, 41).forEach(this::flush);

    bySpark(statement.table().newOverwrite())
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
    List<Engine> statements = List.of(plan("job"), plan("job"));
    IntStream.range(0, 100).forEach(i -> engine.reportQuery("dashboard " + i, 1));

    for (DataFile file : files) {
      bySpark(statements.get(files.indexOf(file)).table().newOverwrite())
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
    bySpark(plan("job").table().newDelete()).deleteFile(planned).commit();
    engine.reportQuery(
        "job",
        MetadataColumns.FILE_PATH.fieldId(),
        engine.table().schema().findField("_offset").fieldId());

    assertThatThrownBy(whole::commit).hasMessageContaining(UNSEEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStatementThatItsApplicationIsStillRunningDoesNotVouchForIt(boolean tokens)
      throws IOException {
    Supplier<Engine> loads = () -> tokens ? engine.load() : engine;
    flush(10);
    Engine loaded = loads.get();
    loaded.reportQuery("job", 1);
    var whole = overwriteAll(loaded);
    flush(11);
    loads.get().reportCopy("job");

    assertThatThrownBy(whole::commit).hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(10, 11);
  }

  @Test
  void aFinishedStatementThatScannedWholeRowsTwiceDoesNotVouchForIt() throws IOException {
    DataFile planned = flush(10);
    engine.reportQuery("job", 1);
    var whole = overwriteAll();
    flush(11);
    engine.reportCopy("job");
    engine.reportCopy("job");
    bySpark(engine.table().newDelete()).deleteFile(planned).commit();

    assertThatThrownBy(whole::commit).hasMessageContaining(UNSEEN);
  }

  @Test
  @ExpectedToFail(
      value = "A stale overwrite beside EXPLAIN DELETE sends the same requests",
      withExceptions = IllegalStateException.class)
  void withoutATokenADeleteOfFreshRowsCommitsAfterAQuery() throws IOException {
    flush(10);
    engine.reportQuery("job", 1);
    DataFile planned = flush(11);
    engine.reportCopy("job");

    bySpark(engine.table().newOverwrite())
        .deleteFile(planned)
        .addFile(engine.upload("copy", 1))
        .commit();

    assertThat(engine.numbers()).containsExactly(0, 10);
  }

  @Test
  void aMergeThatSaysWhatItIsNeedsNoToken() throws IOException {
    flush(10);
    engine.reportQuery("job", 1);
    DataFile planned = flush(11);

    bySpark(engine.table().newOverwrite())
        .set("spark.merge-into.num-target-rows-updated", "1")
        .deleteFile(planned)
        .addFile(engine.upload("merged", 1))
        .commit();

    assertThat(engine.numbers()).containsExactly(0, 10);
  }

  @Test
  void aMergeThatOnlyInsertedDoesNotVouchForIt() throws IOException {
    flush(10);
    engine.reportQuery("job", 1);
    flush(11);
    Engine cached = plan("job");
    bySpark(cached.table().newAppend()).appendFile(engine.upload("merged", 1)).commit();

    assertThatThrownBy(overwriteAll(cached)::commit).hasMessageContaining(UNSEEN);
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
    Engine statement = plan("job");
    flush(11);

    bySpark(statement.table().newOverwrite())
        .deleteFile(planned)
        .addFile(engine.upload("copy", 1))
        .commit();

    assertThat(engine.numbers()).containsExactly(0, 11);
  }

  @Test
  void aStatementThatOnlyAppendsEndsItsHoldAndAnotherAppendDoesNot() throws IOException {
    flush(9);
    Engine merge = plan("job");
    engine.table().newAppend().appendFile(engine.upload("other", 1)).commit();
    IntStream.range(10, 40).forEach(this::flush);
    assertThat(node.count("compactions")).isZero();

    bySpark(merge.table().newAppend()).appendFile(engine.upload("merged", 1)).commit();
    node.loop.advance(100_000);

    assertThat(node.count("compactions")).isPositive();
  }

  @Test
  void withoutATokenAnyCommitOfTheApplicationEndsItsHold() throws IOException {
    flush(9);
    engine.reportCopy("job");
    IntStream.range(10, 40).forEach(this::flush);
    assertThat(node.count("compactions")).isZero();

    bySpark(engine.table().newAppend()).appendFile(engine.upload("merged", 1)).commit();
    node.loop.advance(100_000);

    assertThat(node.count("compactions")).isPositive();
  }

  @Test
  void anApplicationOfAnEarlierReleaseKeepsItsHold() {
    String stored =
        "{'until_ms':0,'repaid_ms':0,'applications':[{'id':'a','oldest':1,'copies':[2],'holds_until_ms':9,'known_until_ms':20}]}";
    assertThat(Json.read(stored.replace('\'', '"').getBytes(UTF_8), RewriteHold.class).leftMs(5))
        .isEqualTo(4);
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

  private static Engine withoutStreams() {
    return new Engine(new OneNode(HOUR_MS), Map.of());
  }

  private OverwriteFiles overwriteAll() throws IOException {
    return overwriteAll(engine);
  }

  private static DeleteFiles truncation(Engine loaded) {
    return bySpark(loaded.table().newDelete()).deleteFromRowFilter(Expressions.alwaysTrue());
  }

  private OverwriteFiles overwriteAll(Engine loaded) throws IOException {
    return bySpark(loaded.table().newOverwrite())
        .overwriteByRowFilter(Expressions.alwaysTrue())
        .addFile(engine.upload(node.loop.nonce(), 1));
  }

  private static <T extends SnapshotUpdate<T>> T bySpark(T update) {
    return update.set("spark.app.id", "job").set("app-id", "job");
  }

  /** Loads the table and scans it, as a copy-on-write statement does. */
  private Engine plan(String application) {
    Engine loaded = engine.load();
    loaded.reportCopy(application);
    return loaded;
  }

  private DataFile flush(int n) {
    DataFile file = node.firstFile(node.write(SELF, "{'robot': 1, 'n': %d}".formatted(n)));
    node.loop.advance(1_500);
    return file;
  }
}
