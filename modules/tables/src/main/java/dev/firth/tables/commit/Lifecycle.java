package dev.firth.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.tables.Head;
import dev.firth.tables.LatestRows;
import dev.firth.tables.Owners;
import dev.firth.tables.head.StoredHead;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.rules.NewTable;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.tables.rules.TableRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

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
    return afterDrop(name)
        .thenApply(StoredHead::head)
        .thenApply(
            head -> {
              Head.Table table = head.table();
              if (table != null) {
                throw Refusals.taken(name, table.reserved());
              }
              if (head.view() != null) {
                throw Refusals.takenByView(name);
              }
              return head;
            });
  }

  /** Reads a name's head, once nothing is left to do of an earlier table's drop. */
  public CompletableFuture<StoredHead> afterDrop(TableName name) {
    if (!Keys.isTable(name)) {
      return failedFuture(Refusals.badName(name.name()));
    }
    return context
        .heads()
        .read(name)
        .thenCompose(
            stored ->
                finishDrop(name, stored.head())
                    .thenCompose(
                        head ->
                            head.counter() == stored.head().counter()
                                ? completedFuture(stored)
                                : afterDrop(name)));
  }

  /** An empty table for a vacancy, with the UUID that it would have. Nothing is stored. */
  public CompletableFuture<TableMetadata> stage(
      TableName name, Head vacancy, NewTable table, SortOrder order) {
    UUID uuid = TableRules.uuid(name, vacancy.generation(), context.loop().random().nextLong());
    return context.loop().compute(() -> TableRules.empty(context.root(), uuid, table, order));
  }

  /** Fails as creating the table would, if its name were free. Nothing is read or stored. */
  public CompletableFuture<Void> check(TableName name, NewTable table) {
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
        .thenAccept(admitted -> LatestRows.under(Definition.of(name, admitted), null, 0));
  }

  /** The change that puts a staged table into a vacancy. */
  public CompletableFuture<Change.Create> creation(
      TableName name, Head vacancy, TableMetadata staged) {
    long nowMs = context.loop().wallMs();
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
              byte[] json = OutsideCommit.notAfter(nowMs, table).toJson();
              return new Change.Create(new String(json, UTF_8), vacancy.generation(), null);
            });
  }

  /**
   * Whether a request's client may have left it, and settled the matter through another node: it
   * has hung up, or the request may have lain here through a pause.
   */
  public boolean mayBeGivenUp(BooleanSupplier abandoned, long receivedMs) {
    long waitedMs = context.loop().nowMs() - receivedMs;
    return abandoned.getAsBoolean() || context.owners().awakeMs() < waitedMs + Timeouts.SILENT_MS;
  }

  /**
   * For a request that has just been received. Its result checks, each time that it is called, that
   * this node has not been replaced since. A hypervisor stops a paused machine's clocks too, so
   * only the store can tell of that pause. A node that is still joining has no record there.
   */
  public Supplier<CompletableFuture<Void>> watchForFence() {
    Owners owners = context.owners();
    String incarnation = owners.incarnation();
    return owners.members().stream().noneMatch(member -> member.id().equals(incarnation))
        ? Futures::done
        : () ->
            owners
                .frozen(incarnation)
                .thenAccept(
                    frozen -> {
                      if (frozen) {
                        throw new FirthException(
                            ErrorCode.UNAVAILABLE,
                            "The call was held up on a node that has been replaced. Send it again");
                      }
                    });
  }

  /**
   * Drops a table. When this succeeds, no node acknowledges another write to it.
   *
   * @param only the table that is meant, or null for whichever has the name. A client that has
   *     given up may have dropped that through another node and made a new one, so a request that
   *     may be that old is refused.
   * @param purge whether to delete its files after the grace period
   * @param abandoned whether the client has hung up
   * @param requestId makes a repeat of the drop succeed, and change nothing
   */
  public CompletableFuture<Void> drop(
      TableName name,
      @Nullable UUID only,
      boolean purge,
      BooleanSupplier abandoned,
      @Nullable String requestId) {
    long startMs = context.loop().nowMs();
    Supplier<CompletableFuture<Void>> unfenced = watchForFence();
    return context
        .heads()
        .head(name)
        .thenCompose(
            head -> {
              Change.Once once = Change.Once.after(head, context.loop(), requestId);
              UUID table =
                  droppable(head, purge)
                      .map(Head.Table::uuid)
                      .filter(found -> only == null || only.equals(found))
                      .orElse(null);
              if (table == null || head.applied().has(once.id())) {
                return confirmDrop(name, head, once, only, purge);
              }
              long waitedMs = context.loop().nowMs() - startMs;
              if ((only == null && waitedMs > Timeouts.SILENT_MS)
                  || mayBeGivenUp(abandoned, startMs)) {
                throw new FirthException(
                    ErrorCode.UNAVAILABLE,
                    "The drop was held up, and %s may be another table by now. Send it again"
                        .formatted(name));
              }
              return unfenced
                  .get()
                  .thenCompose(_ -> submitDrop(name, once, table, purge))
                  .thenCompose(next -> confirmDrop(name, next, once, table, purge));
            });
  }

  /** A purge may overtake a drop that waits for its last rows, as those may never get through. */
  private static Optional<Head.Table> droppable(Head head, boolean purge) {
    return purge ? head.visible() : head.listed();
  }

  private CompletableFuture<Head> submitDrop(
      TableName name, Change.Once once, UUID table, boolean purge) {
    return commits
        .submit(name, new Change.Drop(once, table, purge))
        // Damage that the committer met comes back as an internal error.
        .exceptionallyCompose(
            Futures.catching(
                ErrorCode.INTERNAL,
                _ -> new DamagedDrop(context, new TableRef(table, name), purge, once.id()).run()));
  }

  /**
   * A table also leaves its name by a rename, so the head must show the drop itself. Either way,
   * this finishes a drop that failed halfway.
   */
  private CompletableFuture<Void> confirmDrop(
      TableName name, Head head, Change.Once once, @Nullable UUID table, boolean purge) {
    boolean dropped =
        head.applied().has(once.id()) || (table != null && showsDrop(head, table, purge));
    return finishDrop(name, head)
        .thenCompose(_ -> dropped ? Futures.done() : failedFuture(Refusals.noSuchTable(name)));
  }

  /** A drop that has left the files does not answer for a purge. */
  private static boolean showsDrop(Head head, UUID table, boolean purge) {
    boolean tombstone =
        head.dropped() instanceof Head.Dropped last && last.uuid().equals(table) && !last.renamed();
    boolean dropping = head.visible(table).filter(found -> found.progress().dropping()).isPresent();
    return head.purges().containsValue(table) || (!purge && (tombstone || dropping));
  }

  /** Does what is left of any drop that the head shows, and answers with the head after it. */
  private CompletableFuture<Head> finishDrop(TableName name, Head head) {
    return saveRows(name, head, context.loop().nowMs() + Timeouts.HANDOFF_MS)
        .thenCompose(after -> close(name, after).thenApply(_ -> after));
  }

  /**
   * Waits for the doubling that ends in the tombstone. Only damage is a reason to do without it.
   */
  private CompletableFuture<Head> saveRows(TableName name, Head head, long untilMs) {
    Head.Table table = head.table();
    if (table == null || !table.progress().dropping()) {
      return completedFuture(head);
    }
    if (context.loop().nowMs() > untilMs) {
      return failedFuture(
          new FirthException(
              ErrorCode.UNAVAILABLE,
              "The last rows of the dropped table %s are being committed. Try again shortly, or purge it"
                  .formatted(name)));
    }
    Owners owners = context.owners();
    TableRef ref = new TableRef(table.uuid(), name);
    return Futures.within(
            context.loop(), Timeouts.SILENT_MS, "Dropping", owners.finishDoubling(ref).copy())
        .thenApply(_ -> false)
        .exceptionallyCompose(
            _ -> owners.stoppedByDamage(ref, table.progress().buckets(), table.committer()))
        .thenCompose(
            damaged ->
                damaged
                    ? new DamagedDrop(context, ref, false, context.loop().nonce()).run()
                    : context.heads().head(name))
        .thenCompose(next -> saveRows(name, next, untilMs));
  }

  /** Fails unless the table's files may be deleted. */
  public CompletableFuture<Void> requirePurgeable(TableName name, Head.Table table) {
    return context.heads().definition(name, table).thenAccept(Draft::requirePurgeable);
  }

  private CompletableFuture<Void> close(TableName name, Head head) {
    Head.Dropped dropped = head.dropped();
    return dropped == null || dropped.buckets() == 0
        ? Futures.done()
        : context.owners().close(new TableRef(dropped.uuid(), name), dropped.buckets());
  }
}
