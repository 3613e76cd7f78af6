package dev.firth.rows;

import static java.util.Objects.requireNonNull;

import dev.firth.rows.Partitioner.Partition;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Prefetch;
import dev.firth.rows.format.RowBytes;
import dev.firth.rows.parquet.ParquetFile;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;

/** Turns checked rows into Parquet files. Any number of threads may do so at once. */
public final class ParquetEncoder {
  /** The offset of imported rows, whose {@code _bucket} and {@code _offset} are null. */
  static final long UNLOGGED = -1;

  private static final int FETCHED_RUNS = 32;
  private static final int FETCHED_RUN_BYTES = 8 << 10;
  private static final int FETCHED_ROW_BYTES = 1 << 10;

  /** Consecutive rows of one share. */
  private record Run(LoggedRows share, int start, int firstRow, int rowCount) {}

  private final StreamLayout layout;
  private final Field target;
  private final Map<Integer, Field> sources = new HashMap<>();
  private final Prefetch prefetch = new Prefetch();

  private ParquetEncoder(StreamLayout layout) {
    this.layout = layout;
    this.target = Field.row(layout.schema().columns(), layout.spec());
  }

  /**
   * One file for each Iceberg partition, in the layout's current schema, with its rows ordered by
   * bucket and then offset. The shares' buffers are not used once this has returned.
   */
  public static List<EncodedFile> encode(
      StreamLayout layout, List<LoggedRows> shares, ByteBufAllocator allocator) {
    ParquetEncoder encoder = new ParquetEncoder(layout);
    List<EncodedFile> files = new ArrayList<>();
    try {
      encoder
          .partition(inOrder(shares))
          .forEach((partition, runs) -> files.add(encoder.write(partition, runs, allocator)));
      return files;
    } catch (RuntimeException | OutOfMemoryError failure) {
      files.forEach(file -> file.bytes().release());
      throw failure;
    }
  }

  static List<EncodedFile> encodeUnlogged(
      RowSchema schema, ByteBuffer rows, int rowCount, ByteBufAllocator allocator) {
    LoggedRows share = new LoggedRows(0, UNLOGGED, rowCount, schema.schemaId(), rows);
    return encode(unlogged(schema), List.of(share), allocator);
  }

  static StreamLayout unlogged(RowSchema schema) {
    int id = schema.schemaId();
    return new StreamLayout(Map.of(id, schema.schema()), id, schema.spec(), -1, 1);
  }

  /** Shares arrive with each bucket's in order, so grouping them leaves next to nothing to sort. */
  private static List<LoggedRows> inOrder(List<LoggedRows> shares) {
    List<List<LoggedRows>> byBucket = new ArrayList<>();
    for (LoggedRows share : shares) {
      while (byBucket.size() <= share.bucket()) {
        byBucket.add(new ArrayList<>());
      }
      if (share.rowCount() > 0) {
        byBucket.get(share.bucket()).add(share);
      }
    }
    List<LoggedRows> ordered = new ArrayList<>(shares.size());
    for (List<LoggedRows> bucket : byBucket) {
      bucket.sort((a, b) -> Long.compare(a.offset(), b.offset()));
      ordered.addAll(bucket);
    }
    return ordered;
  }

  private Map<Partition, List<Run>> partition(List<LoggedRows> shares) {
    if (layout.spec().fields().isEmpty()) {
      List<Run> runs = new ArrayList<>(shares.size());
      for (LoggedRows share : shares) {
        runs.add(new Run(share, share.bytes().position(), 0, share.rowCount()));
      }
      return runs.isEmpty() ? Map.of() : Map.of(new Partition(List.of()), runs);
    }
    Map<Partition, List<Run>> partitions = new LinkedHashMap<>();
    Map<Field, Partitioner> partitioners = new HashMap<>();
    for (LoggedRows share : shares) {
      Partitioner partitioner =
          partitioners.computeIfAbsent(
              source(share), row -> new Partitioner(row, layout.schema(), layout.spec()));
      cutIntoRuns(share, partitioner, partitions);
    }
    return partitions;
  }

  private void cutIntoRuns(
      LoggedRows share, Partitioner partitioner, Map<Partition, List<Run>> to) {
    Field source = source(share);
    ByteBuffer rows = RowBytes.littleEndian(share.bytes());
    int at = rows.position();
    int start = at;
    int firstRow = 0;
    Partition current = partitioner.of(share, rows, at, 0);
    for (int row = 1; row < share.rowCount(); row++) {
      at = RowBytes.skip(source, rows, at);
      Partition next = partitioner.of(share, rows, at, row);
      if (!next.equals(current)) {
        runsOf(current, to).add(new Run(share, start, firstRow, row - firstRow));
        current = next;
        start = at;
        firstRow = row;
      }
    }
    runsOf(current, to).add(new Run(share, start, firstRow, share.rowCount() - firstRow));
  }

  private static List<Run> runsOf(Partition partition, Map<Partition, List<Run>> partitions) {
    return partitions.computeIfAbsent(partition, _ -> new ArrayList<>());
  }

  private EncodedFile write(Partition partition, List<Run> runs, ByteBufAllocator allocator) {
    int rowCount = 0;
    for (Run run : runs) {
      rowCount += run.rowCount;
    }
    int bucketColumn = target.leavesBefore(StreamLayout.BUCKET_COLUMN);
    int offsetColumn = target.leavesBefore(StreamLayout.OFFSET_COLUMN);
    try (ParquetFile file = new ParquetFile(target, bucketColumn, offsetColumn, rowCount)) {
      for (int i = 0; i < runs.size(); i++) {
        if (i % FETCHED_RUNS == 0) {
          fetch(runs.subList(i, Math.min(i + FETCHED_RUNS, runs.size())));
        }
        Run run = runs.get(i);
        LoggedRows share = run.share;
        ParquetFile.Place place =
            share.offset() == UNLOGGED
                ? null
                : new ParquetFile.Place(share.bucket(), share.offset() + run.firstRow);
        file.add(
            source(share), RowBytes.littleEndian(share.bytes()), run.start, run.rowCount, place);
      }
      return EncodedFile.of(file.finish(), layout, partition, allocator);
    }
  }

  /** The rows were logged a second ago, and in another order. */
  private void fetch(List<Run> runs) {
    for (Run run : runs) {
      ByteBuffer bytes = run.share.bytes();
      int rowBytes = bytes.remaining() / run.share.rowCount();
      // Most of a long row is a value that stays where it is.
      int length = rowBytes > FETCHED_ROW_BYTES ? 1 : rowBytes * run.rowCount;
      prefetch.range(bytes, run.start, Math.min(length, FETCHED_RUN_BYTES));
    }
  }

  private Field source(LoggedRows share) {
    Field source = sources.get(share.schemaId());
    if (source == null) {
      Schema schema = requireNonNull(layout.schemas().get(share.schemaId()), "the share's schema");
      source = Field.row(RowSchema.writtenColumns(schema), PartitionSpec.unpartitioned());
      sources.put(share.schemaId(), source);
    }
    return source;
  }
}
