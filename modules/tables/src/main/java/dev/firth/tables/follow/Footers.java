package dev.firth.tables.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.parquet.PackedTimes;
import dev.firth.parquet.StoredFile;
import dev.firth.parquet.StoredFile.Range;
import dev.firth.rows.FlushReader;
import dev.firth.rows.FlushReader.Fetched;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens flushed files, and keeps them open for a while. Used on the loop. */
final class Footers {
  /** A file up to this size is read whole, which saves a request for its rows. */
  private static final int WHOLE_BYTES = 512 << 10;

  /** Enough for the footer of 64 row groups of about 20 columns. */
  private static final int TAIL_BYTES = 128 << 10;

  /** About what an open file takes besides the bytes that were read. */
  private static final int OPEN_BYTES = 16 << 10;

  /** A footer takes about so many times its size while it is parsed. */
  private static final int PARSED_TIMES = 8;

  private final FileReads reads;
  private final Gate opening;
  private final Cache<String, OpenFile> open;

  Footers(Loop loop, FileReads reads, long memoryBytes) {
    this.reads = reads;
    this.opening = new Gate(memoryBytes / 4);
    this.open = new Cache<>(loop, memoryBytes / 4 * 3, OpenFile::memoryBytes);
  }

  /** About how much memory it takes to open a file of this size. */
  static long cost(long fileBytes) {
    return OPEN_BYTES + firstRead(fileBytes);
  }

  /** The most that the files which one reader opens together should cost. */
  long batchCost() {
    return opening.limit();
  }

  CompletableFuture<OpenFile> open(StreamLayout layout, FlushedFile file) {
    return open.get(file.key(), () -> opening.run(cost(file.bytes()), () -> read(layout, file)));
  }

  /**
   * Empty for an erasure's copy of an imported file, or of an engine's. Those are named like a
   * flushed file, but are no part of any log. The file is not kept open.
   */
  CompletableFuture<Optional<OpenFile>> openIfOwn(StreamLayout layout, FlushedFile file) {
    return opening.run(
        cost(file.bytes()), () -> footer(file).thenCompose(tail -> parseIfOwn(layout, file, tail)));
  }

  @Nullable OpenFile ifOpen(FlushedFile file) {
    return open.ready(file.key());
  }

  /** Makes no request for a file that has been read whole. */
  CompletableFuture<Fetched> fetch(OpenFile file, Range range) {
    return fetch(file.file(), file.whole(), range);
  }

  private CompletableFuture<Fetched> fetch(FlushedFile file, @Nullable Fetched whole, Range range) {
    return whole == null ? reads.range(file.key(), range) : completedFuture(whole);
  }

  /** Looks, off the loop, at when a bucket's rows in a flushed or merged file were logged. */
  <T> CompletableFuture<T> times(OpenFile file, int bucket, Function<PackedTimes, T> look) {
    Function<@Nullable Fetched, CompletableFuture<T>> parse =
        range ->
            reads.parse(
                file.file().key(), () -> look.apply(file.reader().packedTimes(bucket, range)));
    return file.reader()
        .timesRange(bucket)
        .map(range -> opening.run(range.length(), () -> fetch(file, range).thenCompose(parse)))
        .orElseGet(() -> parse.apply(null));
  }

  Cache<?, ?> cache() {
    return open;
  }

  private static long firstRead(long fileBytes) {
    return fileBytes <= WHOLE_BYTES ? fileBytes : TAIL_BYTES;
  }

  private CompletableFuture<OpenFile> read(StreamLayout layout, FlushedFile file) {
    return footer(file).thenCompose(tail -> parse(layout, file, tail));
  }

  private CompletableFuture<Optional<OpenFile>> parseIfOwn(
      StreamLayout layout, FlushedFile file, Fetched tail) {
    return reads
        .parse(file.key(), () -> StoredFile.isOwn(tail.bytes()))
        .thenCompose(
            own ->
                own
                    ? parse(layout, file, tail).thenApply(Optional::of)
                    : completedFuture(Optional.empty()));
  }

  private CompletableFuture<Fetched> footer(FlushedFile file) {
    return tail(file, firstRead(file.bytes()))
        .thenCompose(
            tail -> {
              long needed = StoredFile.footerBytes(tail.bytes());
              if (needed <= tail.bytes().length || needed >= file.bytes()) {
                return completedFuture(tail);
              }
              reads.requireRoom(file.key(), PARSED_TIMES * needed);
              return tail(file, needed);
            });
  }

  private CompletableFuture<Fetched> tail(FlushedFile file, long bytes) {
    return reads.range(file.key(), new Range(file.bytes() - bytes, Math.toIntExact(bytes)));
  }

  private CompletableFuture<OpenFile> parse(StreamLayout layout, FlushedFile file, Fetched tail) {
    Fetched whole = tail.position() == 0 ? tail : null;
    return reads
        .parse(
            file.key(), () -> new FlushReader(layout, new StoredFile(tail.bytes(), file.bytes())))
        .thenCompose(
            reader ->
                Futures.map(reader.indexRanges(), range -> fetch(file, whole, range))
                    .thenCompose(ranges -> reads.parse(file.key(), () -> reader.index(ranges)))
                    .thenApply(index -> new OpenFile(file, reader, index, whole)));
  }
}
