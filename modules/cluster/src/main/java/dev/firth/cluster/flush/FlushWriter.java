package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.LoggedRows;
import dev.firth.rows.ParquetEncoder;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Turns logged rows into uploaded Parquet files. */
public final class FlushWriter {
  /** The most rows, in bytes, for one flush: large for readers, yet quick to upload. */
  public static final int FLUSH_BYTES = 32 << 20;

  /** So many of a flush's files are encoded at once and wait for no other flush. Most have one. */
  public static final int FIRST_FILES = 8;

  /** A flush whose first files are in memory. {@link #upload} releases them and makes the rest. */
  public static final class Encoded {
    private final List<Flush.Range> ranges;
    private final ParquetEncoder encoder;
    private final int firstCount;
    private final List<EncodedFile> first;
    private final CompletableFuture<Void> rowsFree = new CompletableFuture<>();
    private final CompletableFuture<Void> leadingFilesStored = new CompletableFuture<>();
    private Runnable afterEachFile = () -> {};

    private Encoded(StreamLayout layout, List<LoggedRows> rows, ByteBufAllocator allocator) {
      ranges = ranges(rows);
      encoder = new ParquetEncoder(layout, rows);
      firstCount = Math.min(encoder.files(), FIRST_FILES);
      first = encoder.encode(0, firstCount, allocator);
      if (firstCount == encoder.files()) {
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

  private final Context context;

  public FlushWriter(Context context) {
    this.context = context;
  }

  /** Encodes shares, which come in log order. The supplier is called off the loop. */
  public CompletableFuture<Encoded> encode(StreamLayout layout, Supplier<List<LoggedRows>> shares) {
    ByteBufAllocator allocator = context.allocator();
    return context.loop().bulk(() -> new Encoded(layout, shares.get(), allocator));
  }

  /** The incarnation is the one whose log holds the rows. */
  public CompletableFuture<Flush> upload(
      StreamTable table, String incarnation, Encoded encoded, long oldestAckMs, long throughMs) {
    FlushUpload upload =
        new FlushUpload(
            context, table, incarnation, encoded.afterEachFile, encoded.leadingFilesStored);
    upload.add(encoded.first);
    return upload
        .finish(encoded.encoder, encoded.firstCount)
        .whenComplete((_, _) -> encoded.rowsFree.complete(null))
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
