package dev.firth.imports;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.imports.loaded.SourceFile;
import dev.firth.rows.EngineColumns;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.ImportTables.Target;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.rules.NewTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The life of an import. Each move is one conditional put, and any node may make it, or repeat it.
 *
 * <pre>
 * planned   the plan is stored
 * open      the table's head has an open mark
 * closed    the mark says committed, in the swap that added the parts, or aborted
 * settled   the mark is copied to the outcome, and then cleared from the head
 * </pre>
 *
 * <p>A head without a mark means "planned" or "settled". Only the outcome tells which, and only
 * when it is read after that head. An open names the head that it saw, and is void if any mark has
 * been cleared since, so a slow one cannot reopen a settled import and add its parts twice.
 */
final class Lifecycle {
  private static final int OPEN_TRIES = 50;

  private final Loop loop;
  private final Records records;
  private final InputPages pages;
  private final ImportTables tables;
  private final LoadedFiles loaded;
  private final ImportCommits commits;

  Lifecycle(
      Loop loop,
      Storage storage,
      Records records,
      InputPages pages,
      ImportTables tables,
      Renewals renewals) {
    this.loaded = new LoadedFiles(loop, storage, records, pages, tables);
    this.commits = new ImportCommits(tables, renewals, loaded, new Amendments(storage, pages));
    this.loop = loop;
    this.records = records;
    this.pages = pages;
    this.tables = tables;
  }

  /**
   * Stores the plan and opens it, or does what is left of that.
   *
   * @param ownsNamespace whether the caller may have a new table's namespace made
   */
  CompletableFuture<Standing> open(
      String id, PlanRequest request, @Nullable GivenInputs inputs, boolean ownsNamespace) {
    InputScan scan = new InputScan(request);
    return inputs == null
        ? open(id, request, null, scan, null, ownsNamespace)
        : pages
            .pin(inputs, scan)
            .thenCompose(pinned -> open(id, request, inputs, scan, pinned, ownsNamespace));
  }

  private CompletableFuture<Standing> open(
      String id,
      PlanRequest request,
      @Nullable GivenInputs inputs,
      InputScan scan,
      @Nullable PinnedInputs pinned,
      boolean ownsNamespace) {
    Plan wanted =
        new Plan(
            Versioned.FORMAT, id, loop.nonce(), loop.wallMs(), request, pinned, true, true, null);
    // The head is read first: a table that this very import has made then comes with its plan.
    return tables
        .read(request.tableName())
        .thenCompose(
            head ->
                records
                    .findPlanWarily(id, head.marks().containsKey(id))
                    .thenCompose(
                        found ->
                            found.isPresent()
                                ? completedFuture(found.get())
                                : store(wanted, inputs, scan, head, ownsNamespace))
                    .thenCompose(plan -> open(sameAs(wanted, plan), head, OPEN_TRIES)))
        .thenApply(Standing::requireTableIfCommitted);
  }

  /** Where the import stands; nothing if its plan was stored but never opened. */
  CompletableFuture<Optional<Standing>> find(Plan plan) {
    return tables.read(plan.request().tableName()).thenCompose(head -> judge(plan, head));
  }

  /** As {@link #find}, for a list. It also gives nothing if the table's head cannot be read. */
  CompletableFuture<Optional<Mark>> findMark(Plan plan) {
    return tables
        .marks(plan.request().tableName())
        .thenCompose(
            found ->
                found
                    .map(marks -> markOf(plan, marks))
                    .orElseGet(() -> completedFuture(Optional.empty())));
  }

  CompletableFuture<Standing> standing(Plan plan) {
    return tables
        .read(plan.request().tableName())
        .thenCompose(head -> judgeWarily(plan, head))
        .thenApply(found -> opened(plan, found));
  }

  /** What a planner needs to know of a table: which of its files that has had, among others. */
  CompletableFuture<ObjectNode> loadedFiles(TableName name, List<SourceFile> files) {
    return tables
        .read(name)
        .thenCompose(
            head ->
                loaded
                    .find(head, files)
                    .thenApply(
                        had ->
                            Json.MAPPER
                                .createObjectNode()
                                .putPOJO("loaded", had.keySet())
                                .putPOJO("changed", had.keySet().stream().filter(had::get).toList())
                                .put("imports", head.imported().count())
                                .putPOJO("open", openOn(head))));
  }

