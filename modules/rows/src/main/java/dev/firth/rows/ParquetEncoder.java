package dev.firth.rows;

import dev.firth.parquet.FinishedFile;
import dev.firth.parquet.GroupSize;
import dev.firth.parquet.LogTimes;
import dev.firth.parquet.ParquetFile;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.Prefetch;
import dev.firth.rowformat.RowBytes;
import dev.firth.rows.PartitionIndex.Group;
import dev.firth.rows.PartitionIndex.Run;
import dev.firth.rows.Partitioner.Partition;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Metrics;

/**
 * Turns checked rows into one Parquet file for each Iceberg partition, in the layout's current
 * schema, with its rows ordered by key and then offset, in row groups that a query for one key can
 * skip. Rows that were never logged keep their order, in one row group. The files can be made a few
 * at a time, by any number of threads at once.
 */
public final class ParquetEncoder {
  /** The offset of imported rows, whose {@code _bucket} and {@code _offset} are null. */
  static final long UNLOGGED = -1;

  private static final Partition NO_PARTITION = new Partition(List.of());

  /** A flush's columns hold one row group at a time, and start with room for so many rows. */
  private static final int USUAL_GROUP_ROWS = 2_048;

  private static final int ROW_HEAD_BYTES = 128;
  private static final int FETCHED_RUN_BYTES = 8 << 10;

  /**
   * For how many columns a flush's files have metrics between them. Many files are small ones, and
   * full metrics would outweigh their rows until compaction merges them.
   */
  private static final int METRICS_PER_FLUSH = 256 * FinishedFile.METRICS_COLUMNS;

  private final StreamLayout layout;
  private final List<LoggedRows> shares;
  private final Field target;
  private final int bucketColumn;
  private final int offsetColumn;
  private final Set<Integer> filteredFields;
  private final int metricsColumns;
  private final boolean flush;
  private final AtomicBoolean mixedKeys;

  /** The constructor compiles every share's schema, so that later threads only read this. */
  private final Map<Integer, Field> sources = new HashMap<>();

  private final PartitionIndex index = new PartitionIndex();

  /** The shares' buffers must stay valid for as long as files are asked for. */
  public ParquetEncoder(StreamLayout layout, List<LoggedRows> unordered) {
    this(layout, unordered, new AtomicBoolean());
  }

  /**
   * Most shares have one key, so they are sorted by their first, which spares a pass over all rows.
   * If one turns out to have more, its file is begun again.
   *
   * @param mixedKeys is then set. A table's flushes share it, so that only one is begun in vain.
   */
  public ParquetEncoder(StreamLayout layout, List<LoggedRows> unordered, AtomicBoolean mixedKeys) {
    this.mixedKeys = mixedKeys;
    this.layout = layout;
    this.shares = inOrder(unordered);
    this.target = Field.row(layout.schema().columns(), layout.spec());
    this.bucketColumn = target.leavesBefore(StreamLayout.BUCKET_COLUMN);
    this.offsetColumn = target.leavesBefore(StreamLayout.OFFSET_COLUMN);
    this.filteredFields = EncodedFile.filteredFields(layout);
    PartitionFinder finder = new PartitionFinder(layout, sources);
    Indexer indexer = new Indexer();
    for (LoggedRows share : shares) {
      finder.partitioner(share).forEachRun(share, indexer);
      indexer.share++;
    }
    this.flush = !shares.isEmpty() && shares.getFirst().offset() != UNLOGGED;
    this.metricsColumns =
        Math.min(FinishedFile.METRICS_COLUMNS, METRICS_PER_FLUSH / (flush ? files() : 1));
  }

  private final class Indexer implements Partitioner.RunAction {
    int share;

    @Override
    public void accept(Partition partition, int start, int firstRow, int rowCount) {
      index.add(partition, share, start, firstRow, rowCount);
    }
  }

  /** All the files at once. The shares' buffers are not used once this has returned. */
  public static List<EncodedFile> encode(
      StreamLayout layout, List<LoggedRows> shares, ByteBufAllocator allocator) {
    ParquetEncoder encoder = new ParquetEncoder(layout, shares);
    return encoder.encode(0, encoder.files(), allocator);
  }

  /** How many files there are, if partitions that have the same hash are counted as one. */
  public int files() {
    return index.groups();
  }

  /** How many columns each file has. */
  public int columns() {
    return target.leaves;
  }

