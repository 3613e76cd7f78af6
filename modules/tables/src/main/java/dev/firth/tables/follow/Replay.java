package dev.firth.tables.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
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
 * root. Behind an erasure's root it goes on with the {@link Survivors}. It makes no request and
 * sets no timer until it is asked. The designs that were weighed are in
 * journal/decisions/reading-committed-rows.md.
 */
public final class Replay implements CommittedRows {
  private static final long IDLE_MS = 30_000;
  private static final long HEAD_AGE_MS = 2_000;

  private final Loop loop;
  private final Timelines timelines;
  private final Search.Sources sources;
  private final DecodedRows rows;
  private final SurvivorReader survivors;
  private final ReadAheadBudget budget;
  private final Map<TableRef, Cursors> tables = new LinkedHashMap<>();
  private final List<Cache<?, ?>> caches = new ArrayList<>();

  /**
   * How old a head a read may go by. An erasure ends no sooner than a grace period after it has
   * expired the flushed files, so no read that begins later gets its rows, from a cache or a file.
   */
  private final long headAgeMs;

  private boolean sweeping;

  /** Half of the memory is for decoded rows, and a quarter for files that are being decoded. */
  public Replay(Loop loop, Storage storage, Heads heads, long memoryBytes, long graceMs) {
    this.loop = loop;
    this.timelines = new Timelines(loop, heads, memoryBytes / 32);
    this.headAgeMs = Math.min(HEAD_AGE_MS, graceMs / 2);
    FileReads reads = new FileReads(loop, storage);
    Listings listings = new Listings(loop, reads, memoryBytes / 32 * 3);
    Footers footers = new Footers(loop, reads, memoryBytes / 8);
    this.sources = new Search.Sources(loop, listings, footers);
    Gate decoding = new Gate(MemoryUse.DECODING.of(memoryBytes));
    Gate joining = new Gate(MemoryUse.JOINING.of(memoryBytes));
    this.rows = new DecodedRows(loop, reads, footers, memoryBytes / 2, decoding, joining);
    this.survivors =
        new SurvivorReader(
            sources, reads, new WindowDecoder(loop, reads, footers, decoding), memoryBytes / 3);
    rows.cache().yieldTo(survivors.caches());
    caches.addAll(survivors.caches());
    this.budget = new ReadAheadBudget(memoryBytes / 2);
    caches.addAll(listings.caches());
    caches.addAll(List.of(timelines.cache(), footers.cache(), rows.cache()));
    loop.heap()
        .watch(MemoryUse.FOLLOWED_FILES, () -> caches.stream().mapToLong(Cache::bytes).sum());
    loop.heap().watch(MemoryUse.JOINING, () -> joining.used() + survivors.fillingBytes());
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

  @Override
  public CompletableFuture<Void> confirm(TableRef ref) {
    return timeline(ref, 0, -1).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Long> start(TableRef ref, int bucket) {
    return ask(ref, bucket, Search::start);
  }

  @Override
  public CompletableFuture<Long> earliest(TableRef ref, int bucket) {
    return ask(ref, bucket, Search::earliest);
  }

  @Override
  public CompletableFuture<Long> offsetAt(TableRef ref, int bucket, long timeMs) {
    return ask(ref, bucket, search -> search.offsetAt(timeMs));
  }

  @Override
  public CompletableFuture<Long> recordedTime(TableRef ref, int bucket, long timeMs) {
    return ask(ref, bucket, search -> completedFuture(search.recordedTime(timeMs)));
  }

  @Override
  public CompletableFuture<Long> skipStampedBefore(
      TableRef ref, int bucket, long offset, long timeMs) {
    return ask(
        ref,
        bucket,
        search -> new StampSearch(sources.listings(), survivors, search, offset, timeMs).run());
  }

  private CompletableFuture<Long> ask(
      TableRef ref, int bucket, Function<Search, CompletableFuture<Long>> question) {
    return timelines
        .load(ref)
        .thenCompose(timeline -> question.apply(new Search(sources, timeline, bucket)))
        .whenComplete((_, _) -> sweepLater());
  }

  /** One that has the offset, if the store's head has it. */
  private CompletableFuture<Timeline> timeline(TableRef ref, int bucket, long offset) {
    return timelines
        .recent(ref, headAgeMs)
        .filter(timeline -> offset < timeline.table().committed(bucket))
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> timelines.load(ref).whenComplete((_, _) -> sweepLater()));
  }

  private CompletableFuture<BucketPage> readOnce(
      TableRef ref, int bucket, long offset, int maxBytes) {
    return timeline(ref, bucket, offset)
        .thenCompose(
            timeline -> {
              StreamTable table = timeline.table();
              if (offset < timeline.floor(bucket)) {
                throw BucketPage.notKept(ref, bucket, offset, timeline.floor(bucket));
              } else if (offset < timeline.flushedFrom(bucket)) {
                return survivors.read(timeline, bucket, offset, maxBytes);
              }
              return offset < table.committed(bucket)
                  ? readCommitted(table, bucket, offset, maxBytes)
                  : completedFuture(new BucketPage(table, List.of(), offset, offset));
            });
  }

  private CompletableFuture<BucketPage> readCommitted(
      StreamTable table, int bucket, long offset, int maxBytes) {
    Cursors cursors =
        tables.computeIfAbsent(table.ref(), _ -> new Cursors(table, sources.footers()));
    cursors.update(table);
    Cursor cursor =
        cursors.cursor(
            bucket,
            offset,
            () -> new Cursor(cursors, finder(cursors, bucket), budget, rows, bucket, offset));
    return cursor
        .read(offset, maxBytes, loop.nowMs())
        .whenComplete(
            (_, _) -> {
              cursors.forgetIdleSince(
                  bucket, budget.hasRoomForFollower() ? Long.MIN_VALUE : Long.MAX_VALUE);
              if (cursors.isEmpty()) {
                tables.remove(table.ref(), cursors);
              }
            })
        .thenApply(
            runs ->
                new BucketPage(
                    cursors.table(),
                    runs,
                    runs.getLast().endOffset(),
                    cursors.table().committed(bucket)));
  }

  private Cursor.Finder finder(Cursors cursors, int bucket) {
    return (offset, after, mostFiles) ->
        timeline(cursors.table().ref(), bucket, offset)
            .thenCompose(
                timeline -> {
                  cursors.update(timeline.table());
                  return new Search(sources, timeline, bucket).spans(offset, after, mostFiles);
                })
            .thenApply(spans -> rows.sliced(spans, offset));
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

  private void sweepLater() {
    if (!sweeping) {
      sweeping = true;
      loop.schedule(IDLE_MS / 3, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    long sinceMs = loop.nowMs() - IDLE_MS;
    tables.values().forEach(cursors -> cursors.forgetIdleSince(sinceMs));
    tables.values().removeIf(Cursors::isEmpty);
    survivors.keepExtentsInUse();
    caches.forEach(cache -> cache.removeUnusedSince(sinceMs));
    if (!tables.isEmpty() || !caches.stream().allMatch(Cache::isEmpty)) {
      sweepLater();
    }
  }
}
