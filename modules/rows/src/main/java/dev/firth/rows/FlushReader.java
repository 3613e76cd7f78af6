package dev.firth.rows;

import static java.util.Objects.requireNonNull;

import dev.firth.parquet.Assembler;
import dev.firth.parquet.BucketIndex;
import dev.firth.parquet.DecodedColumn;
import dev.firth.parquet.DecodedCursor;
import dev.firth.parquet.Leaf;
import dev.firth.parquet.LogTimes;
import dev.firth.parquet.PackedTimes;
import dev.firth.parquet.StoredFile;
import dev.firth.parquet.StoredFile.Range;
import dev.firth.parquet.StoredFile.StoredGroup;
import dev.firth.parquet.TimeBlock;
import dev.firth.parquet.Workspace;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.OffsetRows;
import dev.firth.rowformat.RowBytes;
import dev.firth.wire.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of chosen buckets back from a flushed or merged file. The caller fetches the
 * ranges that it names. A damaged file may cause any runtime exception. Safe for any thread.
 */
public final class FlushReader {
  /** Row groups that are not needed are fetched anyway, if that is cheaper than a request. */
  private static final int BRIDGED_BYTES = 128 << 10;

  /** The most bytes in a range of several row groups. */
  public static final int RANGE_BYTES = 4 << 20;

  /** More than nearly any flush, whose ranges are then all fetched at once. */
  private static final long DECODING_FETCH_BYTES = 48 << 20;

  private static final long FEW_LEVELS = 8 << 20;

  private final StoredFile file;
  private final int schemaId;
  private final List<Leaf> leaves;
  private final Field written;
  private final int bucketColumn;
  private final int offsetColumn;
  private final long rowBytes;

  /** Bytes of the file that begin at a position, and hold at least the range that was named. */
  public record Fetched(byte[] bytes, long position) {}

  /** Says where each row goes. */
  public interface Outputs {
    /** Null if the row is not wanted. */
    @Nullable OffsetRows of(int bucket, long offset);
  }

  /** The file must be in one of the layout's schemas. */
  public FlushReader(StreamLayout layout, StoredFile file) {
    Schema schema = ParquetMerger.schemaOf(layout, file);
    Field stored = Field.row(schema.columns(), layout.spec());
    this.file = file;
    this.schemaId = schema.schemaId();
    this.leaves = Leaf.of(stored);
    this.written = layout.row(schemaId);
    this.bucketColumn = stored.leavesBefore(StreamLayout.BUCKET_COLUMN);
    this.offsetColumn = stored.leavesBefore(StreamLayout.OFFSET_COLUMN);
    long valueBytes = file.plainBytes() - file.levelBytes();
    this.rowBytes = Math.ceilDiv(valueBytes + structureBytes(), file.rows());
  }

  /**
   * About how much of the rows is not values. A level takes at most a byte. Where there are very
   * many, most take a bit, or lie in a null struct and take nothing.
   */
  private long structureBytes() {
    long bitmaps = file.rows() * RowBytes.bitmapBytes(written.children.length);
    long asBits = Math.clamp(file.levelBytes() / Byte.SIZE, FEW_LEVELS, Limits.WRITE_BYTES);
    return Math.min(file.levelBytes(), Math.max(bitmaps, asBits));
  }

  /** The schema of the rows that it gives. */
  public int schemaId() {
    return schemaId;
  }

  /**
   * What {@link #index} needs: nothing if the footer has it, and else two columns of each group.
   */
  public List<Range> indexRanges() {
    List<Range> ranges = new ArrayList<>();
    for (StoredGroup group : file.buckets == null ? file.groups : List.<StoredGroup>of()) {
      long start = group.chunks().get(Math.min(bucketColumn, offsetColumn)).start();
      long end = group.chunks().get(Math.max(bucketColumn, offsetColumn)).end();
      ranges.add(new Range(start, Math.toIntExact(end - start)));
    }
    return ranges;
  }

  public BucketIndex index(List<Fetched> ranges) {
    if (file.buckets != null) {
      return BucketIndex.parse(file.buckets);
    }
    BucketIndex index = new BucketIndex();
    try (Workspace workspace = Workspace.borrow()) {
      for (int number = 0; number < file.groups.size(); number++) {
        StoredGroup group = file.groups.get(number);
        Bytes buckets = positions(group, bucketColumn, ranges.get(number), workspace);
        Bytes offsets = positions(group, offsetColumn, ranges.get(number), workspace);
        for (int row = 0; row < group.rows(); row++) {
          index.add(
              buckets.getInt(Integer.BYTES * row), offsets.getLong(Long.BYTES * row), 1, number);
        }
      }
    }
    return index;
  }

