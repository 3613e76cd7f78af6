package dev.firth.tables.follow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.parquet.BucketIndex;
import dev.firth.parquet.StoredFile.Range;
import dev.firth.rowformat.OffsetRows;
import dev.firth.rows.FlushReader;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes flushed files, and keeps the rows until their followers have passed them. A file holds
 * all the buckets of its writer, so one decoding also serves those whose followers are about to
 * reach it. Used on the loop.
 */
final class DecodedRows {
  /** However little is kept, so many bytes of rows may be decoded at once. */
  private static final long LEAST_PASS_BYTES = 4 << 20;

  private static final long WHOLE = -1;

  /** The most bytes of rows that one pass gives. */
  private final long passBytes;

  private final FileReads reads;
  private final Footers footers;
  private final Gate decoding;
  private final Gate joining;
  private final HeapBudget heap;
  private final Cache<Key, OffsetRows> cache;

  /** A bucket's rows in so many files, of which this is the first: all, or a slice. */
  private record Key(String file, int files, int bucket, long sliceFrom) {
    static Key of(Span span) {
      return new Key(
          span.files().getFirst().key(),
          span.files().size(),
          span.bucket(),
          span.slice() ? span.from() : WHOLE);
    }

    static Key of(FlushedFile file, int bucket) {
      return new Key(file.key(), 1, bucket, WHOLE);
    }
  }

  DecodedRows(
      Loop loop, FileReads reads, Footers footers, long keptBytes, Gate decoding, Gate joining) {
    this.heap = loop.heap();
    this.passBytes = Math.max(LEAST_PASS_BYTES, keptBytes);
    this.joining = joining;
    this.reads = reads;
    this.footers = footers;
    this.decoding = decoding;
    this.cache = new Cache<>(loop, keptBytes, OffsetRows::memoryBytes);
  }

  /** The spans from an offset on, with those that are too large to be decoded at once in slices. */
  List<Span> sliced(List<Span> spans, long offset) {
    return Span.unbroken(
        spans.stream().flatMap(span -> span.sliced(passBytes).stream()).toList(), offset);
  }

  CompletableFuture<OffsetRows> get(Cursors cursors, Span span) {
    if (span.slice()) {
      // A slice's rows are gathered in arrays that may double.
      return cache.get(
          Key.of(span), () -> joining.run(3 * span.bytes(), () -> slice(cursors, span)));
    } else if (span.files().size() == 1) {
      return get(cursors, span.files().getFirst(), span.bucket());
    }
    return cache.get(Key.of(span), () -> joining.run(joinBytes(span), () -> join(cursors, span)));
  }

  /** The files' rows stay in memory, cached or not, until all are there and have been copied. */
  private static long joinBytes(Span span) {
    return 2 * span.bytes();
  }

  private CompletableFuture<OffsetRows> join(Cursors cursors, Span span) {
    return Futures.map(span.files(), file -> get(cursors, file, span.bucket()))
        .thenCompose(
            parts -> {
              span.files().forEach(file -> cache.remove(Key.of(file, span.bucket())));
              return reads.parse(Key.of(span).file, () -> OffsetRows.sorted(parts));
            });
  }

  private CompletableFuture<OffsetRows> slice(Cursors cursors, Span span) {
    return Futures.map(
            span.files(),
            file -> footers.open(cursors.table().layout(), file).thenCompose(it -> slice(it, span)))
        .thenCompose(parts -> reads.parse(Key.of(span).file, () -> OffsetRows.sorted(parts)));
  }

  private CompletableFuture<OffsetRows> slice(OpenFile open, Span span) {
    BucketIndex.Entry entry = requireNonNull(open.index().get(span.bucket()));
    if (entry.to() <= span.from() || entry.from() >= span.to()) {
      return completedFuture(OffsetRows.growing(span.from()));
    }
    FlushReader.Decoding pass = open.reader().slice(entry, span.from(), span.to());
    return decode(open, pass, 0, _ -> completedFuture(pass.unsorted(span.bucket())));
  }

