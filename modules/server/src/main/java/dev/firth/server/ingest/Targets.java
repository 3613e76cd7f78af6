package dev.firth.server.ingest;

import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Writes;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds tables by name for threads other than the loop, mostly without a trip to it. It follows
 * what the node knows, and whoever converts or checks rows asks it for each write.
 */
public final class Targets {
  private static final long TRUSTED_MS = 1_000;
  private static final long FORGOTTEN_MS = 60_000;

  private record Known(Target target, long atMs) {}

  private final Loop loop;
  private final Writes writes;
  private final Map<TableName, Known> known = new ConcurrentHashMap<>();

  /** The loop's clock must be safe to read from any thread. */
  public Targets(Loop loop, Writes writes) {
    this.loop = loop;
    this.writes = writes;
    loop.execute(() -> writes.onChange(this::changed));
    loop.execute(() -> writes.onSchemasGivenUp(this::forget));
    loop.execute(this::forgetUnused);
  }

  /** The table as the node knew it a moment ago. Usually the future is already complete. */
  public CompletableFuture<Target> recent(TableName name) {
    Known entry = known.get(name);
    if (entry != null && loop.nowMs() - entry.atMs() < TRUSTED_MS) {
      return CompletableFuture.completedFuture(entry.target());
    }
    return Futures.enter(loop, () -> writes.table(name).thenApply(table -> remember(name, table)));
  }

  /**
   * The table from a head read after this call. However many ask, a table has one read in flight at
   * a time, so a flood of bad writes costs the store little.
   */
  public CompletableFuture<Target> fresh(TableName name) {
    return Futures.enter(loop, () -> writes.reload(name).thenApply(table -> remember(name, table)));
  }

  /**
   * As {@link #fresh}, for a question. It is answered even while the table takes no writes here.
   */
  public CompletableFuture<Target> lookUp(TableName name) {
    return Futures.enter(loop, () -> writes.lookUp(name).thenApply(table -> remember(name, table)));
  }

  /** Counts a table as in use for a stream that holds its target, until the result is run once. */
  public Runnable keep(TableRef table) {
    CompletableFuture<Runnable> release = Futures.callOn(loop, () -> writes.keepSchemas(table));
    return () -> {
      var _ = release.thenAcceptAsync(Runnable::run, loop);
    };
  }

  /** The latest that this node knows of this very table, if that is at hand. */
  public @Nullable Target latest(TableRef table) {
    return known.get(table.name()) instanceof Known entry
            && entry.target().table().ref().equals(table)
        ? entry.target()
        : null;
  }

  /**
   * This very table, from its head if what the node knows will not do. Fails with {@link
   * ErrorCode#STALE_TABLE} if it no longer has its name.
   */
  public CompletableFuture<Target> find(TableRef table, Predicate<Target> willDo) {
    return recent(table.name())
        .thenCompose(
            recent ->
                recent.table().ref().equals(table) && willDo.test(recent)
                    ? CompletableFuture.completedFuture(recent)
                    : fresh(table.name()))
        .handle(
            (target, error) -> {
              if (error != null && !meansGone(Futures.cause(error))) {
                throw new CompletionException(Futures.cause(error));
              } else if (error != null || !target.table().ref().equals(table)) {
                throw KnownTables.gone(table);
              }
              return target;
            });
  }

  /** The name is free, or belongs to a table that takes no streams. */
  private static boolean meansGone(Throwable error) {
    return error instanceof FirthException refusal
        && (refusal.code() == ErrorCode.NOT_FOUND || refusal.code() == ErrorCode.INVALID);
  }

  private void changed(StreamTable table) {
    if (latest(table.ref()) != null) {
      remember(table.ref().name(), table);
    }
  }

  /** Heads arrive in any order. */
  private Target remember(TableName name, StreamTable table) {
    StreamLayout layout = table.layout();
    Target target =
        latest(table.ref()) instanceof Target old
                && old.revision() >= layout.revision()
                && old.table().layout().buckets() >= layout.buckets()
                && (old.table().hasImportNotesOf(table) || !old.table().hasLayoutOf(table))
            ? old
            : new Target(table, RowSchema.of(layout, layout.schemaId()));
    if (writes.holdsSchemas(table.ref())) {
      known.put(name, new Known(target, loop.nowMs()));
    }
    return target;
  }

  private void forget(TableRef table) {
    if (latest(table) != null) {
      known.remove(table.name());
    }
  }

  private void forgetUnused() {
    known.values().removeIf(entry -> loop.nowMs() - entry.atMs() > FORGOTTEN_MS);
    loop.schedule(FORGOTTEN_MS, this::forgetUnused);
  }
}