  /** Empty for a merged file, and for one that an earlier release flushed. */
  public Optional<LogTimes> times(int bucket) {
    return Optional.ofNullable(file.times.get(bucket));
  }

  /** What {@link #packedTimes} needs: nothing, unless it is a merged file. */
  public Optional<Range> timesRange(int bucket) {
    return Optional.ofNullable(file.timeBlocks.get(bucket)).map(TimeBlock::range);
  }

  /** A flushed or merged file's times. The rows that earlier releases flushed have none. */
  public PackedTimes packedTimes(int bucket, @Nullable Fetched range) {
    return range != null && file.timeBlocks.get(bucket) instanceof TimeBlock block
        ? block.in(range.bytes, range.position)
        : times(bucket).map(LogTimes::packed).orElse(PackedTimes.NONE);
  }

  /**
   * A time by which a bucket's rows had been logged, or {@link Long#MAX_VALUE} if some have none.
   */
  public long loggedByMs(BucketIndex.Entry rows) {
    if (file.timeBlocks.get(rows.bucket()) instanceof TimeBlock block) {
      return block.firstOffset() <= rows.from() ? block.latestMs() : Long.MAX_VALUE;
    }
    return times(rows.bucket()).map(times -> times.packed().latestMs()).orElse(Long.MAX_VALUE);
  }

  /** About how much memory a row takes once it is decoded. */
  public long rowBytes() {
    return rowBytes;
  }

  /** About how much memory this object takes. */
  public long memoryBytes() {
    return leaves.size() * (1_000 + 64L * file.groups.size())
        + file.times.values().stream().mapToLong(LogTimes::memoryBytes).sum()
        + 100L * file.timeBlocks.size()
        + (file.bytes == null ? 0 : file.bytes.length);
  }

  /** One pass over the row groups of some buckets. Its calls must not overlap. */
  public final class Decoding {
    private final BitSet groups = new BitSet();
    private final Collection<BucketIndex.Entry> wanted;

    /** By bucket. */
    private @Nullable OffsetRows[] outputs = {};

    private long from;
    private long to = Long.MAX_VALUE;

    public Decoding(Collection<BucketIndex.Entry> wanted) {
      this.wanted = wanted;
      wanted.forEach(entry -> groups.or(entry.groups));
    }

    /** Each must be fetched, and passed to {@link #add}. */
    public List<Range> ranges() {
      return rangesOf(groups);
    }

    /** The ranges, in sets of which each should be added before the next is fetched. */
    public List<List<Range>> turns() {
      return inTurns(ranges(), DECODING_FETCH_BYTES);
    }

    /** About the most memory that it takes at once. */
    public long memoryBytes() {
      return passBytes(turns())
          + (to < Long.MAX_VALUE
              ? 0
              : rowBytes * wanted.stream().mapToLong(BucketIndex.Entry::rows).sum());
    }

    public Decoding add(Range range, Fetched fetched) {
      if (outputs.length == 0) {
        allocate();
      }
      decodeGroups(
          groups.stream().mapToObj(file.groups::get),
          range,
          fetched,
          (bucket, offset) ->
              bucket < outputs.length && offset >= from && offset < to ? outputs[bucket] : null);
      return this;
    }

    /** By bucket, its rows in order. */
    public Map<Integer, OffsetRows> finish() {
      Map<Integer, OffsetRows> sorted = new TreeMap<>();
      for (BucketIndex.Entry entry : wanted) {
        int bucket = entry.bucket();
        sorted.put(bucket, OffsetRows.sorted(List.of(requireNonNull(outputs[bucket]))));
        outputs[bucket] = null;
      }
      return sorted;
    }

    /** In place of {@link #finish}, one bucket's rows in the order of the file. */
    public OffsetRows unsorted(int bucket) {
      return requireNonNull(outputs[bucket]);
    }

    private void allocate() {
      int highest = wanted.stream().mapToInt(BucketIndex.Entry::bucket).max().orElseThrow();
      outputs = new OffsetRows[highest + 1];
      for (BucketIndex.Entry entry : wanted) {
        outputs[entry.bucket()] =
            to < Long.MAX_VALUE
                ? OffsetRows.growing(from)
                : new OffsetRows(
                    entry.from(), entry.rows(), Math.toIntExact(entry.rows() * rowBytes));
      }
    }
  }

