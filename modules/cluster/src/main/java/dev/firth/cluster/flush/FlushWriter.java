package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.cluster.Counters;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.LoggedRows;
import dev.firth.rows.ParquetEncoder;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.tables.DataKey;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;

/** Turns logged rows into uploaded Parquet files. */
public final class FlushWriter {
  /** The most rows, in bytes, for one flush: large for readers, yet quick to upload. */
  public static final int FLUSH_BYTES = 32 << 20;

  /** Rows as Parquet in memory. {@link #upload} releases the files. */
  public record Encoded(List<Flush.Range> ranges, List<EncodedFile> files) {}

  private final Context context;

  public FlushWriter(Context context) {
    this.context = context;
  }

  /** Encodes shares, which come in log order. The supplier is called off the loop. */
  public CompletableFuture<Encoded> encode(StreamLayout layout, Supplier<List<LoggedRows>> shares) {
    ByteBufAllocator allocator = context.allocator();
    return context
        .loop()
        .bulk(
            () -> {
              List<LoggedRows> rows = shares.get();
              return new Encoded(ranges(rows), ParquetEncoder.encode(layout, rows, allocator));
            });
  }

  /** The incarnation is the one whose log holds the rows. */
  public CompletableFuture<Flush> upload(
      StreamTable table, String incarnation, Encoded encoded, long oldestAckMs, long throughMs) {
    return Futures.map(encoded.files(), file -> upload(table, incarnation, file))
        .thenApply(files -> new Flush(encoded.ranges(), files, oldestAckMs, throughMs));
  }

  private CompletableFuture<DataFile> upload(
      StreamTable table, String incarnation, EncodedFile file) {
    String key = DataKey.fresh(table.dataPrefix(), context.loop(), incarnation, false);
    DataFile entry = file.at(context.storage().uri(key));
    context.counters().add(Counters.Name.FLUSHED_FILES, 1);
    context.counters().add(Counters.Name.FLUSHED_BYTES, entry.fileSizeInBytes());
    return context
        .storage()
        .put(key, file.bytes())
        .whenComplete((_, _) -> file.bytes().release())
        .thenApply(_ -> entry);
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
