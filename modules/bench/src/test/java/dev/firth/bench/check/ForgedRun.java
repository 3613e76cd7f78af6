package dev.firth.bench.check;

import dev.firth.bench.model.ColumnModel;
import dev.firth.bench.model.ImportModel;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.Shape;
import dev.firth.bench.model.TableModel;
import dev.firth.bench.model.WriteLayout;
import dev.firth.bench.workload.WorkloadFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.InternalWriter;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;

/**
 * Plays a cluster and its clients by hand, on a real Iceberg table in memory, so that a test can
 * plant one mistake and see what the checker makes of it.
 */
final class ForgedRun {
  private static final String WORKLOAD =
      """
      {"seconds": 1, "robots": 24, "connections": 24,
       "streams": [{"name": "s", "tables": 1, "buckets": %d, "mb_per_s": 0.008,
         "rows_per_write": [2, 6], "keys_per_write": %d, %s
         "columns": [
           {"name": "flag", "type": "boolean", "null_fraction": 0.3},
           {"name": "i", "type": "int", "distinct": 3}, {"name": "l", "type": "long"},
           {"name": "f", "type": "float"}, {"name": "d", "type": "double"},
           {"name": "at", "type": "timestamp"}, {"name": "text", "type": "string"},
           {"name": "blob", "type": "binary", "bytes": [1, 30]},
           {"name": "v", "type": "list<float>", "length": [0, 4], "null_fraction": 0.2}]}],
       "imports": [{"at_s": 0, "like": "s", "into": "existing", "workers": 2, "mb": 0.002}]}
      """;

  private static final RunFacts.Clocks CLOCKS = new RunFacts.Clocks(1_800_000_000_000L, 10_000);

  final TableModel model;
  final ImportModel history;

  /** The rows of the next version, and all that the clients saw. A test may tamper with both. */
  final List<Record> pending = new ArrayList<>();

  final List<Outcome> outcomes = new ArrayList<>();
  Outages outages = Outages.NONE;
  long importVersion = -1;
  long now;

  /** The figures of the last check. */
  Figures figures = new Figures();

  long cases;

  private final Scenario scenario;
  private final Table table;
  private final long[] nextOffset;
  private final List<Version> versions = new ArrayList<>();
  private final List<DataFile> liveFiles = new ArrayList<>();
  private final List<Record> committed = new ArrayList<>();
  private FileIO downloads;
  private Map<String, String> lastSummary = Map.of();
  private long nextWrite;
  private int files;

  ForgedRun(int buckets, int keysPerWrite) {
    this(buckets, keysPerWrite, "");
  }

  /** With more fields of the stream, each followed by a comma. */
  ForgedRun(int buckets, int keysPerWrite, String more) {
    String workload = WORKLOAD.formatted(buckets, keysPerWrite, more);
    scenario = new Scenario(WorkloadFile.parse(workload, ""), "n", 0);
    model = scenario.tables().getFirst();
    history = scenario.imports().getFirst();
    nextOffset = new long[buckets];
    List<Types.NestedField> fields = new ArrayList<>(model.shape().schema().columns());
    fields.add(Types.NestedField.optional(100, "_bucket", Types.IntegerType.get()));
    fields.add(Types.NestedField.optional(101, "_offset", Types.LongType.get()));
    InMemoryCatalog catalog = new InMemoryCatalog();
    catalog.initialize("memory", Map.of());
    catalog.createNamespace(Namespace.of("n"));
    table = catalog.createTable(TableIdentifier.of("n", "s"), new Schema(fields));
    downloads = table.io();
  }

  /** Sends, logs and acknowledges the next writes, one after another. */
  void stream(long writes) {
    for (long i = 0; i < writes; i++) {
      ack(nextWrite, false, log(nextWrite++));
    }
  }

  /** Takes the next write's number, for the test to log and acknowledge as it likes. */
  long takeWrite() {
    return nextWrite++;
  }

  /** Gives a write's rows their offsets, and returns each bucket's first. */
  long[] log(long write) {
    long[] first = nextOffset.clone();
    WriteLayout layout = new WriteLayout(model).of(write);
    for (int i = 0; i < layout.rows(); i++) {
      Record row = row(layout.robot(i), model.ts(write, i));
      row.setField("_bucket", layout.bucket(i));
      row.setField("_offset", nextOffset[layout.bucket(i)]++);
      pending.add(row);
    }
    return first;
  }

  void ack(long write, boolean resend, long[] offsets) {
    ack(write, resend, offsets, now, now + 100_000, 1, 7);
  }

