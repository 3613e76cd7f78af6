package dev.firth.cluster.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.follow.Availability.Place;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.recovery.TailLogs;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.RowRuns;
import dev.firth.runtime.Futures;
import dev.firth.runtime.MemoryUse;
import dev.firth.tables.BucketPage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Serves followers from the logs of the buckets that this incarnation owns. While there are none,
 * it keeps nothing and sets no timer.
 *
 * <p>Rows leave memory when their segments may be deleted, which an erasure waits for. A node whose
 * heartbeats do not land answers nothing, since its heirs may have deleted its log.
 */
final class OwnedLogs implements Owner {
  private static final long REVIEW_MS = 100;

  /** A bucket's rows are kept for so long after the last call for it. */
  private static final long FOLLOWED_MS = 10_000;

  private final Context context;
  private final KnownTables tables;
  private final Ingest ingest;
  private final Directory directory;
  private final TailLogs tailLogs;
  private final LongSupplier replayStart;
  private final RowCache cache;
  private final Map<TableRef, FollowedTable> followed = new LinkedHashMap<>();

  OwnedLogs(
      Context context,
      KnownTables tables,
      Ingest ingest,
      Directory directory,
      TailLogs tailLogs,
      LongSupplier replayStart) {
    this.context = context;
    this.tables = tables;
    this.ingest = ingest;
    this.directory = directory;
    this.tailLogs = tailLogs;
    this.replayStart = replayStart;
    this.cache = new RowCache(MemoryUse.FOLLOWED_ROWS.of(context.bufferBytes()));
    context.loop().heap().watch(MemoryUse.FOLLOWED_ROWS, cache::used);
    context.life().onEnd(_ -> List.copyOf(followed.values()).forEach(FollowedTable::close));
  }

  static FirthException notOwner(TableRef table, int bucket) {
    return new FirthException(
        ErrorCode.NOT_OWNER, "Bucket %d of %s is changing hands".formatted(bucket, table));
  }

  @Override
  public CompletableFuture<Availability> await(
      TableRef table, int bucket, long offset, long waitMs) {
    OwnedBucket held = held(table, bucket);
    if (offset < held.nextOffset()) {
      if (waitMs == BucketReader.NO_WAIT && follow(held.table()).isPending(held, bucket, offset)) {
        return follow(held.table()).await(bucket, offset, 0, Place.NOT_WRITTEN);
      }
      return follow(held.table()).await(bucket, offset, WAIT_MS, Place.DELAYED);
    } else if (offset == held.nextOffset() && held.accepting()) {
      return follow(held.table()).await(bucket, offset, Math.max(0, waitMs), Place.NOT_WRITTEN);
    }
    return latest(table, bucket)
        .thenCompose(
            latest -> {
              if (offset > latest) {
                throw BucketPage.beyondEnd(table, bucket, offset, latest);
              }
              return await(table, bucket, offset, waitMs);
            });
  }

  @Override
  public CompletableFuture<List<LoggedRows>> fetch(
      TableRef table, int bucket, long offset, int maxBytes) {
    OwnedTable owned = held(table, bucket).table();
    List<LoggedRows> runs = follow(owned).rowsFrom(bucket, offset, maxBytes);
    if (runs.isEmpty() || (runs.getFirst().offset() == offset && RowRuns.bytes(runs) <= maxBytes)) {
      return completedFuture(runs);
    }
    return tables
        .withSchemas(owned.known())
        .thenCompose(
            head -> context.loop().serve(() -> RowRuns.cut(head.layout(), runs, offset, maxBytes)));
  }

  /**
   * The bucket accepted at this call, and the node's record is live after it, so no other node had
   * written to it by then. Bundles are awaited because a committer may learn of an outcome, and
   * commit the rows, before their owner does.
   */
  @Override
  public CompletableFuture<Long> latest(TableRef table, int bucket) {
    OwnedBucket held = held(table, bucket);
    if (!held.accepting()) {
      throw notOwner(table, bucket);
    }
    CompletableFuture<Long> proved =
        held.table()
            .settled()
            .thenCompose(
                _ -> {
                  long next = held.nextOffset();
                  return ingest.log().durable().thenApply(_ -> next);
                })
            .thenCombine(
                directory.live(context.self()),
                (next, live) -> {
                  if (!live || held.table().closed()) {
                    throw notOwner(table, bucket);
                  }
                  return next;
                });
    return Futures.within(context.loop(), Timeouts.SILENT_MS, "Finding the end of " + held, proved);
  }

  private OwnedBucket held(TableRef table, int bucket) {
    if (ingest.held(table, bucket) instanceof OwnedBucket held
        && held.isChecked()
        && !ingest.log().inDoubt()) {
      return held;
    }
    throw notOwner(table, bucket);
  }

  private FollowedTable follow(OwnedTable owned) {
    return followed.computeIfAbsent(
        owned.known().ref(),
        ref -> {
          FollowedTable table = new FollowedTable(context, ingest, owned, cache, tailLogs);
          reviewLater(ref, table);
          return table;
        });
  }

  private void reviewLater(TableRef ref, FollowedTable table) {
    context
        .life()
        .after(
            REVIEW_MS,
            () -> {
              if (table.review(replayStart.getAsLong(), context.loop().nowMs() - FOLLOWED_MS)) {
                reviewLater(ref, table);
              } else {
                followed.remove(ref);
                table.close();
              }
            });
  }
}
