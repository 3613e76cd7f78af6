package dev.firth.tables.follow;

import dev.firth.parquet.LogTimes;
import dev.firth.parquet.PackedTimes;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.tables.iceberg.FollowedTimes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Releases up to 0.5.0 did not store when rows were logged, so such a row has the time in the name
 * of its flushed file. An erasure expires those files, and saves the times in pages, which this
 * reads. Used on the loop.
 */
final class FlushTimes {
  private static final long EXTENT_BYTES = 48;

  /** What a page has of a bucket: the offsets {@code from} up to, but not including, {@code to}. */
  record Extent(int bucket, long from, long to, long latestMs) {}

  /** A page is a JSON list of these. {@code times} are {@link PackedTimes}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Block(Extent extent, byte[] times) {
    static Block of(int bucket, List<LogTimes> flushes, long to) {
      PackedTimes all = LogTimes.union(flushes).packed();
      return new Block(new Extent(bucket, all.firstOffset(), to, all.latestMs()), all.toArray());
    }
  }

  private record Located(FollowedTimes page, Extent extent) {}

  private final FileReads reads;
  private final Cache<FollowedTimes, List<Extent>> extents;

  FlushTimes(Loop loop, FileReads reads, long memoryBytes) {
    this.reads = reads;
    this.extents = new Cache<>(loop, memoryBytes, all -> all.size() * EXTENT_BYTES);
  }

  Cache<?, ?> cache() {
    return extents;
  }

  /** Those that hold from one offset up to, but not including, the other. */
  CompletableFuture<LogTimes> between(Timeline timeline, int bucket, long from, long to) {
    return locate(timeline, it -> it.bucket == bucket && it.to > from && it.from < to)
        .thenCompose(
            all -> Batched.flatMap(all, 1, at -> look(at, times -> times.between(from, to))))
        .thenApply(LogTimes::union);
  }

  /** Skips the rows from an offset on whose saved times are before a time. */
  CompletableFuture<Long> skipBefore(Timeline timeline, int bucket, long offset, long timeMs) {
    return locate(timeline, it -> it.bucket == bucket && it.to > offset)
        .thenCompose(
            all -> {
              // Below the first page lie the rows that an erasure of such a release has left.
              long end =
                  all.stream().anyMatch(at -> at.extent.from <= offset)
                      ? all.stream().mapToLong(at -> at.extent.to).reduce(offset, Math::max)
                      : offset;
              long[] first = {end};
              return Batched.each(
                      all.stream().filter(at -> at.extent.latestMs >= timeMs).toList(),
                      1,
                      at ->
                          at.extent.from >= first[0]
                              ? CompletableFuture.completedFuture(null)
                              : look(at, it -> it.firstAt(Math.max(offset, at.extent.from), timeMs))
                                  .thenAccept(
                                      found ->
                                          found.forEach(it -> first[0] = Math.min(first[0], it))))
                  .thenApply(_ -> first[0]);
            });
  }

  private CompletableFuture<List<Located>> locate(Timeline timeline, Predicate<Extent> wanted) {
    return Batched.flatMap(
        timeline.savedTimes(),
        Batched.FILES,
        page ->
            extents
                .get(page, () -> read(page, blocks -> blocks.map(Block::extent).toList()))
                .thenApply(
                    all -> all.stream().filter(wanted).map(it -> new Located(page, it)).toList()));
  }

  private <T> CompletableFuture<List<T>> look(Located at, Function<PackedTimes, T> look) {
    return read(
        at.page,
        blocks ->
            blocks
                .filter(block -> block.extent.equals(at.extent))
                .map(block -> look.apply(PackedTimes.of(block.times)))
                .toList());
  }

  private <T> CompletableFuture<T> read(FollowedTimes page, Function<Stream<Block>, T> parser) {
    String key = reads.key(page.uri()).orElseThrow();
    return reads
        .whole(key, page.bytes())
        .thenCompose(
            json ->
                reads.parse(key, () -> parser.apply(Stream.of(Json.read(json, Block[].class)))));
  }
}
