package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.ParquetEncoder;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;

/** Turns logged rows into uploaded Parquet files. */
public final class FlushWriter {
  /** The most rows, in bytes, for one flush: large for readers, yet quick to upload. */
  private static final int FLUSH_BYTES = 32 << 20;

  /** So many of a flush's files are encoded at once and wait for no other flush. Most have one. */
  public static final int FIRST_FILES = 8;

  /** A flush whose first files are in memory. {@link #upload} releases them and makes the rest. */
  public static final class Encoded {
    private final List<Flush.Range> ranges;
    private final List<OfSpec> parts = new ArrayList<>();
    private final CompletableFuture<Void> rowsFree = new CompletableFuture<>();
    private final CompletableFuture<Void> leadingFilesStored = new CompletableFuture<>();
    private Runnable afterEachFile = () -> {};

    private Encoded(
        StreamLayout layout,
        List<LoggedRows> rows,
        AtomicBoolean mixedKeys,
        ByteBufAllocator allocator) {
      ranges = ranges(rows);
      Map<Integer, List<LoggedRows>> bySpec = new TreeMap<>();
      for (LoggedRows share : rows) {
        bySpec.computeIfAbsent(share.specId(), _ -> new ArrayList<>()).add(share);
      }
      try {
        bySpec.forEach(
            (specId, shares) ->
                parts.add(OfSpec.encode(layout.in(specId), shares, mixedKeys, allocator)));
      } catch (RuntimeException | OutOfMemoryError failure) {
        parts.forEach(part -> part.first().forEach(file -> file.bytes().release()));
        throw failure;
      }
      if (parts.stream()
          .allMatch(
              part -> part.firstCount() == part.encoder().files() && !part.batch().hasMore())) {
        rowsFree.complete(null);
      }
    }

    /** Runs the action once the shares' buffers are no longer needed, which is mostly at once. */
    public void whenRowsAreFree(Runnable action) {
      Futures.on(rowsFree, _ -> action.run(), _ -> {});
    }

    /** Sets what runs each time that one of the files after the first few has been stored. */
    public void afterEachFile(Runnable action) {
      afterEachFile = action;
    }

    /** Completes when a few hundred files are stored, or all if there are fewer, or one fails. */
    CompletableFuture<Void> leadingFilesStored() {
      return leadingFilesStored;
    }
  }

  /**
   * The shares that were checked against one partition spec. They are written under that one, as
   * another might give them any number of files, or wrong partitions.
   */
  private record OfSpec(
      PartitionSpec spec,
      ParquetEncoder encoder,
      int firstCount,
      ParquetEncoder.Batch batch,
      List<EncodedFile> first) {
    static OfSpec encode(
        StreamLayout layout,
        List<LoggedRows> shares,
        AtomicBoolean mixedKeys,
        ByteBufAllocator allocator) {
      ParquetEncoder encoder = new ParquetEncoder(layout, shares, mixedKeys);
      int count = Math.min(encoder.files(), FIRST_FILES);
      ParquetEncoder.Batch batch = encoder.batch(0, count);
      return new OfSpec(layout.spec(), encoder, count, batch, batch.first(allocator));
    }
  }

  private final Context context;
  private final AtomicBoolean mixedKeys = new AtomicBoolean();

  public FlushWriter(Context context) {
    this.context = context;
  }

  /** The rows for one flush, in bytes, which are fewer on a node with little memory. */
  public static long flushBytes(Context context) {
    return Math.min(FLUSH_BYTES / context.loop().scale(), context.bufferBytes() / 8);
  }

  /** Encodes shares, which come in log order. The supplier is called off the loop. */
  public CompletableFuture<Encoded> encode(StreamLayout layout, Supplier<List<LoggedRows>> shares) {
    ByteBufAllocator allocator = context.allocator();
    return context
        .encodedColumns()
        .run(
            layout.schema().idToName().size(),
            () ->
                context.loop().bulk(() -> new Encoded(layout, shares.get(), mixedKeys, allocator)));
  }

  /** The incarnation is the one whose log holds the rows. */
  public CompletableFuture<Flush> upload(
      StreamTable table, String incarnation, Encoded encoded, long oldestAckMs, long throughMs) {
    return Futures.map(
            encoded.parts,
            part -> {
              FlushUpload upload =
                  new FlushUpload(
                      context,
                      table,
                      part.spec(),
                      encoded.ranges.getFirst(),
                      incarnation,
                      encoded.afterEachFile,
                      encoded.leadingFilesStored);
              upload.add(part.first(), part.batch());
              return upload.finish(part.encoder(), part.firstCount());
            })
        .whenComplete((_, _) -> encoded.rowsFree.complete(null))
        .thenApply(bySpec -> bySpec.stream().flatMap(List::stream).toList())
        .thenApply(files -> new Flush(encoded.ranges, files, oldestAckMs, throughMs));
  }

  private static List<Flush.Range> ranges(List<LoggedRows> shares) {
    Map<Integer, long[]> spans = new HashMap<>();
    for (LoggedRows share : shares) {
      long[] span = spans.get(share.bucket());
      if (span == null) {
        span = new long[] {share.offset(), share.offset()};
        spans.put(share.bucket(), span);
      }
      if (share.offset() != span[1]) {
        throw new IllegalStateException(
            "Bucket %d jumps from offset %d to %d"
                .formatted(share.bucket(), span[1], share.offset()));
      }
      span[1] += share.rowCount();
    }
    return spans.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(span -> new Flush.Range(span.getKey(), span.getValue()[0], span.getValue()[1]))
        .toList();
  }
}
