package dev.firth.rows;

import static java.util.Objects.requireNonNull;

import dev.firth.parquet.FinishedFile;
import dev.firth.parquet.LogTimes;
import dev.firth.parquet.ParquetFile;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.RowBytes;
import dev.firth.rows.PartitionIndex.Group;
import dev.firth.rows.PartitionIndex.Run;
import dev.firth.rows.Partitioner.Partition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Turns checked rows into a Parquet file for each Iceberg partition, in the layout's current
 * schema, with its rows ordered by key and then offset, in row groups that a query for one key can
 * skip. Rows that were never logged keep their order, in one row group. The files can be made a few
 * at a time, by any number of threads at once.
 *
 * <p>Nulls can make a file far larger than its rows. So a partition whose file swells gets several
 * (see {@link Batch}), and rows may keep an earlier schema (see {@link Stretches}).
 */
public final class ParquetEncoder {
  /** The offset of imported rows, whose {@code _bucket} and {@code _offset} are null. */
  static final long UNLOGGED = -1;

  private static final Partition NO_PARTITION = new Partition(List.of());

  /** A flush's columns hold one row group at a time, and start with room for so many rows. */
  private static final int USUAL_GROUP_ROWS = 2_048;

  /** The {@linkplain ParquetFile#excess excess} that {@link Batch#first} allows. */
  private static final long FIRST_EXCESS_BYTES = 4 << 20;

  /** The same for {@link Batch#next}. */
  public static final long MOST_EXCESS_BYTES = 32 << 20;

  /**
   * For how many columns a flush's files have metrics between them. Many files are small ones, and
   * full metrics would outweigh their rows until compaction merges them.
   */
  private static final int METRICS_PER_FLUSH = 256 * FinishedFile.METRICS_COLUMNS;

  private final StreamLayout layout;
  private final List<LoggedRows> shares;
  private final int columns;
  private final Set<Integer> filteredFields;
  private final int metricsColumns;
  private final boolean flush;
  private final AtomicBoolean mixedKeys;

  /** The constructor compiles every share's schema, so that later threads only read this. */
  private final Map<Integer, Field> sources = new HashMap<>();

  private final List<Planned> planned = new ArrayList<>();

  /** A file's schema, and the places among its leaves of the two columns that Firth fills in. */
  private record Target(Field row, int bucketColumn, int offsetColumn) {
    static Target of(StreamLayout layout, int schemaId) {
      Schema schema = requireNonNull(layout.schemas().get(schemaId));
      Field row = Field.row(schema.columns(), layout.spec());
      return new Target(
          row,
          row.leavesBefore(StreamLayout.BUCKET_COLUMN),
          row.leavesBefore(StreamLayout.OFFSET_COLUMN));
    }
  }

