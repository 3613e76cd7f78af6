package dev.firth.tables.follow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.parquet.LogTimes;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.RowRuns;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.tables.follow.SurvivorSearch.Extent;
import dev.firth.tables.follow.SurvivorSearch.Part;
import dev.firth.tables.follow.SurvivorSearch.Plan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Reads the rows that an erasure has left, from the files of its root. See {@link Survivors}. It
 * decodes a window of offsets at a time, so its memory does not depend on a file's size. Used on
 * the loop.
 */
final class SurvivorReader {
  private static final long MOST_WINDOW_BYTES = 32 << 20;

  /** More buckets than this push each other out of the caches. */
  private static final int BUCKETS_WITH_ROOM = 256;

  /** A window ends before more than so many further files begin. */
  private static final int FILES_AHEAD = 64;

  /** About what a run takes besides its rows. */
  private static final long RUN_BYTES = 100;

  private record Key(long rootId, int bucket, long from) {
    boolean isInLogOf(Key other) {
      return rootId == other.rootId && bucket == other.bucket;
    }
  }

  /** All of a bucket's rows from its key's offset up to {@code to}. */
  private record Window(long to, List<LoggedRows> runs, long memoryBytes) {}

  private final Search.Sources sources;
  private final WindowDecoder decoder;
  private final FlushTimes flushTimes;
  private final long allWindowsBytes;
  private final long allPlansBytes;
  private final Gate filling;
  private final Cache<String, Extent> extents;
  private final Cache<Key, Plan> plans;
  private final Cache<Key, Window> windows;

  SurvivorReader(Search.Sources sources, FileReads reads, WindowDecoder decoder, long memoryBytes) {
    this.sources = sources;
    this.decoder = decoder;
    this.flushTimes = new FlushTimes(sources.loop(), reads, memoryBytes / 32);
    this.allWindowsBytes = memoryBytes / 4 * 3;
    this.allPlansBytes = memoryBytes / 16;
    this.filling = new Gate(allWindowsBytes);
    this.extents = new Cache<>(sources.loop(), memoryBytes / 32 * 5, Extent::memoryBytes);
    this.plans = new Cache<>(sources.loop(), allPlansBytes, Plan::memoryBytes);
    this.windows = new Cache<>(sources.loop(), allWindowsBytes, Window::memoryBytes);
  }

  /** The offset must be among the bucket's survivors. A page has no rows if all were erased. */
  CompletableFuture<BucketPage> read(Timeline timeline, int bucket, long offset, int maxBytes) {
    Key key = new Key(timeline.erasureRoot().snapshotId, bucket, offset);
    return plan(timeline, key)
        .thenCompose(
            plan -> covering(windows, key, Window::to, () -> nextWindow(timeline, key, plan)))
        .thenCompose(
            window -> sources.loop().serve(() -> page(timeline.table(), key, window, maxBytes)));
  }

  /**
   * The first survivor from an offset on that may have been logged at or after a time, or else the
   * survivors' end.
   */
  CompletableFuture<Long> skipLoggedBefore(
      Timeline timeline, int bucket, long offset, long timeMs) {
    return flushTimes
        .skipBefore(timeline, bucket, offset, timeMs)
        .thenCompose(from -> skipInFiles(timeline, bucket, from, timeMs));
  }

  private CompletableFuture<Long> skipInFiles(
      Timeline timeline, int bucket, long offset, long timeMs) {
    if (offset >= timeline.flushedFrom(bucket)) {
      return completedFuture(offset);
    }
    Key key = new Key(timeline.erasureRoot().snapshotId, bucket, offset);
    return plan(timeline, key)
        .thenCompose(
            plan -> {
              long[] first = {plan.to()};
              return Batched.each(
                      plan.parts().stream()
                          .filter(part -> part.to() > offset && part.loggedByMs() >= timeMs)
                          .toList(),
                      1,
                      part ->
                          part.from() >= first[0]
                              ? Futures.done()
                              : firstAt(timeline, key, part, timeMs)
                                  .thenAccept(found -> first[0] = Math.min(first[0], found)))
                  .thenCompose(
                      _ ->
                          first[0] < plan.to()
                              ? completedFuture(first[0])
                              : skipInFiles(timeline, bucket, plan.to(), timeMs));
            });
  }

  private CompletableFuture<Long> firstAt(Timeline timeline, Key key, Part part, long timeMs) {
    long from = Math.max(key.from, part.from());
    Footers footers = sources.footers();
    return footers
        .open(timeline.table().layout(), part.file())
        .thenCompose(open -> footers.times(open, key.bucket, all -> all.firstAt(from, timeMs)));
  }

