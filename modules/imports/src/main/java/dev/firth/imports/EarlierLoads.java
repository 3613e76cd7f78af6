package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.imports.loaded.FileRecord;
import dev.firth.imports.loaded.FileRecords;
import dev.firth.imports.loaded.HashedFiles;
import dev.firth.imports.loaded.SourceFile;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.ImportTables.Imported;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.ImportTables.Target;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a table's record of loaded files from its imports' outcomes and plans. That is needed
 * after a rollback, and for releases up to 0.3.0, which kept no record.
 */
final class EarlierLoads {
  private static final int LARGE_INPUT_BYTES = 256 << 10;

  private record Committed(String id, long version) {}

  private record Load(Plan plan, @Nullable PinnedInputs inputs, boolean followedLinks) {
    /** Whether its files are so many that no other such import's may be held beside them. */
    boolean isLarge() {
      return inputs != null && inputs.commas().getLast() > LARGE_INPUT_BYTES;
    }
  }

  private record Wanted(UUID table, Imported imported) {}

  private final Loop loop;
  private final Records records;
  private final InputPages pages;
  private final Amendments amendments;
  private final Map<Wanted, CompletableFuture<FileRecord>> running = new HashMap<>();

  EarlierLoads(Loop loop, Records records, InputPages pages, Amendments amendments) {
    this.amendments = amendments;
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

  /** The first to need it makes it. */
  CompletableFuture<FileRecord> record(Target head, UUID table, FileRecords stored) {
    Wanted wanted = new Wanted(table, head.imported());
    if (head.reserved() || (head.cleared() == 0 && committedIn(head, table).isEmpty())) {
      return completedFuture(FileRecord.EMPTY);
    } else if (running.get(wanted) instanceof CompletableFuture<FileRecord> shared) {
      return shared;
    }
    CompletableFuture<FileRecord> started =
        stored
            .findRebuilt(head.imported())
            .thenCompose(
                found ->
                    found.isPresent() ? completedFuture(found.get()) : build(head, table, stored));
    running.put(wanted, started);
    return started.whenComplete((_, _) -> running.remove(wanted));
  }

  /** An import whose mark has left the head had its outcome stored before. */
  private CompletableFuture<FileRecord> build(Target head, UUID table, FileRecords stored) {
    return records
        .settledIds()
        .thenApply(ids -> ids.stream().filter(id -> !head.marks().containsKey(id)).toList())
        .thenCompose(ids -> Batched.flatMap(ids, Batched.RECORDS, id -> settled(id, head, table)))
        .thenApply(
            settled ->
                Stream.concat(settled.stream(), committedIn(head, table).stream())
                    .sorted(Comparator.comparingLong(Committed::version))
                    .toList())
        .thenCompose(all -> replay(all, head, stored))
        .thenCompose(whole -> stored.putRebuilt(head.imported(), whole).thenApply(_ -> whole));
  }

  private CompletableFuture<FileRecord> replay(
      List<Committed> all, Target head, FileRecords stored) {
    Imported imported = head.imported();
    long uncounted = all.size() - imported.count();
    if (uncounted < 0 && imported.rolledBack()) {
      throw new FirthException(
          ErrorCode.INTERNAL,
          "Table %s was rolled back, and %s lacks %d of its imports, so its loaded files are not known. Restore those objects, or import with --replace"
              .formatted(head.name(), Records.OUTCOMES, -uncounted));
    }
    List<Committed> counted =
        all.stream()
            .filter(one -> imported.undone().stream().noneMatch(it -> it.contains(one.version())))
            .toList();
    Set<Committed> ofOldReleases = Set.copyOf(all.subList(0, (int) Math.max(0, uncounted)));
    FileRecord empty = FileRecords.emptyAt(imported);
    CompletableFuture<FileRecord> record = completedFuture(empty);
    for (List<Committed> wave :
        counted.stream().gather(Gatherers.windowFixed(Batched.RECORDS)).toList()) {
      record =
          record.thenCompose(
              soFar ->
                  Futures.map(wave, one -> load(one.id(), !ofOldReleases.contains(one)))
                      .thenCompose(loads -> add(loads, soFar, empty, stored)));
    }
    return record;
  }

  private CompletableFuture<Load> load(String id, boolean followedLinks) {
    return records
        .findPlanWarily(id, true)
        .thenApply(Optional::orElseThrow)
        .thenCompose(
            plan ->
                amendments
                    .read(plan)
                    .thenApply(
                        amendment -> new Load(plan, amendment.inputsOf(plan), followedLinks)));
  }

  /** Stores one run for each stretch of ordinary imports, as a run takes three trips. */
  private CompletableFuture<FileRecord> add(
      List<Load> loads, FileRecord soFar, FileRecord empty, FileRecords stored) {
    if (loads.isEmpty()) {
      return completedFuture(soFar);
    }
    Load first = loads.getFirst();
    List<Load> stretch =
        Stream.concat(
                Stream.of(first),
                loads.stream().skip(1).takeWhile(next -> !forgets(next.plan()) && !next.isLarge()))
            .toList();
    return Batched.map(stretch, Batched.FILES, this::filesOf)
        .thenApply(files -> files.stream().reduce(HashedFiles.NONE, HashedFiles::followedBy))
        .thenCompose(files -> stored.add(forgets(first.plan()) ? empty : soFar, files))
        .thenCompose(next -> add(loads.subList(stretch.size(), loads.size()), next, empty, stored));
  }

  /** Nothing tells whether a release up to 0.4.0 rolled its replacement back. */
  private static boolean forgets(Plan plan) {
    return plan.safeDefaults() && plan.request().replace() == PlanRequest.Replace.TABLE;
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

  private CompletableFuture<HashedFiles> filesOf(Load load) {
    return PlannedFiles.read(
            loop, pages, load.inputs(), files -> load.followedLinks() ? files : withAnyPaths(files))
        .thenApply(files -> files.recorded(load.plan().request()));
  }

  private static List<SourceFile> withAnyPaths(List<SourceFile> files) {
    return Stream.concat(
            files.stream(), files.stream().flatMap(file -> underAnyPath(file).stream()).distinct())
        .toList();
  }
}