  /** The files whose numbers are {@code from} up to, but not including, {@code to}. */
  public List<EncodedFile> encode(int from, int to, ByteBufAllocator allocator) {
    PartitionFinder finder = new PartitionFinder(layout, sources);
    List<EncodedFile> files = new ArrayList<>();
    try {
      for (int number = from; number < to; number++) {
        index
            .group(number)
            .split(run -> partitionOf(run, finder))
            .forEach(part -> files.add(write(part.partition(), part.runs(), finder, allocator)));
      }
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
    return new StreamLayout(Map.of(id, schema.schema()), id, schema.spec(), StreamLayout.NO_KEY, 1);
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

  private Partition partitionOf(Run run, PartitionFinder finder) {
    if (layout.spec().fields().isEmpty()) {
      return NO_PARTITION;
    }
    LoggedRows share = shares.get(run.share());
    ByteBuffer rows = RowBytes.littleEndian(share.bytes());
    return finder.partitioner(share).of(share, rows, run.start(), run.firstRow());
  }

  private EncodedFile write(
      Partition partition, Group group, PartitionFinder finder, ByteBufAllocator allocator) {
    boolean byFirstKey = layout.hasKey() && !mixedKeys.get();
    int firstRows = flush ? Math.min(group.rowCount(), USUAL_GROUP_ROWS) : group.rowCount();
    try (ParquetFile file = new ParquetFile(target, bucketColumn, offsetColumn, firstRows)) {
      if (!flush) {
        group.forEach(run -> addUnlogged(run, file, finder));
      } else if (!addSorted(group, file, finder, byFirstKey)) {
        mixedKeys.set(true);
        return write(partition, group, finder, allocator);
      }
      FinishedFile finished = file.finish();
      Metrics metrics = finished.metrics(metricsColumns, filteredFields);
      LogTimes.Writer times = new LogTimes.Writer();
      group.forEach(run -> times.add(shares.get(run.share()), run.firstRow()));
      return new EncodedFile(finished.copy(allocator, times), layout.spec(), partition, metrics);
    }
  }

  /** Gives up, and answers false, if a share that was placed by its first key has another. */
  private boolean addSorted(
      Group group, ParquetFile file, PartitionFinder finder, boolean byFirstKey) {
    file.sortedBy(target.leavesBefore(target.children[target.indexOf(layout.sortFieldId())].name));
    KeyRuns section = new KeyRuns(layout.keyFieldId());
    Prefetch prefetch = new Prefetch();
    Iterator<Run> ahead = group.iterator();
    int taken = 0;
    for (Run whole : group) {
      if (taken++ % Prefetch.RANGES == 0) {
        for (int i = 0; i < Prefetch.RANGES && ahead.hasNext(); i++) {
          Run run = ahead.next();
          LoggedRows share = shares.get(run.share());
          int bytes = byFirstKey ? 0 : share.meanRowBytes() * run.rowCount();
          prefetch.add(share.bytes(), run.start(), fetchedBytes(bytes, run.rowCount()));
        }
        prefetch.fetch();
      }
      LoggedRows share = shares.get(whole.share());
      if (byFirstKey && KeyRuns.isShortShare(whole, share) && !section.isFull()) {
        section.addByFirstKey(whole, share, finder.source(share));
        continue;
      }
      Run left = section.add(whole, share, finder.source(share));
      while (left.rowCount() > 0) {
        if (!addSection(section, file, byFirstKey)) {
          return false;
        }
        section = new KeyRuns(layout.keyFieldId());
        left = section.add(left, share, finder.source(share));
      }
    }
    return addSection(section, file, byFirstKey);
  }

  private boolean addSection(KeyRuns section, ParquetFile file, boolean checkKeys) {
    GroupSize size = GroupSize.ofFlush(section.bytes(), target.leaves);
    KeyRuns.Keyed[] runs = section.sorted();
    Prefetch prefetch = new Prefetch();
    long groupBytes = 0;
    for (int i = 0; i < runs.length; i++) {
      if (i % Prefetch.RANGES == 0) {
        for (int j = i; j < Math.min(i + Prefetch.RANGES, runs.length); j++) {
          KeyRuns.Keyed run = runs[j];
          prefetch.add(run.rows(), run.start(), fetchedBytes(run.bytes(), run.rowCount()));
        }
        prefetch.fetch();
      }
      KeyRuns.Keyed next = runs[i];
      if (size.mayEnd(groupBytes)
          && (size.mustEnd(groupBytes) || !section.sameKey(runs[i - 1], next))) {
        file.endGroup();
        groupBytes = size.excess(groupBytes);
      }
      int rowBytes = Math.ceilDiv(next.bytes(), next.rowCount());
      ParquetFile.Place place = new ParquetFile.Place(next.bucket(), next.offset());
      file.add(next.source(), next.rows(), next.start(), next.rowCount(), rowBytes, place);
      if (checkKeys && !file.lastHadOneKey()) {
        return false;
      }
      groupBytes += next.bytes();
    }
    file.endGroup();
    return true;
  }

  private void addUnlogged(Run run, ParquetFile file, PartitionFinder finder) {
    LoggedRows share = shares.get(run.share());
    ByteBuffer rows = RowBytes.littleEndian(share.bytes());
    file.add(finder.source(share), rows, run.start(), run.rowCount(), share.meanRowBytes(), null);
  }

  /**
   * How much of a run to bring into the cache, as the rows were logged a second ago and in another
   * order. Long rows are read only at their start, until the file is copied.
   */
  private static int fetchedBytes(int bytes, int rows) {
    int wanted = bytes > (long) rows * ParquetFile.SHORT_ROW_BYTES ? 0 : bytes;
    return Math.min(Math.max(wanted, ROW_HEAD_BYTES), FETCHED_RUN_BYTES);
  }
}