  CompletableFuture<Void> noteSent(TableName name, List<String> aliases) {
    return tables.read(name).thenCompose(head -> loaded.sentTo(head).add(aliases));
  }

  /** Those of the aliases that a write or an import has left with the table. */
  CompletableFuture<List<String>> hadAliases(TableName name, List<String> aliases) {
    return tables.read(name).thenCompose(head -> loaded.hadAliases(head, aliases));
  }

  CompletableFuture<Boolean> claim(TableName name, Claims.Claim claim) {
    return loaded.claims().claim(name, claim);
  }

  /** Commits if the import is open. The caller has read the progress after the request came. */
  CompletableFuture<Standing> commit(
      Standing now, Progress progress, ImportCommits.Options options) {
    if (!now.is(State.OPEN)) {
      return completedFuture(now);
    }
    Plan plan = now.plan();
    return close(plan, commits.commit(now, progress, options))
        // If another call has closed the import meanwhile, its objects may rightly be gone.
        .exceptionallyCompose(
            error ->
                standing(plan)
                    .thenCompose(
                        later ->
                            later.is(State.OPEN) ? failedFuture(error) : completedFuture(later)));
  }

  CompletableFuture<Standing> abort(Standing now) {
    Plan plan = now.plan();
    return now.is(State.OPEN)
        ? close(plan, tables.abort(plan.request().tableName(), plan.id()))
        : completedFuture(now);
  }

  /** Moves a closed import's mark from the head to the outcome. */
  CompletableFuture<Outcome> settle(Standing closed) {
    if (closed.is(State.OPEN)) {
      throw new IllegalStateException("Import " + closed.plan().id() + " is open");
    }
    Plan plan = closed.plan();
    return records
        .createOutcome(
            plan, new Outcome(Versioned.FORMAT, loop.nonce(), loop.wallMs(), closed.mark()))
        .thenCompose(
            outcome -> tables.clear(plan.request().tableName(), plan.id()).thenApply(_ -> outcome));
  }