  /** The rows of the partitions that have one hash, in one stretch. */
  private record Planned(Target target, Group runs) {}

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
    this.filteredFields = EncodedFile.filteredFields(layout);
    PartitionFinder finder = new PartitionFinder(layout, sources);
    Stretches stretches = new Stretches(layout);
    Map<Stretches.Stretch, PartitionIndex> indexes = new LinkedHashMap<>();
    Indexer indexer = new Indexer();
    Stretches.Stretch last = null;
    for (LoggedRows share : shares) {
      Stretches.Stretch stretch = stretches.next(share, finder.source(share));
      if (!stretch.equals(last)) {
        indexer.index = indexes.computeIfAbsent(stretch, _ -> new PartitionIndex());
        last = stretch;
      }
      finder.partitioner(share).forEachRun(share, indexer);
      indexer.share++;
    }
    Map<Integer, Target> targets = new HashMap<>();
    indexes.forEach(
        (stretch, index) -> {
          Target target = targets.computeIfAbsent(stretch.schemaId(), id -> Target.of(layout, id));
          for (int number = 0; number < index.groups(); number++) {
            planned.add(new Planned(target, index.group(number)));
          }
        });
    this.columns = targets.values().stream().mapToInt(target -> target.row.leaves).max().orElse(0);
    this.flush = !shares.isEmpty() && shares.getFirst().offset() != UNLOGGED;
    this.metricsColumns =
        Math.min(FinishedFile.METRICS_COLUMNS, METRICS_PER_FLUSH / (flush ? files() : 1));
  }

  private static final class Indexer implements Partitioner.RunAction {
    PartitionIndex index = new PartitionIndex();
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
    Batch batch = encoder.batch(0, encoder.files());
    List<EncodedFile> files = batch.first(allocator);
    try {
      while (batch.hasMore()) {
        files.addAll(batch.next(allocator));
      }
      return files;
    } catch (RuntimeException | OutOfMemoryError failure) {
      files.forEach(file -> file.bytes().release());
      throw failure;
    }
  }

  /**
   * How many files there are, if none swells, and partitions that have the same hash are counted as
   * one.
   */
  public int files() {
    return planned.size();
  }

  /** How many columns a file has, at most. */
  public int columns() {
    return columns;
  }

  /** The files whose numbers are {@code from} up to, but not including, {@code to}. */
  public Batch batch(int from, int to) {
    return new Batch(planned.subList(from, to).iterator());
  }

  /**
   * Some of the files, which are made in steps of bounded memory. The {@link #first} step makes all
   * of them, unless they swell. Its calls must not overlap.
   */
  public final class Batch {
    private final PartitionFinder finder = new PartitionFinder(layout, sources);
    private final Iterator<Planned> unopened;
    private final Queue<Output> open = new ArrayDeque<>();

    /** That of the files of the step that is under way. */
    private long excessBytes;

    private Batch(Iterator<Planned> unopened) {
      this.unopened = unopened;
    }

    public boolean hasMore() {
      return !open.isEmpty() || unopened.hasNext();
    }

    /** The files before the first that swells, which may be none. It keeps nothing of that one. */
    public List<EncodedFile> first(ByteBufAllocator allocator) {
      return step(true, allocator);
    }

    /** At least one more file. Between these steps it keeps the order of a partition's rows. */
    public List<EncodedFile> next(ByteBufAllocator allocator) {
      return step(false, allocator);
    }

    private List<EncodedFile> step(boolean first, ByteBufAllocator allocator) {
      List<EncodedFile> files = new ArrayList<>();
      excessBytes = 0;
      try {
        while (hasMore() && excessBytes < FIRST_EXCESS_BYTES) {
          if (open.isEmpty()) {
            Planned next = unopened.next();
            next.runs
                .split(run -> partitionOf(run, finder))
                .forEach(part -> open.add(new Output(next.target, part)));
          }
          Output output = open.element();
          EncodedFile file = first ? output.whole(allocator) : output.piece(allocator);
          if (file == null) {
            break;
          }
          files.add(file);
          if (!output.ended) {
            break;
          }
          open.remove();
        }
        return files;
      } catch (RuntimeException | OutOfMemoryError failure) {
        files.forEach(file -> file.bytes().release());
        throw failure;
      }
    }

    /** The file, or the files, of one partition. */
    private final class Output {
      private final Target target;
      private final PartitionIndex.Part part;
      private @Nullable SortedRuns rest;
      boolean ended;

      Output(Target target, PartitionIndex.Part part) {
        this.target = target;
        this.part = part;
      }

      /** All the rows in one file, or null if that swells. */
      @Nullable EncodedFile whole(ByteBufAllocator allocator) {
        try (ParquetFile file = begin(FIRST_EXCESS_BYTES)) {
          SortedRuns.End end = SortedRuns.End.NO_MORE_ROWS;
          if (flush) {
            end = sorted(layout.hasKey() && !mixedKeys.get()).fill(file, target.row);
          } else {
            part.runs().forEach(run -> addUnlogged(run, file, finder));
          }
          if (end != SortedRuns.End.MIXED_KEYS) {
            ended = end == SortedRuns.End.NO_MORE_ROWS;
            return ended ? finish(file, allocator) : null;
          }
        }
        mixedKeys.set(true);
        return whole(allocator);
      }

      /** As many of the next rows as one file may hold. */
      @Nullable EncodedFile piece(ByteBufAllocator allocator) {
        if (!flush) {
          return whole(allocator);
        } else if (rest == null) {
          rest = sorted(false);
        }
        try (ParquetFile file = begin(MOST_EXCESS_BYTES)) {
          ended = rest.fill(file, target.row) == SortedRuns.End.NO_MORE_ROWS;
          return finish(file, allocator);
        }
      }

      private SortedRuns sorted(boolean byFirstKey) {
        return new SortedRuns(layout.keyFieldId(), shares, part.runs(), finder, byFirstKey);
      }

      private ParquetFile begin(long mostExcessBytes) {
        Field row = target.row;
        int rows = part.runs().rowCount();
        int firstRows = flush ? Math.min(rows, USUAL_GROUP_ROWS) : rows;
        ParquetFile file =
            new ParquetFile(row, target.bucketColumn, target.offsetColumn, firstRows);
        if (flush) {
          file.sortedBy(row.leavesBefore(row.children[row.indexOf(layout.sortFieldId())].name));
          file.limitExcess(mostExcessBytes);
        }
        return file;
      }

      /** Each of a partition's files has the times of all its rows. */
      private EncodedFile finish(ParquetFile file, ByteBufAllocator allocator) {
        FinishedFile finished = file.finish();
        Metrics metrics = finished.metrics(metricsColumns, filteredFields);
        LogTimes.Writer times = new LogTimes.Writer();
        part.runs().forEach(run -> times.add(shares.get(run.share()), run.firstRow()));
        ByteBuf bytes = finished.copy(allocator, times);
        excessBytes += file.excess(bytes.readableBytes());
        return new EncodedFile(bytes, layout.spec(), part.partition(), metrics);
      }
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

  private void addUnlogged(Run run, ParquetFile file, PartitionFinder finder) {
    LoggedRows share = shares.get(run.share());
    ByteBuffer rows = RowBytes.littleEndian(share.bytes());
    file.add(finder.source(share), rows, run.start(), run.rowCount(), share.meanRowBytes(), null);
  }
}
