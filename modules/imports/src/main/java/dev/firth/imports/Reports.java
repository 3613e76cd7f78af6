package dev.firth.imports;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.firth.imports.Inspector.Checked;
import dev.firth.imports.footer.EarlierSchema;
import dev.firth.imports.footer.Misfit;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Priority;
import dev.firth.store.Storage;
import dev.firth.tables.Definition;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Part;
import dev.firth.tables.ImportTables.State;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.jspecify.annotations.Nullable;

/**
 * Turns workers' reports into part records. All the work that grows with files happens here, so
 * that a commit has only to gather one record for each part.
 */
final class Reports {
  private record Key(String folder, Report report) {}

  private final Loop loop;
  private final Storage storage;
  private final Records records;
  private final ImportTables tables;
  private final Copier copier;

  /** Reading every page is slow, so reports that do not need it have a queue of their own. */
  private final Inspector ofFooters;

  private final Inspector ofPages;

  /** A worker that gives up waiting and reports again joins its first report. */
  private final Map<Key, CompletableFuture<PartRecord>> inFlight = new HashMap<>();

  Reports(Loop loop, Storage storage, Records records, ImportTables tables) {
    this.loop = loop;
    this.storage = storage;
    this.records = records;
    this.tables = tables;
    Storage paced = storage.at(Priority.IMPORT);
    this.copier = new Copier(loop, paced);
    long heapBytes = Runtime.getRuntime().maxMemory();
    this.ofFooters = new Inspector(loop, paced, heapBytes);
    this.ofPages = new Inspector(loop, paced, heapBytes);
  }

  /** Whether this attempt is the one that won the part. The answer never changes. */
  CompletableFuture<Boolean> accept(Standing now, int part, Report report) {
    Plan plan = now.plan();
    report.check(storage.uri(now.partFolder(part)));
    // A late worker may have written its files after the collector came by.
    CompletableFuture<Void> noted = now.is(State.OPEN) ? Futures.done() : records.markPending(plan);
    return noted
        .thenCompose(
            _ -> {
              if (now.is(State.ABORTED)) {
                throw now.closed();
              }
              return records.part(plan, part);
            })
        .thenCompose(
            first -> first.isPresent() ? completedFuture(first.get()) : once(now, part, report))
        .thenApply(winner -> won(report, winner));
  }

  private static boolean won(Report report, PartRecord winner) {
    report.checkWinner(winner.rows());
    boolean won = winner.attempt().equals(report.attempt());
    if (won && !winner.digest().equals(report.digest())) {
      throw new FirthException(
          ErrorCode.CONFLICT, "Attempt " + report.attempt() + " has already reported other files");
    }
    return won;
  }

  private CompletableFuture<PartRecord> once(Standing open, int part, Report report) {
    Key key = new Key(open.partFolder(part), report);
    CompletableFuture<PartRecord> running = inFlight.get(key);
    if (running != null) {
      return running;
    }
    Definition current = requireNonNull(open.table());
    Definition table = asOf(current, report.schemaId());
    CompletableFuture<PartRecord> started =
        (report.checksPages() ? ofPages : ofFooters)
            .inspect(
                report,
                table.spec(),
                files ->
                    keep(
                        open,
                        part,
                        table,
                        report,
                        table.schemaId() == current.schemaId() ? files : withIds(files)))
            .thenCompose(record -> records.createPart(open.plan(), part, record));
    inFlight.put(key, started);
    return started.whenComplete((_, _) -> inFlight.remove(key));
  }

  /**
   * The table with an earlier schema, if it still has that one. The commit judges the part as it
   * does one that was reported before the schema changed.
   */
  private static Definition asOf(Definition table, @Nullable Integer schemaId) {
    Schema earlier = schemaId == null ? null : table.schemas().get(schemaId);
    if (earlier == null || earlier.schemaId() == table.schemaId()) {
      return table;
    }
    Schema schema = EarlierSchema.widened(earlier, table.schema());
    try {
      PartitionSpec spec = table.spec().toUnbound().bind(schema);
      return new Definition(
          table.ref(),
          Map.of(schema.schemaId(), schema),
          schema.schemaId(),
          Map.of(table.specId(), spec),
          table.specId(),
          table.properties());
    } catch (IllegalArgumentException | ValidationException e) {
      throw new FirthException(
          ErrorCode.INVALID,
          "Schema %d does not fit the table's partitions: %s".formatted(schemaId, e.getMessage()));
    }
  }

  /** Readers would look for the columns of a file without IDs under their present names. */
  private static List<Checked> withIds(List<Checked> files) {
    for (Checked file : files) {
      if (file.byName()) {
        throw new Misfit("it is for an earlier schema, and so needs field IDs")
            .of(file.file().location());
      }
    }
    return files;
  }

  /** Copies the files, writes their manifest and list, and answers with the record of those. */
  private CompletableFuture<PartRecord> keep(
      Standing open, int part, Definition table, Report report, List<Checked> reported) {
    String nonce = loop.nonce();
    String folder = open.keptFolder(part);
    List<Checked> filled = reported.stream().filter(one -> one.file().recordCount() > 0).toList();
    long rows = filled.stream().mapToLong(one -> one.file().recordCount()).sum();
    report.checkRows(rows);
    boolean byName = reported.stream().anyMatch(one -> one.byName());
    List<String> versions = filled.stream().map(Checked::etag).toList();
    Map<String, String> etags =
        reported.stream().collect(toMap(one -> one.file().location(), Checked::etag));
    int nameStart = storage.uri(open.partFolder(part) + report.attempt() + "/").length();
    List<String> names =
        filled.stream().map(one -> one.file().location().substring(nameStart)).toList();
    return copier
        .copy(filled, folder + PartRecord.copyPrefix(report.attempt(), nonce))
        .thenCompose(
            keys -> {
              List<String> copies = keys.stream().map(k -> k.substring(folder.length())).toList();
              CompletableFuture<Void> list =
                  storage.put(
                      PartRecord.fileListKey(folder, nonce),
                      Json.write(
                          new PartRecord.FileList(Versioned.FORMAT, names, versions, copies)));
              CompletableFuture<? extends @Nullable Part> manifest =
                  filled.isEmpty()
                      ? completedFuture(null)
                      : tables.writeManifest(
                          table,
                          PartRecord.manifestKey(folder, nonce),
                          open.plan().snapshotId(),
                          moved(filled, keys, table.spec()),
                          byName);
              return manifest.thenCombine(
                  list,
                  (written, _) ->
                      new PartRecord(
                          Versioned.FORMAT,
                          nonce,
                          report.attempt(),
                          report.digest(),
                          PartRecord.digestOfEtags(etags),
                          Report.digest(copies),
                          names.size(),
                          rows,
                          filled.stream().mapToLong(Checked::outline).sum(),
                          report.checksPages()
                              ? filled.stream().mapToLong(Checked::content).sum()
                              : null,
                          written));
            });
  }

  private List<DataFile> moved(List<Checked> files, List<String> keys, PartitionSpec spec) {
    return IntStream.range(0, files.size())
        .mapToObj(
            i ->
                DataFiles.builder(spec)
                    .copy(files.get(i).file())
                    .withPath(storage.uri(keys.get(i)))
                    .build())
        .toList();
  }
}
