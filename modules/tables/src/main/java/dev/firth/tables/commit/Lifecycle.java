package dev.firth.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.tables.ImportTables;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import dev.firth.tables.head.Metadata;
import dev.firth.tables.rules.TableRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;

/** Creates and drops tables. */
public final class Lifecycle {
  private final Context context;
  private final Commits commits;

  public Lifecycle(Context context, Commits commits) {
    this.context = context;
    this.commits = commits;
  }

  /** Reads the head of a name that a new table may take, or fails because it may not. */
  public CompletableFuture<Head> vacancy(TableName name) {
    if (!Keys.isTable(name)) {
      return failedFuture(Refusals.badName(name.name()));
    }
    return context
        .heads()
        .read(name)
        .thenCompose(
            stored -> {
              Head.Table table = stored.head().table();
              if (table != null) {
                throw Refusals.taken(name, table.reserved());
              }
              return close(name, stored.head()).thenApply(_ -> stored.head());
            });
  }

  /** An empty table for a vacancy, with the UUID that it would have. Nothing is stored. */
  public CompletableFuture<TableMetadata> stage(
      TableName name, Head vacancy, ImportTables.NewTable table, SortOrder order) {
    UUID uuid = TableRules.uuid(name, vacancy.generation(), context.loop().random().nextLong());
    return context.loop().compute(() -> TableRules.empty(context.root(), uuid, table, order));
  }

  /** Fails as creating the table would, if its name were free. Nothing is read or stored. */
  public CompletableFuture<Void> check(TableName name, ImportTables.NewTable table) {
    if (!Keys.isTable(name)) {
      return failedFuture(Refusals.badName(name.name()));
    }
    String root = context.root();
    return context
        .loop()
        .compute(
            () ->
                TableRules.admit(
                    name,
                    root,
                    null,
                    TableRules.empty(root, new UUID(0, 0), table, SortOrder.unsorted())))
        .thenAccept(_ -> {});
  }

  /** The change that puts a staged table into a vacancy. */
  public CompletableFuture<Change.Create> creation(
      TableName name, Head vacancy, TableMetadata staged) {
    long nowMs = context.clock().wallMs();
    return context
        .loop()
        .compute(
            () -> {
              UUID uuid = TableRules.judge(() -> UUID.fromString(staged.uuid()));
              if (!uuid.equals(
                  TableRules.uuid(name, vacancy.generation(), uuid.getMostSignificantBits()))) {
                throw new FirthException(
                    ErrorCode.CONFLICT,
                    "The table was not staged as " + name + ", or the name has been used since");
              }
              Metadata table = Metadata.of(TableRules.admit(name, context.root(), null, staged));
              long lastMs = table.log().isEmpty() ? 0 : table.log().getLast().timestampMs();
              byte[] json =
                  table.withLogs(Math.max(nowMs, lastMs), table.log(), List.of()).toJson();
              return new Change.Create(new String(json, UTF_8), vacancy.generation());
            });
  }

  /**
   * Drops a table. When this succeeds, no node acknowledges another write to it.
   *
   * @param purge whether to delete its files after the grace period
   */
  public CompletableFuture<Void> drop(TableName name, boolean purge) {
    return context
        .heads()
        .read(name)
        .thenCompose(
            stored -> {
              Head.Table table = stored.head().visible().orElse(null);
              if (table == null) {
                // The retry of a drop that failed halfway finishes it.
                return close(name, stored.head())
                    .thenCompose(_ -> failedFuture(Refusals.noSuchTable(name)));
              }
              Change.Drop drop =
                  new Change.Drop(
                      Change.Once.after(stored.head(), context.loop()), table.uuid(), purge);
              return commits
                  .submit(name, drop)
                  // Damage that the committer met comes back as an internal error.
                  .exceptionallyCompose(
                      error ->
                          Futures.cause(error) instanceof FirthException e
                                  && e.code() == ErrorCode.INTERNAL
                              ? new DamagedDrop(context, name, drop).run()
                              : failedFuture(error))
                  .thenCompose(head -> close(name, head));
            });
  }

  private CompletableFuture<Void> close(TableName name, Head head) {
    Head.Dropped dropped = head.dropped();
    return dropped == null || dropped.buckets() == 0
        ? Futures.done()
        : context.owners().close(new TableRef(dropped.uuid(), name), dropped.buckets());
  }
}
