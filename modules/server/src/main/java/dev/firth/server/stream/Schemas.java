package dev.firth.server.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.server.ingest.Targets;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Ask;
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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The schemas that shares have lately named. A table's UUID and a schema's ID mean the same for
 * ever, so an entry is never stale; that its table has been dropped is found out further on.
 *
 * <p>A sender may have split its write under any N that the table has had. So rows are checked here
 * by the first N, and the bucket's owner checks the rest.
 */
final class Schemas {
  private static final long UNUSED_MS = 300_000;

  private static final class Entry {
    final TableRef table;
    final Map<Integer, RowSchema> schemas = new HashMap<>(2);
    final int firstBuckets;
    int buckets;
    long unusedMs;

    Entry(StreamTable described) {
      table = described.ref();
      firstBuckets = described.firstBuckets();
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

  /** The share's schema, if that and its bucket are known. */
  @Nullable RowSchema of(Share share) {
    Entry entry = entries.get(share.table().uuid());
    if (entry == null || share.bucket() >= entry.buckets) {
      return null;
    }
    entry.unusedMs = 0;
    return entry.schemas.get(share.schemaId());
  }

  /** The bucket that the share's rows have under the table's first N, if its own exists. */
  int firstBucket(Share share) {
    return entries.get(share.table().uuid()) instanceof Entry entry
            && share.bucket() < entry.buckets
        ? share.bucket() % entry.firstBuckets
        : share.bucket();
  }

  /** How many buckets the table has, or 0 if it is not known. */
  int buckets(TableRef table) {
    Entry entry = entries.get(table.uuid());
    return entry == null ? 0 : entry.buckets;
  }

  CompletableFuture<Integer> loadBuckets(Ask ask) {
    return load(ask.table(), found -> ask.bucket() < found.layout().buckets())
        .thenApply(found -> remember(found).buckets);
  }

  CompletableFuture<RowSchema> load(Share share) {
    int id = share.schemaId();
    return load(
            share.table(),
            found ->
                found.layout().schemas().containsKey(id)
                    && share.bucket() < found.layout().buckets())
        .thenApply(
            found ->
                remember(found)
                    .schemas
                    .computeIfAbsent(
                        id,
                        _ -> RowSchema.of(found.layout().withBuckets(found.firstBuckets()), id)));
  }

  /** Finds the table, and checks that it has the name that the sender gives. */
  private CompletableFuture<StreamTable> load(TableRef table, Predicate<StreamTable> newEnough) {
    return targets
        .recent(table.name())
        .thenCompose(
            recent ->
                recent.table().ref().equals(table) && newEnough.test(recent.table())
                    ? completedFuture(recent)
                    : targets.fresh(table.name()))
        .handleAsync(
            (target, error) -> {
              if (error != null && !meansGone(Futures.cause(error))) {
                throw new CompletionException(Futures.cause(error));
              } else if (error != null || !target.table().ref().equals(table)) {
                throw new FirthException(
                    ErrorCode.STALE_TABLE, "The table " + table + " has been dropped");
              }
              return target.table();
            },
            thread);
  }

  void age(long elapsedMs) {
    entries.values().removeIf(entry -> (entry.unusedMs += elapsedMs) > UNUSED_MS);
  }

  private Entry remember(StreamTable table) {
    Entry entry = entries.computeIfAbsent(table.ref().uuid(), _ -> new Entry(table));
    entry.buckets = Math.max(entry.buckets, table.layout().buckets());
    return entry;
  }

  /** The name is free, or belongs to a table that takes no streams. */
  private static boolean meansGone(Throwable error) {
    return error instanceof FirthException refusal
        && (refusal.code() == ErrorCode.NOT_FOUND || refusal.code() == ErrorCode.INVALID);
  }
}
