package dev.firth.imports;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Into;
import dev.firth.tables.ImportTables.Target;
import dev.firth.tables.ImportTables.Terms;
import dev.firth.tables.commit.ImportRules;
import dev.firth.tables.rules.StreamRules;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/** Takes an open import whose parts are all there through its checks, and into its table's head. */
final class ImportCommits {
  /** Each time that a commit is overtaken, another one has been made. */
  private static final int ATTEMPTS = 8;

  /**
   * What the caller of a commit says, beyond the plan.
   *
   * @param append takes the place of the plan's, unless it is null
   */
  record Options(@Nullable Boolean append, boolean discardStreamedRows) {}

  private record Key(String nonce, Options options) {}

  private final ImportTables tables;
  private final Renewals renewals;
  private final LoadedFiles loaded;
  private final Amendments amendments;

  /** A caller that gives up waiting and commits again joins its first call. */
  private final Map<Key, CompletableFuture<Target>> inFlight = new HashMap<>();

  /** Commits of inputs in several pages take turns, as each may hold 200 MB of hashes. */
  private final Gate large = new Gate(1);

  ImportCommits(ImportTables tables, Renewals renewals, LoadedFiles loaded, Amendments amendments) {
    this.amendments = amendments;
    this.tables = tables;
    this.renewals = renewals;
    this.loaded = loaded;
  }

  /** Answers with a head in which the import is no longer open. */
  CompletableFuture<Target> commit(Standing open, Progress progress, Options options) {
    Key key = new Key(open.plan().nonce(), options);
    CompletableFuture<Target> running = inFlight.get(key);
    if (running != null) {
      return running;
    }
    List<ImportTables.Part> parts = progress.manifests();
    PlanRequest request = open.plan().request();
    if (parts.isEmpty()
        && request.replace() == PlanRequest.Replace.TABLE
        && request.expectedRows() == null) {
      throw ImportRules.conflict(
          open.plan().id(),
          "it has no rows, and would leave the table empty. If that is meant, plan it with expected_rows 0 (firth import --expect-rows 0)");
    }
    requirePlannedPartitions(open, parts);
    CompletableFuture<Target> started =
        amendments
            .read(open.plan())
            .thenCompose(
                amendment -> {
                  amendment.requireMetBy(progress);
                  Supplier<CompletableFuture<Target>> work =
                      () ->
                          Futures.both(
                              renewals.youngParts(open, progress),
                              loaded.of(open.plan(), amendment),
                              (young, files) -> attempt(open, young, files, options, ATTEMPTS));
                  PinnedInputs inputs = amendment.inputsOf(open.plan());
                  return inputs == null || inputs.pages() == null ? work.get() : large.run(1, work);
                });
    inFlight.put(key, started);
    return started.whenComplete((_, _) -> inFlight.remove(key));
  }

  /** Workers use the current spec, whose partitions may hold rows that the plan meant to keep. */
  private static void requirePlannedPartitions(Standing open, List<ImportTables.Part> parts) {
    List<String> planned = open.plan().partitioning();
    for (ImportTables.Part part : parts) {
      PartitionSpec spec = requireNonNull(open.table()).specs().get(part.manifest().specId());
      if (planned != null && (spec == null || !ImportRules.meaning(spec).equals(planned))) {
        throw ImportRules.conflict(
            open.plan().id(),
            "the table's partition spec has changed since the plan. Abort the import");
      }
    }
  }

  private CompletableFuture<Target> attempt(
      Standing open, List<ImportTables.Part> parts, PlannedFiles files, Options options, int left) {
    Plan plan = open.plan();
    PlanRequest request = plan.request();
    TableName name = request.tableName();
    Boolean append = options.append() == null ? request.append() : options.append();
    boolean once = !requireNonNullElse(append, false) && request.replace() == null;
    Into into = once ? into(open, append == null) : Into.ANY_TABLE;
    ImportTables.Replace replace =
        request.replace() == null || plan.newTable() != null
            ? null
            : new ImportTables.Replace(
                request.replace() == PlanRequest.Replace.PARTITIONS, options.discardStreamedRows());
    return loaded
        .prepare(open, files, once)
        .thenCompose(
            swap ->
                tables
                    .commit(name, plan.id(), parts, new Terms(into, swap.orElse(null), replace))
                    .whenComplete(
                        (_, error) -> {
                          if (error == null && swap.isPresent()) {
                            Futures.logFailure(
                                loaded.collect(name), "Collecting the old loaded files of " + name);
                          }
                        })
                    .exceptionallyCompose(
                        error ->
                            wasOvertaken(name, swap, error)
                                .thenCompose(
                                    overtaken -> {
                                      if (!overtaken) {
                                        return failedFuture(error);
                                      } else if (left == 1) {
                                        throw ImportRules.overtakenTooOften(plan.id());
                                      }
                                      return attempt(open, parts, files, options, left - 1);
                                    })));
  }

  /** Whether a commit failed after the record that its files were checked against had changed. */
  private CompletableFuture<Boolean> wasOvertaken(
      TableName name, Optional<ImportTables.RecordSwap> swap, Throwable error) {
    return swap.isPresent() && ImportRules.isConflict(error)
        ? tables.read(name).thenApply(head -> !head.imported().hasRecordOf(swap.get().from()))
        : CompletableFuture.completedFuture(false);
  }

  /**
   * For a plan that neither appends nor replaces: it is silent, or says that it does not append.
   */
  private static Into into(Standing open, boolean silent) {
    Plan plan = open.plan();
    if (silent) {
      if (!plan.strictAppend() || plan.request().newFiles()) {
        return Into.ANY_TABLE;
      }
      // Without either, nothing tells a rerun from a new load.
      return plan.safeDefaults() && plan.inputs() == null && plan.request().fingerprint() == null
          ? Into.UNLOADED_TABLE
          : Into.CREATED_TABLE;
    }
    boolean streams = StreamRules.buckets(requireNonNull(open.table()).properties()) > 0;
    return plan.strictAppend() || !streams ? Into.UNLOADED_TABLE : Into.CREATED_TABLE;
  }
}
