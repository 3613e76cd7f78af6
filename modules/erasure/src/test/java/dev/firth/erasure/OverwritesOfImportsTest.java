package dev.firth.erasure;

import static dev.firth.erasure.OneNode.EVENTS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.tables.ImportTables;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Engines overwrite a table that takes imports, and no streams. */
class OverwritesOfImportsTest {
  private static final String UNSEEN = "may have arrived while it ran";

  private final OneNode node = new OneNode(3_600_000);
  private final Engine engine = new Engine(node, Map.of());
  private long trinoAheadMs;

  @Test
  void anOverwriteRemovesTheImportsThatItHasRead() throws IOException {
    load(2);
    engine.reportQuery("job", 1);

    overwriteAll().commit();

    assertThat(rowsByFile()).containsExactly(1L);
  }

  @Test
  void anImportThatCommitsMeanwhileStaysWhateverTheApplicationQueriesNext() throws IOException {
    load(2);
    engine.reportQuery("job", 1);
    load(3);
    engine.reportQuery("job", 1);

    assertThatThrownBy(overwriteAll()::commit).hasMessageContaining(UNSEEN);
    assertThatThrownBy(overwriteAll().toBranch("new")::commit).hasMessageContaining(UNSEEN);
    assertThatThrownBy(overwriteAll().stageOnly()::commit).hasMessageContaining(UNSEEN);
    assertThat(rowsByFile()).containsExactly(2L, 3L);
  }

  @Test
  void aBranchCanBeOverwrittenWithoutAnyReport() throws IOException {
    load(2);
    engine.change(table -> table.setBranchSnapshot(tipOf("main"), "audit"));

    overwriteAll().toBranch("audit").commit();
    engine.change(table -> table.setBranchSnapshot(tipOf("audit"), "main"));

    assertThat(rowsByFile()).containsExactly(1L);
  }

  @Test
  void trinoReplacesTheImportsThatEndedBeforeItsStatementCame() throws IOException {
    load(2);
    node.loop.advance(2_000);

    replaceInTrino(node.loop.wallMs(), () -> {});

    assertThat(rowsByFile()).containsExactly(1L);
  }

  @Test
  void trinoDoesNotReplaceAnImportThatCameWhileItsStatementWasQueued() {
    long receivedMs = node.loop.wallMs();
    node.loop.advance(2_000);
    load(2);

    assertThatThrownBy(() -> replaceInTrino(receivedMs, () -> {})).hasMessageContaining(UNSEEN);
  }

  @Test
  void norOneThatCameWhileItRanThoughItsClockIsAhead() {
    load(2);

    assertThatThrownBy(() -> replaceInTrino(node.loop.wallMs() + 60_000, () -> load(3)))
        .hasMessageContaining(UNSEEN);

    assertThat(rowsByFile()).containsExactly(2L, 3L);
  }

  /** The refusal is no conflict, or Trino would try again until its clock no longer showed. */
  @ParameterizedTest
  @ValueSource(longs = {4_000, 60_000, 7_200_000})
  void norOneThatCameWhileItWasQueuedThoughItsClockIsAhead(long aheadMs) throws IOException {
    trinoAheadMs = aheadMs;
    long receivedMs = node.loop.wallMs();
    node.loop.advance(1_000);
    load(2);
    node.loop.advance(30_000);

    assertThatThrownBy(() -> replaceInTrino(receivedMs, () -> {}))
        .hasMessageContainingAll(UNSEEN, "BadRequestException");
    assertThat(rowsByFile()).containsExactly(2L);

    replaceInTrino(node.loop.wallMs(), () -> {});
    assertThat(rowsByFile()).containsExactly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "A query's ID has only the second in which it came",
      withExceptions = AssertionError.class)
  void aReplacementRightAfterAnotherEnginesCommitIsMade() {
    node.loop.advance(1_000 - node.loop.wallMs() % 1_000 + 100);
    load(2);

    assertThat(catchThrowable(() -> replaceInTrino(node.loop.wallMs() + 1, () -> {}))).isNull();
  }

