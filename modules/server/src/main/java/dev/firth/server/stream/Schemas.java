package dev.firth.server.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.server.ingest.Targets;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The schemas that shares have lately named. A table's UUID and a schema's ID mean the same for
 * ever, so an entry is never stale; that its table has been dropped is found out further on.
 */
final class Schemas {
  private static final long UNUSED_MS = 300_000;

  private static final class Entry {
    final TableRef table;
    final Map<Integer, RowSchema> schemas = new HashMap<>(2);
    long unusedMs;

    Entry(TableRef table) {
      this.table = table;
    }
  }

  private final Targets targets;
  private final Executor thread;
  private final Map<UUID, Entry> entries = new HashMap<>();

  Schemas(Targets targets, Executor thread) {
    this.thread = thread;
    this.targets = targets;
  }

  @Nullable TableRef table(UUID uuid) {
    Entry entry = entries.get(uuid);
    return entry == null ? null : entry.table;
  }

  /** The share's schema, if it is known. */
  @Nullable RowSchema of(Share share) {
    Entry entry = entries.get(share.table().uuid());
    if (entry == null) {
      return null;
    }
    entry.unusedMs = 0;
    return entry.schemas.get(share.schemaId());
  }

  /** Finds the share's schema, and checks that its table has the name that the share gives. */
  CompletableFuture<RowSchema> load(Share share) {
    TableRef table = share.table();
    return targets
        .recent(table.name())
        .thenCompose(
            recent ->
                has(recent.table(), share) ? completedFuture(recent) : targets.fresh(table.name()))
        .handleAsync(
            (target, error) -> {
              if (error != null && !meansGone(Futures.cause(error))) {
                throw new CompletionException(Futures.cause(error));
              } else if (error != null || !target.table().ref().equals(table)) {
                throw new FirthException(
                    ErrorCode.STALE_TABLE, "The table " + table + " has been dropped");
              }
              return remember(target.table(), share.schemaId());
            },
            thread);
  }

  void age(long elapsedMs) {
    entries.values().removeIf(entry -> (entry.unusedMs += elapsedMs) > UNUSED_MS);
  }

  private RowSchema remember(StreamTable table, int schemaId) {
    return entries
        .computeIfAbsent(table.ref().uuid(), _ -> new Entry(table.ref()))
        .schemas
        .computeIfAbsent(schemaId, _ -> RowSchema.of(table.layout(), schemaId));
  }

  private static boolean has(StreamTable table, Share share) {
    return table.ref().equals(share.table())
        && table.layout().schemas().containsKey(share.schemaId());
  }

  /** The name is free, or belongs to a table that takes no streams. */
  private static boolean meansGone(Throwable error) {
    return error instanceof FirthException refusal
        && (refusal.code() == ErrorCode.NOT_FOUND || refusal.code() == ErrorCode.INVALID);
  }
}
