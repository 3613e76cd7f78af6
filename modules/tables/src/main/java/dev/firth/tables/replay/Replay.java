package dev.firth.tables.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.tables.BucketPage;
import dev.firth.tables.CommittedRows;
import dev.firth.tables.StreamTable;
import dev.firth.tables.head.Heads;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads buckets' logs from the files that were flushed, which a table's history keeps beside their
 * compacted copies. So it gives every row that was logged, without gaps, back to the history's
 * root. It makes no request and sets no timer until it is asked. The designs that were weighed are
 * in journal/decisions/reading-committed-rows.md.
 */
public final class Replay implements CommittedRows {
  private static final long IDLE_MS = 30_000;
  private static final long HEAD_AGE_MS = 2_000;

  private final Loop loop;
  private final Heads heads;
  private final Search.Sources sources;
  private final DecodedRows rows;
  private final ReadAheadBudget budget;
  private final Map<TableRef, FollowedTable> tables = new LinkedHashMap<>();
  private final List<Cache<?, ?>> caches = new ArrayList<>();

  /**
   * How old a head a read may go by. An erasure ends no sooner than a grace period after it has
   * raised the earliest offset, so no read that begins later gets its rows, from a cache or a file.
   */
  private final long headAgeMs;

  private boolean sweeping;

  /** Half of the memory is for decoded rows, and a quarter for files that are being decoded. */
  public Replay(Loop loop, Storage storage, Heads heads, long memoryBytes, long graceMs) {
    this.loop = loop;
    this.heads = heads;
    this.headAgeMs = Math.min(HEAD_AGE_MS, graceMs / 2);
    FileReads reads = new FileReads(loop, storage);
    Listings listings = new Listings(loop, reads, memoryBytes / 8);
    Footers footers = new Footers(loop, reads, memoryBytes / 8);
    this.sources = new Search.Sources(loop, listings, footers);
    this.rows = new DecodedRows(loop, reads, footers, memoryBytes / 2, memoryBytes / 4);
    this.budget = new ReadAheadBudget(memoryBytes / 2);
    caches.addAll(listings.caches());
    caches.addAll(List.of(footers.cache(), rows.cache()));
  }

  @Override
  public CompletableFuture<BucketPage> read(TableRef ref, int bucket, long offset, int maxBytes) {
    return readOnce(ref, bucket, offset, maxBytes)
        .exceptionallyCompose(
            error ->
                FileReads.isUnreadable(error)
                    ? readAgain(ref, bucket, offset, maxBytes)
                    : failedFuture(error));
  }

  private CompletableFuture<BucketPage> readOnce(
      TableRef ref, int bucket, long offset, int maxBytes) {
    FollowedTable table = table(ref);
    return table
        .recent(headAgeMs)
        .filter(timeline -> offset < timeline.table().committed(bucket))
        .map(CompletableFuture::completedFuture)
        .orElseGet(table::load)
        .thenCompose(timeline -> readBy(table, timeline, bucket, offset, maxBytes));
  }

  @Override
  public CompletableFuture<Long> earliest(TableRef ref, int bucket) {
    return ask(ref, bucket, Search::earliest);
  }

  @Override
  public CompletableFuture<Long> offsetAt(TableRef ref, int bucket, long timeMs) {
    return ask(ref, bucket, search -> search.offsetAt(timeMs));
  }

  private CompletableFuture<Long> ask(
      TableRef ref, int bucket, Function<Search, CompletableFuture<Long>> question) {
    FollowedTable table = table(ref);
    return table.load().thenCompose(_ -> question.apply(table.search(bucket)));
  }

  private CompletableFuture<BucketPage> readBy(
      FollowedTable table, Timeline timeline, int bucket, long offset, int maxBytes) {
    StreamTable known = timeline.table();
    if (offset < timeline.floor(bucket)) {
      throw BucketPage.notKept(known.ref(), bucket, offset, timeline.floor(bucket));
    }
    if (offset >= known.committed(bucket)) {
      return completedFuture(new BucketPage(known, List.of(), offset, offset));
    }
    return table
        .cursor(bucket, offset, () -> new Cursor(table, budget, rows, bucket, offset))
        .read(offset, maxBytes, loop.nowMs())
        .whenComplete(
            (_, _) ->
                table.forgetIdleSince(
                    bucket, budget.hasRoomForFollower() ? Long.MIN_VALUE : Long.MAX_VALUE))
        .thenApply(
            runs -> {
              StreamTable latest = table.table();
              long next = runs.getLast().offset() + runs.getLast().rowCount();
              return new BucketPage(latest, runs, next, latest.committed(bucket));
            });
  }

  /** A file may have been collected during the read, because its snapshot expired or was joined. */
  private CompletableFuture<BucketPage> readAgain(
      TableRef ref, int bucket, long offset, int maxBytes) {
    return earliest(ref, bucket)
        .thenCompose(
            earliest ->
                offset < earliest
                    ? failedFuture(BucketPage.notKept(ref, bucket, offset, earliest))
                    : readOnce(ref, bucket, offset, maxBytes));
  }

  private FollowedTable table(TableRef ref) {
    sweepLater();
    return tables.computeIfAbsent(ref, _ -> new FollowedTable(ref, heads, sources));
  }

  private void sweepLater() {
    if (!sweeping) {
      sweeping = true;
      loop.schedule(IDLE_MS / 3, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    long sinceMs = loop.nowMs() - IDLE_MS;
    tables.values().removeIf(table -> !table.forgetIdleSince(sinceMs));
    caches.forEach(cache -> cache.removeUnusedSince(sinceMs));
    if (!tables.isEmpty() || !caches.stream().allMatch(Cache::isEmpty)) {
      sweepLater();
    }
  }
}