  @ParameterizedTest
  @CsvSource({"2000, false", "10000, false", "60000, false", "10000, true", "60000, true"})
  void norIfItsCommitIsAlsoDelayed(long aheadMs, boolean byTrino) {
    trinoAheadMs = aheadMs;
    long receivedMs = node.loop.wallMs();
    node.loop.advance(byTrino ? 5_000 : 1_000);
    if (byTrino) {
      insertInTrino(2);
    } else {
      load(2);
    }

    assertThatThrownBy(() -> replaceInTrino(receivedMs, () -> node.loop.advance(10_000)))
        .hasMessageContaining(UNSEEN);
    assertThat(rowsByFile()).containsExactly(2L);
  }

  @Test
  @ExpectedToFail(
      value = "It sends what a statement does that came a minute later",
      withExceptions = AssertionError.class)
  void norIfItsClockWasAheadOnlyWhenItStarted() {
    long receivedMs = node.loop.wallMs();
    node.loop.advance(1_000);
    load(2);
    node.loop.advance(90_000);

    var _ = catchThrowable(() -> replaceInTrino(receivedMs + 60_000, () -> {}));

    assertThat(rowsByFile()).contains(2L);
  }

  @Test
  void trinoReplacesOnlyWhatItsEarlierStatementsInserted() throws IOException {
    insertInTrino(2);
    replaceInTrino(node.loop.wallMs(), () -> {});

    long receivedMs = node.loop.wallMs();
    node.loop.advance(2_000);
    insertInTrino(3);
    assertThatThrownBy(() -> replaceInTrino(receivedMs, () -> {})).hasMessageContaining(UNSEEN);

    assertThatThrownBy(() -> replaceInTrino(node.loop.wallMs(), () -> insertInTrino(4)))
        .hasMessageContaining(UNSEEN);
    assertThat(rowsByFile()).containsExactly(1L, 3L, 4L);
  }

  private void insertInTrino(int rows) {
    Engine other = engine.on("events");
    other.clock = () -> node.loop.wallMs() + trinoAheadMs;
    try {
      other.table().newAppend().appendFile(other.upload("insert-" + rows, rows)).commit();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The time is by the node's clock. */
  private void replaceInTrino(long receivedMs, Runnable meanwhile) throws IOException {
    String second =
        DateTimeFormatter.ofPattern("uuuuMMdd_HHmmss")
            .withZone(ZoneOffset.UTC)
            .format(Instant.ofEpochMilli(receivedMs + trinoAheadMs));
    long writtenMs = node.loop.wallMs() + trinoAheadMs;
    engine.clock = () -> writtenMs;
    DataFile file = engine.upload(node.loop.nonce(), 1);
    TableMetadata base = engine.refresh();
    Transaction replace =
        Transactions.replaceTableTransaction(
            "events",
            engine,
            base.buildReplacement(
                base.schema(), base.spec(), base.sortOrder(), base.location(), Map.of()));
    replace.newAppend().appendFile(file).set("trino_query_id", second + "_00040_kpkyn").commit();
    meanwhile.run();
    engine.replaces = true;
    replace.commitTransaction();
  }

  private long tipOf(String branch) {
    return engine.current().ref(branch).snapshotId();
  }

  private List<Long> rowsByFile() {
    return engine.files().stream().map(DataFile::recordCount).sorted().toList();
  }

  private OverwriteFiles overwriteAll() throws IOException {
    return engine
        .table()
        .newOverwrite()
        .set("app-id", "job")
        .overwriteByRowFilter(Expressions.alwaysTrue())
        .addFile(engine.upload(node.loop.nonce(), 1));
  }

  /** Imports the entry of a file with so many rows. */
  private void load(int rows) {
    ImportTables imports = node.tables.imports();
    String id = "night-" + rows;
    ImportTables.Target seen = node.loop.await(imports.read(EVENTS));
    Definition table = requireNonNull(node.loop.await(imports.open(seen, id, null)).table());
    String key = Keys.imported(table.ref().uuid()) + id;
    DataFile file =
        DataFiles.builder(table.spec())
            .withPath(node.storage.uri(key + ".parquet"))
            .withFileSizeInBytes(100)
            .withRecordCount(rows)
            .build();
    ImportTables.Part part =
        node.loop.await(imports.writeManifest(table, key + ".avro", rows, List.of(file), false));
    node.loop.await(imports.commit(EVENTS, id, List.of(part), ImportTables.Terms.APPEND));
  }
}