  void ack(long write, boolean resend, long[] offsets, long sent, long at, long epoch, int owner) {
    WriteLayout layout = new WriteLayout(model).of(write);
    Outcome.Result result = resend ? Outcome.Result.DUPLICATE : Outcome.Result.ACKED;
    int userBytes = 1;
    for (int b = 0; b < offsets.length; b++) {
      int rows = layout.shareRows(b);
      if (rows > 0) {
        outcomes.add(
            new Outcome(
                result, write, resend, sent, at, userBytes, b, rows, offsets[b], epoch, owner));
        userBytes = 0;
      }
    }
    now = Math.max(now, at) + 1;
  }

  /** Adds some of the import's rows to the next version. */
  void importRows(long first, long end) {
    for (long row = first; row < end; row++) {
      pending.add(row(history.robot(row), history.ts(row)));
    }
  }

  /** Commits what is pending, lets a reader see it, and returns the version. */
  long commit() {
    return commit(cutAt(now));
  }

  /** The summary of a version that is a cut at this time on the run's clock. */
  static Map<String, String> cutAt(long micros) {
    return Map.of(Cut.THROUGH, Long.toString(CLOCKS.zeroEpochMs() + micros / 1000));
  }

  long commit(Map<String, String> summary) {
    lastSummary = summary;
    AppendFiles append = table.newFastAppend();
    summary.forEach(append::set);
    if (!pending.isEmpty()) {
      append.appendFile(write(pending));
    }
    append.commit();
    committed.addAll(pending);
    pending.clear();
    return see();
  }

  /** The committed rows backwards, for {@link #compact}. */
  List<Record> reversedRows() {
    return new ArrayList<>(committed.reversed());
  }

  /** Replaces every file by one that has these rows. */
  void compact(List<Record> rows) {
    RewriteFiles rewrite = table.newRewrite();
    lastSummary.forEach(rewrite::set);
    liveFiles.forEach(rewrite::deleteFile);
    liveFiles.clear();
    rewrite.addFile(write(rows)).commit();
    see();
  }

  void deleteFirstFile() {
    table.io().deleteFile(liveFiles.getFirst().location());
  }

  void breakDownloadsOfFirstFile(int bytesPerConnection, LongPredicate breaksAt) {
    downloads =
        new FlakyFiles(table.io(), liveFiles.getFirst().location(), bytesPerConnection, breaksAt);
  }

  /** Streams the writes that are left, commits, and runs the whole checker. */
  List<Breach> finish() {
    stream(model.writes() - nextWrite);
    commit();
    return check();
  }

  List<Breach> check() {
    Violations violations = new Violations();
    TableHistory read = new TableHistory(model, versions, table.io(), violations);
    ScanTask task = new ScanTask(0, SchemaParser.toJson(table.schema()), read.files());
    List<FileFindings> found = new Scanner(scenario, downloads, violations).scan(List.of(task));
    Outcomes.Log log = new Outcomes.Log(0);
    outcomes.forEach(log::add);
    RunFacts facts = new RunFacts(outages, List.of(importVersion), List.of(), CLOCKS);
    figures = new TableJudge(scenario, read, found, facts, violations).judge(log.drain());
    cases = violations.list().stream().mapToLong(Violation::cases).sum();
    return violations.list().stream().map(Violation::breach).toList();
  }

  private long see() {
    Snapshot snapshot = table.currentSnapshot();
    versions.add(new Version(snapshot.sequenceNumber(), SnapshotParser.toJson(snapshot), now));
    return snapshot.sequenceNumber();
  }

  private Record row(int robot, long ts) {
    List<ColumnModel> columns = model.shape().columns();
    Record row = GenericRecord.create(table.schema());
    row.set(0, model.shape().fleet().name(robot));
    row.set(1, ts);
    for (int i = 0; i < columns.size(); i++) {
      Object value = columns.get(i).value(model.rowHash(ts), ColumnModel.scratch(columns));
      row.set(Shape.FIRST_COLUMN + i, value);
    }
    return row;
  }

  private DataFile write(List<Record> rows) {
    InMemoryOutputFile file = new InMemoryOutputFile();
    try (FileAppender<StructLike> writer =
        Parquet.write(file)
            .schema(table.schema())
            .createWriterFunc(InternalWriter::createWriter)
            .set("write.parquet.compression-codec", "zstd")
            .build()) {
      rows.forEach(writer::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String path = table.location() + "/" + table.uuid() + "-" + files++ + ".parquet";
    ((InMemoryFileIO) table.io()).addFile(path, file.toByteArray());
    liveFiles.add(
        DataFiles.builder(PartitionSpec.unpartitioned())
            .withPath(path)
            .withFileSizeInBytes(file.toByteArray().length)
            .withRecordCount(rows.size())
            .build());
    return liveFiles.getLast();
  }
}
