package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.imports.loaded.FileRecord;
import dev.firth.imports.loaded.FileRecords;
import dev.firth.imports.loaded.HashedFiles;
import dev.firth.imports.loaded.SourceFile;
import dev.firth.runtime.Loop;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.ImportTables.Target;
import dev.firth.tables.head.Waves;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Builds a table's record of the files that releases up to 0.3.0 loaded, which kept none. */
final class EarlierLoads {
  private record Committed(String id, long version) {}

  private final Loop loop;
  private final Records records;
  private final InputPages pages;
  private final Map<UUID, CompletableFuture<FileRecord>> running = new HashMap<>();

  EarlierLoads(Loop loop, Records records, InputPages pages) {
    this.loop = loop;
    this.records = records;
    this.pages = pages;
  }

  /**
   * What stands for a file on a disk under any path. Those releases did not follow links, which may
   * have moved since, so only its size and time can tell that they loaded it.
   */
  static Optional<SourceFile> underAnyPath(SourceFile file) {
    return file.name().startsWith("/") && file.version().contains("/")
        ? Optional.of(new SourceFile("* " + file.version(), ""))
        : Optional.empty();
  }

  /** For a head that names no record. The first to need it makes it. */
  CompletableFuture<FileRecord> record(Target head, UUID table, FileRecords stored) {
    if (head.reserved() || (head.cleared() == 0 && committedIn(head, table).isEmpty())) {
      return completedFuture(FileRecord.EMPTY);
    } else if (running.get(table) instanceof CompletableFuture<FileRecord> shared) {
      return shared;
    }
    CompletableFuture<FileRecord> started =
        stored
            .findEarlier()
            .thenCompose(
                found ->
                    found.isPresent() ? completedFuture(found.get()) : build(head, table, stored));
    running.put(table, started);
    return started.whenComplete((_, _) -> running.remove(table));
  }

  /** An import whose mark has left the head had its outcome stored before. */
  private CompletableFuture<FileRecord> build(Target head, UUID table, FileRecords stored) {
    return records
        .settledIds()
        .thenCompose(ids -> Waves.flatMap(ids, Waves.RECORDS, id -> settled(id, head, table)))
        .thenCompose(
            settled -> {
              CompletableFuture<FileRecord> record = completedFuture(FileRecord.EMPTY);
              for (Committed one :
                  Stream.concat(settled.stream(), committedIn(head, table).stream())
                      .distinct()
                      .sorted(Comparator.comparingLong(Committed::version))
                      .toList()) {
                record =
                    record.thenCompose(
                        soFar -> filesOf(one.id()).thenCompose(files -> stored.add(soFar, files)));
              }
              return record;
            })
        .thenCompose(whole -> stored.putEarlier(whole).thenApply(_ -> whole));
  }

  /** A damaged outcome matters only if its plan is for this table's name. */
  private CompletableFuture<List<Committed>> settled(String id, Target head, UUID table) {
    return records
        .outcome(id)
        .thenApply(
            found ->
                found.stream().flatMap(outcome -> committed(id, outcome.mark(), table)).toList())
        .exceptionallyCompose(
            error ->
                records
                    .plan(id)
                    .thenCompose(
                        plan ->
                            plan.request().tableName().equals(head.name())
                                ? failedFuture(error)
                                : completedFuture(List.of())));
  }

  private static List<Committed> committedIn(Target head, UUID table) {
    return head.marks().entrySet().stream()
        .flatMap(mark -> committed(mark.getKey(), mark.getValue(), table))
        .toList();
  }

  private static Stream<Committed> committed(String id, Mark mark, UUID table) {
    return mark.state() == State.COMMITTED && mark.table().equals(table)
        ? Stream.of(new Committed(id, mark.version()))
        : Stream.empty();
  }

  private CompletableFuture<HashedFiles> filesOf(String id) {
    return records
        .findPlanWarily(id, true)
        .thenApply(Optional::orElseThrow)
        .thenCompose(
            plan ->
                PlannedFiles.read(loop, pages, plan.inputs(), EarlierLoads::withAnyPaths)
                    .thenApply(files -> files.all(plan.request())));
  }

  private static List<SourceFile> withAnyPaths(List<SourceFile> files) {
    return Stream.concat(
            files.stream(), files.stream().flatMap(file -> underAnyPath(file).stream()).distinct())
        .toList();
  }
}