  /** Refuses what could not be opened before it takes the ID, so that the planner can mend it. */
  private CompletableFuture<Plan> store(
      Plan plan, @Nullable GivenInputs inputs, InputScan scan, Target head, boolean ownsNamespace) {
    scan.requireOnlyFilesOrNone();
    NewTable create = plan.newTable();
    if (create != null && head.table() != null) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          head.reserved()
              ? "Another import is creating table %s: %s".formatted(head.name(), openOn(head))
              : "Table %s exists. Leave out the schema to import into it".formatted(head.name()));
    }
    if (create == null && (head.table() == null || head.reserved())) {
      throw new FirthException(
          ErrorCode.NOT_FOUND,
          "There is no table %s. Give a schema to create it".formatted(head.name()));
    }
    if (create != null) {
      requireReadable(create);
    }
    PartitionSpec spec = create == null ? requireNonNull(head.table()).spec() : create.spec();
    boolean byPartition = plan.request().replace() == PlanRequest.Replace.PARTITIONS;
    if (byPartition && spec.isUnpartitioned()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "Table %s has no partitions. Replace the whole table (firth import --replace)"
              .formatted(head.name()));
    }
    return (create == null ? Futures.done() : tables.checkNew(head.name(), create))
        .thenCompose(
            _ -> create == null || ownsNamespace ? Futures.done() : requireNamespace(head.name()))
        .thenCompose(_ -> inputs == null ? Futures.done() : pages.store(inputs))
        .thenCompose(
            _ ->
                records.createPlan(
                    byPartition && create == null ? plan.replacingPartitionsOf(spec) : plan));
  }

  private static void requireReadable(NewTable table) {
    for (Types.NestedField column : table.schema().columns()) {
      if (EngineColumns.has(column.name())) {
        throw new FirthException(
            ErrorCode.INVALID,
            "Engines reserve the name of column '%s', and could not read the table. Leave it out (firth import --skip-column). Or create the table first, and rename the column after the import"
                .formatted(column.name()));
      }
    }
  }

  private CompletableFuture<Void> requireNamespace(TableName name) {
    return tables
        .hasNamespace(name)
        .thenAccept(
            exists -> {
              if (!exists) {
                throw new FirthException(
                    ErrorCode.FORBIDDEN,
                    "There is no namespace %1$s. Making it needs the scope 'import' on %1$s.*"
                        .formatted(name.namespace()));
              }
            });
  }

  private static List<String> openOn(Target head) {
    return head.marks().entrySet().stream()
        .filter(mark -> mark.getValue().state() == State.OPEN)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Optional<String> inputsOf(Plan plan) {
    return Optional.ofNullable(plan.inputs()).map(PinnedInputs::digest);
  }

  private static Plan sameAs(Plan wanted, Plan stored) {
    boolean sameRequest = stored.request().equals(wanted.request());
    if (!sameRequest || !inputsOf(stored).equals(inputsOf(wanted))) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Import %s was planned with %s. Repeat that plan, or use another ID"
              .formatted(stored.id(), sameRequest ? "other inputs" : "other settings"));
    }
    return stored;
  }

  private CompletableFuture<Standing> open(Plan plan, Target head, int triesLeft) {
    return judgeWarily(plan, head)
        .thenCompose(
            found -> {
              if (found.isPresent()) {
                return completedFuture(found.get());
              }
              if (triesLeft == 0) {
                throw new FirthException(
                    ErrorCode.UNAVAILABLE, "Too many imports are closing on " + head.name());
              }
              return records
                  .markPending(plan)
                  .thenCompose(_ -> tables.open(head, plan.id(), plan.newTable()))
                  .thenCompose(next -> open(plan, next, triesLeft - 1));
            });
  }

  private CompletableFuture<Standing> close(Plan plan, CompletableFuture<Target> change) {
    return change
        .thenCompose(head -> judge(plan, head))
        .thenApply(
            found -> {
              Standing closed = opened(plan, found);
              Futures.logFailure(settle(closed), "Settling import " + plan.id());
              return closed;
            });
  }

  private CompletableFuture<Optional<Standing>> judge(Plan plan, Target head) {
    return markOf(plan, head.marks()).thenApply(found -> found.map(it -> standing(plan, it, head)));
  }

  private CompletableFuture<Optional<Mark>> markOf(Plan plan, Map<String, Mark> marks) {
    Mark mark = marks.get(plan.id());
    return mark != null
        ? completedFuture(Optional.of(mark))
        : records.outcome(plan.id()).thenApply(outcome -> outcome.map(Outcome::mark));
  }

  /**
   * Does not take a lost outcome for an import that was never opened, which could commit again.
   * Only an open import takes parts, so a head that is read after a part's record has been seen has
   * the mark, or else the outcome was stored.
   */
  private CompletableFuture<Optional<Standing>> judgeWarily(Plan plan, Target head) {
    return judge(plan, head)
        .thenCompose(
            found ->
                found.isPresent()
                    ? completedFuture(found)
                    : records
                        .hasParts(plan)
                        .thenCompose(begun -> begun ? findBegun(plan) : completedFuture(found)));
  }

  private CompletableFuture<Optional<Standing>> findBegun(Plan plan) {
    return find(plan)
        .thenApply(found -> Optional.of(found.orElseThrow(() -> Records.missingOutcome(plan))));
  }

  private static Standing standing(Plan plan, Mark mark, Target head) {
    Definition table = head.table();
    boolean same = table != null && table.ref().uuid().equals(mark.table());
    return new Standing(plan, mark, same ? table : null);
  }

  private static Standing opened(Plan plan, Optional<Standing> found) {
    return found.orElseThrow(
        () ->
            new FirthException(
                ErrorCode.NOT_FOUND,
                "Import " + plan.id() + " was never opened. Send its plan again"));
  }
}