  @Nullable OffsetRows ifReady(Span span) {
    return cache.ready(Key.of(span));
  }

  /** Whether asking for a span now would put nothing in the way of reads that are waited for. */
  boolean hasRoomFor(Span span) {
    return cache.has(Key.of(span))
        || (decoding.admits(span.bytes())
            && ((span.files().size() == 1 && !span.slice()) || joining.admits(joinBytes(span)))
            && heap.hasRoom(MemoryUse.DECODING, joinBytes(span)));
  }

  void forget(Span span) {
    cache.remove(Key.of(span));
  }

  Cache<?, ?> cache() {
    return cache;
  }

  private CompletableFuture<OffsetRows> get(Cursors cursors, FlushedFile file, int bucket) {
    Key key = Key.of(file, bucket);
    // The cache is asked again once the file is open, as another bucket may have got there first.
    return cache
        .find(key)
        .orElseGet(
            () ->
                footers
                    .open(cursors.table().layout(), file)
                    .thenCompose(
                        open -> cache.get(key, () -> decodeWithOthers(cursors, open, bucket))));
  }

  private CompletableFuture<OffsetRows> decodeWithOthers(
      Cursors cursors, OpenFile open, int bucket) {
    BucketIndex.Entry own = requireNonNull(open.index().get(bucket));
    List<BucketIndex.Entry> others = new ArrayList<>();
    long bytes = open.bytes(own);
    for (BucketIndex.Entry rows : cursors.soonNeeded(open)) {
      if (rows.bucket() != bucket
          && !cache.has(Key.of(open.file(), rows.bucket()))
          && bytes + open.bytes(rows) <= passBytes) {
        others.add(rows);
        bytes += open.bytes(rows);
      }
    }
    List<BucketIndex.Entry> wanted = new ArrayList<>(others);
    wanted.add(own);
    FlushReader.Decoding pass = open.reader().new Decoding(wanted);
    CompletableFuture<Map<Integer, OffsetRows>> all =
        decode(open, pass, bytes, _ -> reads.parse(open.file().key(), pass::finish));
    for (BucketIndex.Entry other : others) {
      var _ = cache.get(Key.of(open.file(), other.bucket()), () -> pick(all, other.bucket()));
    }
    return pick(all, bucket);
  }

  private static CompletableFuture<OffsetRows> pick(
      CompletableFuture<Map<Integer, OffsetRows>> all, int bucket) {
    return all.thenApply(byBucket -> requireNonNull(byBucket.get(bucket)));
  }

  /**
   * Fetches the ranges side by side. Each is a task of its own, so other readers' work gets a turn.
   *
   * @param copiedBytes what {@code finish} takes on top of the pass
   */
  private <T> CompletableFuture<T> decode(
      OpenFile open,
      FlushReader.Decoding pass,
      long copiedBytes,
      Function<Void, CompletableFuture<T>> finish) {
    long heapBytes = pass.memoryBytes() + copiedBytes;
    Supplier<CompletableFuture<T>> run =
        () -> Batched.each(pass.turns(), 1, ranges -> add(open, pass, ranges)).thenCompose(finish);
    return decoding.run(
        pass.memoryBytes(),
        () -> {
          reads.requireRoom(open.file().key(), heapBytes);
          return heap.runOrRefuse(MemoryUse.DECODING, heapBytes, run);
        });
  }

  private CompletableFuture<Void> add(
      OpenFile open, FlushReader.Decoding pass, List<Range> ranges) {
    String key = open.file().key();
    CompletableFuture<FlushReader.Decoding> added = completedFuture(pass);
    for (Range range : ranges) {
      added =
          Futures.both(
              added,
              footers.fetch(open, range),
              (_, bytes) -> reads.parse(key, () -> pass.add(range, bytes)));
    }
    return added.thenAccept(_ -> {});
  }
}
