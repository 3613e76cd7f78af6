package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Gives up an import whose plan is damaged. Only the heads then tell which table it is open on. */
final class PlanlessImports {
  private final Storage storage;
  private final Records records;
  private final ImportTables tables;

  PlanlessImports(Storage storage, Records records, ImportTables tables) {
    this.storage = storage;
    this.records = records;
    this.tables = tables;
  }

  /** Whether the plan is corrupt, or missing though the import was begun. */
  CompletableFuture<Boolean> includes(String id) {
    return records
        .findPlan(id)
        .thenCompose(
            plan ->
                plan.isPresent()
                    ? completedFuture(false)
                    : records
                        .isPending(id)
                        // The plan is stored first, but may have come since it was sought.
                        .thenCompose(
                            begun ->
                                begun
                                    ? records.findPlan(id).thenApply(Optional::isEmpty)
                                    : completedFuture(false)))
        .exceptionallyCompose(Futures.catching(DamagedException.class, _ -> completedFuture(true)));
  }

  /** The mark stays in the head, which keeps the ID from being used again. */
  CompletableFuture<ObjectNode> abort(String id, Access access) {
    return storage
        .list(Keys.HEADS)
        .thenApply(
            heads ->
                heads.stream()
                    .map(head -> Keys.tableOf(head.key()))
                    .filter(name -> access.allows(Access.Scope.IMPORT, name))
                    .toList())
        .thenCompose(names -> Batched.flatMap(names, Batched.RECORDS, name -> ifMarked(name, id)))
        .thenCompose(
            names ->
                tables.abort(
                    names.stream().findFirst().orElseThrow(() -> Records.noImport(id)), id))
        .thenCompose(
            head -> {
              if (!(head.marks().get(id) instanceof Mark mark) || mark.state() != State.ABORTED) {
                throw new FirthException(ErrorCode.CONFLICT, "Import " + id + " is no longer open");
              }
              return records.clearPending(id).thenApply(_ -> Status.withoutPlan(id, head.name()));
            });
  }

  private CompletableFuture<List<TableName>> ifMarked(TableName name, String id) {
    return tables
        .marks(name)
        .thenApply(
            marks -> marks.filter(all -> all.containsKey(id)).map(_ -> name).stream().toList());
  }
}