  /** A pass that keeps only a range of one bucket's offsets. Its memory does not count the rows. */
  public Decoding slice(BucketIndex.Entry bucket, long from, long to) {
    Decoding pass = new Decoding(List.of(bucket));
    pass.from = from;
    pass.to = to;
    return pass;
  }

  /** The ranges that have all the rows of some buckets, which must be in the index. */
  public List<Range> ranges(BucketIndex index, Collection<Integer> buckets) {
    BitSet groups = new BitSet();
    buckets.forEach(bucket -> groups.or(requireNonNull(index.get(bucket)).groups));
    return rangesOf(groups);
  }

  /** Sets of ranges that each have at most so many bytes, or else one range. */
  public static List<List<Range>> inTurns(List<Range> ranges, long mostBytes) {
    List<List<Range>> turns = new ArrayList<>();
    long room = 0;
    for (Range range : ranges) {
      if (turns.isEmpty() || range.length() > room) {
        turns.add(new ArrayList<>());
        room = mostBytes;
      }
      turns.getLast().add(range);
      room -= range.length();
    }
    return turns;
  }

  /** About how much memory it takes to fetch and decode such sets, without the rows. */
  public long passBytes(List<List<Range>> turns) {
    return file.groupBytes()
        + turns.stream()
            .mapToLong(turn -> turn.stream().mapToLong(Range::length).sum())
            .max()
            .orElse(0);
  }

  /** Offers every row of a range, in the file's order. */
  public void decode(Range range, Fetched fetched, Outputs outputs) {
    decodeGroups(file.groups.stream(), range, fetched, outputs);
  }

  private List<Range> rangesOf(BitSet groups) {
    List<Range> ranges = new ArrayList<>();
    for (StoredGroup group : groups.stream().mapToObj(file.groups::get).toList()) {
      boolean joins =
          !ranges.isEmpty()
              && group.start() - ranges.getLast().end() <= BRIDGED_BYTES
              && group.end() - ranges.getLast().position() <= RANGE_BYTES;
      long start = joins ? ranges.removeLast().position() : group.start();
      ranges.add(new Range(start, Math.toIntExact(group.end() - start)));
    }
    return ranges;
  }

  private void decodeGroups(
      Stream<StoredGroup> groups, Range range, Fetched fetched, Outputs outputs) {
    try (Workspace workspace = Workspace.borrow()) {
      groups
          .filter(group -> group.start() >= range.position() && group.end() <= range.end())
          .forEach(group -> decodeGroup(group, fetched, workspace, outputs));
    }
  }

  private void decodeGroup(
      StoredGroup group, Fetched fetched, Workspace workspace, Outputs outputs) {
    Bytes buckets = positions(group, bucketColumn, fetched, workspace);
    Bytes offsets = positions(group, offsetColumn, fetched, workspace);
    int window = group.window(leaves.size());
    List<DecodedCursor> columns = new ArrayList<>();
    for (int i = 0; i < leaves.size(); i++) {
      if (i != bucketColumn && i != offsetColumn) {
        columns.add(new DecodedCursor(column(group, i, fetched, workspace, window)));
      }
    }
    Assembler assembler = new Assembler(written, columns);
    List<DecodedCursor> growing = columns.stream().filter(DecodedCursor::mayHaveHugeRows).toList();
    int skipped = 0;
    for (int row = 0; row < group.rows(); row++) {
      long offset = offsets.getLong(Long.BYTES * row);
      OffsetRows rows = outputs.of(buckets.getInt(Integer.BYTES * row), offset);
      if (rows == null) {
        skipped++;
        continue;
      }
      if (skipped > 0) {
        skipRows(columns, skipped);
        skipped = 0;
      }
      assembler.writeRow(rows.output());
      rows.endRow(offset);
      growing.forEach(DecodedCursor::endRow);
    }
    for (DecodedCursor column : columns) {
      column.skipLastRows(skipped);
    }
  }

  private static void skipRows(List<DecodedCursor> columns, int rows) {
    for (DecodedCursor column : columns) {
      column.skipRows(rows);
    }
  }

  private Bytes positions(StoredGroup group, int column, Fetched fetched, Workspace workspace) {
    Bytes values = column(group, column, fetched, workspace, DecodedColumn.WHOLE).values;
    if (values.size() != group.rows() * leaves.get(column).width()) {
      throw new IllegalArgumentException("Not every row has a bucket and an offset");
    }
    return values;
  }

  private DecodedColumn column(
      StoredGroup group, int column, Fetched from, Workspace workspace, int window) {
    return DecodedColumn.of(
        leaves.get(column),
        group.chunks().get(column),
        from.bytes,
        from.position,
        workspace,
        window);
  }
}