  private CompletableFuture<Plan> plan(Timeline timeline, Key key) {
    int buckets = timeline.table().layout().buckets();
    long bytes = allPlansBytes / Math.clamp(2L * buckets, 8, BUCKETS_WITH_ROOM);
    return covering(
        plans,
        key,
        Plan::to,
        () -> new SurvivorSearch(sources, extents, timeline, key.bucket, key.from, bytes).run());
  }

  long fillingBytes() {
    return filling.used();
  }

  List<Cache<?, ?>> caches() {
    return List.of(extents, plans, windows, flushTimes.cache());
  }

  /** A search is dear, so its findings should stay for as long as anyone reads. */
  void keepExtentsInUse() {
    if (!plans.isEmpty()) {
      extents.touchAll();
    }
  }

  /** A value that takes in the key's offset, or else a new one that begins there. */
  private static <V> CompletableFuture<V> covering(
      Cache<Key, V> cache, Key key, ToLongFunction<V> to, Supplier<CompletableFuture<V>> load) {
    return cache
        .findReady(
            (known, value) ->
                known.isInLogOf(key) && known.from <= key.from && key.from < to.applyAsLong(value))
        .orElseGet(() -> cache.get(key, load));
  }

  private static BucketPage page(StreamTable table, Key key, Window window, int maxBytes) {
    List<LoggedRows> runs = RowRuns.cut(table.layout(), window.runs, key.from, maxBytes);
    boolean more =
        !runs.isEmpty() && runs.getLast().endOffset() < window.runs.getLast().endOffset();
    long next = more ? runs.getLast().endOffset() : window.to;
    return new BucketPage(table, runs, next, table.committed(key.bucket));
  }

  /**
   * Windows are in proportion to their buckets' rows. Buckets that are read together then need the
   * same files at the same time.
   */
  private long windowBytes(Timeline timeline, int bucket) {
    int buckets = timeline.table().layout().buckets();
    IntToLongFunction rows = each -> timeline.flushedFrom(each) - timeline.floor(each);
    double share =
        (double) rows.applyAsLong(bucket) / IntStream.range(0, buckets).mapToLong(rows).sum();
    double least = 0.25 / Math.min(buckets, BUCKETS_WITH_ROOM);
    return Math.min(
        MOST_WINDOW_BYTES, (long) (allWindowsBytes * Math.clamp(0.9 * share, least, 0.25)));
  }

  private CompletableFuture<Window> nextWindow(Timeline timeline, Key key, Plan plan) {
    windows.removeReady((known, window) -> known.isInLogOf(key) && window.to == key.from);
    List<Part> parts = plan.parts().stream().filter(part -> part.to() > key.from).toList();
    long bytes = windowBytes(timeline, key.bucket);
    long to = plan.to();
    int ahead = 0;
    for (Part part : parts) {
      if (part.from() < to) {
        boolean tooMany = part.from() > key.from && ++ahead > FILES_AHEAD;
        long rows = tooMany ? 0 : Math.max(1, bytes / (part.rowBytes() + RUN_BYTES / 2));
        to = Math.clamp(key.from + rows, part.from(), to);
      }
    }
    long end = to;
    LogTimes marked =
        requireNonNull(timeline.survivors(key.bucket))
            .times(key.bucket, timeline.erasureRoot().timeMs);
    return filling.run(
        bytes,
        () ->
            flushTimes
                .between(timeline, key.bucket, key.from, end)
                .thenCompose(
                    saved ->
                        decode(
                            timeline.table().layout(),
                            key,
                            parts,
                            end,
                            bytes * 5 / 4,
                            saved.orElse(marked))));
  }

  /** A bucket's rows may be much larger than the mean of their file. It then tries fewer. */
  private CompletableFuture<Window> decode(
      StreamLayout layout, Key key, List<Part> parts, long to, long maxBytes, LogTimes times) {
    List<FlushedFile> files =
        parts.stream().filter(part -> part.from() < to).map(Part::file).toList();
    long sooner = key.from + Math.ceilDiv(to - key.from, 2);
    return decoder
        .decode(layout, files, key.bucket, key.from, to, maxBytes, times)
        .thenCompose(
            runs ->
                runs.isPresent()
                    ? completedFuture(window(to, runs.get()))
                    : decode(layout, key, parts, sooner, maxBytes, times));
  }

  private static Window window(long to, List<LoggedRows> runs) {
    return new Window(to, runs, RowRuns.bytes(runs) + RUN_BYTES * runs.size());
  }
}
