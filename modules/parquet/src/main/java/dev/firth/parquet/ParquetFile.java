package dev.firth.parquet;

import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.ColumnBatch;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Swelling;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows, in row groups that end where the caller says. */
public final class ParquetFile implements AutoCloseable {
  /** The version changes when Firth's own reader could no longer read what is written. */
  public static final String CREATED_BY = "firth version 1";

  /** Most of a longer row is likely to be a value that stays where it is until the file's end. */
  public static final int SHORT_ROW_BYTES = 1 << 10;

  /** Columns are asked whether their page is full after this many bytes or levels. */
  private static final int STRIDE = 64 << 10;

  private static final int STRIDE_ROWS = 1024;

  /** Columns start with room for this many values between them, as many may stay empty. */
  private static final int FIRST_LEVELS = 1 << 18;

  /** For the dictionaries that a file's columns keep from page to page, at 4 kB or more each. */
  static final long DICTIONARY_BYTES = 32 << 20;

  /** What a finished chunk takes in memory, without its pages and its name. */
  private static final int CHUNK_BYTES = 400;

  private static final int FOOTER_BYTES_PER_CHUNK = 100;

  /** Compaction and erasure read no footer of over 16 MiB. */
  private static final int MOST_FOOTER_BYTES = 12 << 20;

  /** What a row's {@code _bucket} and {@code _offset} hold, which its own bytes lack. */
  public record Place(int bucket, long offset) {}

  private final Field row;
  private final int bucketColumn;
  private final int offsetColumn;
  private final Workspace workspace = Workspace.borrow();
  private final long dictionaryBytes;

  /** One less than the rows in a stride, which are never more than those in a page. */
  private final int strideMask;

  private final Column[] columns;
  private final Chunk[] chunks;
  private final IdentityHashMap<Field, Shredder> shredders = new IdentityHashMap<>(2);
  private @Nullable Field currentSource;
  private @Nullable Shredder current;
  private final List<RowGroup> groups = new ArrayList<>();
  private final Parts bytes = Parts.of(Footer.magic());
  private final BucketIndex buckets = new BucketIndex();
  private int rows;
  private int groupFirstRow;
  private @Nullable Column sortColumn;
  private final Bytes lastKey = new Bytes(32);
  private boolean lastHadOneKey;
  private long sinceStride;

  /** The size of the rows so far, and about how much memory their pages and groups take. */
  private long addedBytes;

  private long heldBytes;
  private boolean footerIsFull;
  private long mostExcessBytes = Long.MAX_VALUE;

  /** The rows' buffers must not change until the file has been copied. */
  public ParquetFile(Field row, int bucketColumn, int offsetColumn, int expectedRows) {
    this(row, bucketColumn, offsetColumn, expectedRows, Column.LONG_VALUE, DICTIONARY_BYTES);
  }

  /** A file for rows that were never in a log, and whose buffers are used again at once. */
  public static ParquetFile copying(Field row) {
    ParquetFile file = new ParquetFile(row, -1, -1, STRIDE_ROWS, Integer.MAX_VALUE, Long.MAX_VALUE);
    for (Chunk chunk : file.chunks) {
      chunk.hurry();
    }
    return file;
  }

  private ParquetFile(
      Field row,
      int bucketColumn,
      int offsetColumn,
      int expectedRows,
      int longValue,
      long dictionaryBytes) {
    this.dictionaryBytes = dictionaryBytes;
    this.row = row;
    this.bucketColumn = bucketColumn;
    this.offsetColumn = offsetColumn;
    List<Leaf> leaves = Leaf.of(row);
    this.columns = new Column[leaves.size()];
    this.chunks = new Chunk[leaves.size()];
    this.strideMask =
        Math.min(STRIDE_ROWS, Integer.highestOneBit(Column.pageLevels(columns.length))) - 1;
    int firstRows = Math.min(expectedRows, FIRST_LEVELS / columns.length);
    for (int i = 0; i < columns.length; i++) {
      columns[i] = new Column(leaves.get(i), firstRows, longValue);
      chunks[i] = new Chunk(leaves.get(i), workspace, false);
    }
  }

  /** Makes the file {@linkplain #isFull full} once its memory has so large an {@link #excess}. */
  public void limitExcess(long bytes) {
    mostExcessBytes = bytes;
  }

  /**
   * By how much a size is more than the rows so far explain. A null struct or item is one bit of a
   * row, but a level in each column under it, so there is no bound on this. It is below 0 for
   * nearly all files.
   */
  public long excess(long bytes) {
    return bytes - 2 * addedBytes - (long) rows * (Integer.BYTES + Long.BYTES);
  }

  public boolean isFull() {
    return excess(heldBytes) > mostExcessBytes || footerIsFull;
  }

  /**
   * Adds checked rows, which start at the given index, until it {@link #isFull}. Their fields find
   * their columns by ID. Answers with how many it has taken, which is at least one.
   *
   * @param rowBytes about how long a row is. Only the speed depends on it.
   * @param place the first row's, or null if they were never in a log
   */
  public int add(
      Field source,
      ByteBuffer littleEndian,
      int start,
      int count,
      int rowBytes,
      @Nullable Place place) {
    Shredder shredder = shredderOf(source);
    int firstRow = rows;
    int at = start;
    lastKey.truncate(0);
    lastHadOneKey = true;
    do {
      int fromRow = rows;
      int keysFrom = sortColumn == null ? 0 : sortColumn.values.size();
      int strideRows = Math.min(firstRow + count - rows, STRIDE_ROWS);
      int copiedBytes = rowBytes > SHORT_ROW_BYTES ? 0 : Math.min(rowBytes * strideRows, STRIDE);
      shredder.open(littleEndian, at, Math.min(copiedBytes, littleEndian.limit() - at));
      at = addStride(shredder, at, firstRow + count);
      if (place != null) {
        columns[bucketColumn].count(fromRow, rows, place.bucket, 0);
        columns[offsetColumn].count(fromRow, rows, place.offset + fromRow - firstRow, 1);
      }
      lastHadOneKey &= sortColumn != null && sortColumn.repeats(keysFrom, lastKey);
      if (strideIsOver()) {
        sinceStride = 0;
        cutPages(false);
      }
    } while (rows < firstRow + count && !isFull());
    if (place != null) {
      buckets.add(place.bucket, place.offset, rows - firstRow, groups.size());
    }
    return rows - firstRow;
  }

  /** Adds rows by column, to a {@link #copying} file. */
  public void add(Field source, ColumnBatch batch) {
    shredderOf(source).shred(batch, rows);
    rows += batch.rows();
    cutPages(false);
  }

  /** Says that the rows will come in order of the column with this place among the leaves. */
  public void sortedBy(int column) {
    chunks[column].markSortKey();
    sortColumn = columns[column];
  }

  /** True only if the rows of the last {@link #add} all had the same value in that column. */
  public boolean lastHadOneKey() {
    return lastHadOneKey;
  }

  /** How many rows the open row group has. */
  public int groupRows() {
    return rows - groupFirstRow;
  }

  /** Ends the row group, if it has a row. */
  public void endGroup() {
    if (rows == groupFirstRow) {
      return;
    }
    if (sortColumn != null && isMostlyLongValues()) {
      Arrays.stream(chunks).forEach(Chunk::leaveUncompressed);
    }
    cutPages(true);
    List<Chunk.Written> written = new ArrayList<>(chunks.length);
    for (int i = 0; i < chunks.length; i++) {
      written.add(chunks[i].finish(bytes));
      chunks[i] = chunks[i].next();
    }
    groups.add(new RowGroup(rows - groupFirstRow, written));
    groupFirstRow = rows;
    heldBytes += (long) CHUNK_BYTES * chunks.length + row.pathBytes;
    long footerBytes = (long) FOOTER_BYTES_PER_CHUNK * chunks.length + row.pathBytes;
    footerIsFull = (groups.size() + 1) * footerBytes > MOST_FOOTER_BYTES;
  }

  /** The file must have a row. */
  public FinishedFile finish() {
    endGroup();
    boolean indexed = groups.size() > 1 && !buckets.entries().isEmpty();
    return new FinishedFile(row, groups, bytes, indexed ? buckets : null);
  }

  @Override
  public void close() {
    workspace.close();
  }

  /**
   * In a group of a few dozen frames, the other columns have a few hundred bytes each. Compressing
   * those would save under a hundredth of the file, and take a third of the encoder's time.
   */
  private boolean isMostlyLongValues() {
    long longBytes = 0;
    long otherBytes = 0;
    for (Column column : columns) {
      longBytes += column.tails.isEmpty() ? 0 : column.plainBytes();
      otherBytes += column.tails.isEmpty() ? column.plainBytes() : 0;
    }
    return longBytes > Math.max(64 << 10, 64 * otherBytes);
  }

  private Shredder shredderOf(Field source) {
    if (current == null || source != currentSource) {
      endRuns();
      current =
          shredders.computeIfAbsent(
              source, _ -> new Shredder(source, row, columns, workspace.rows()));
      currentSource = source;
    }
    return current;
  }

  private int addStride(Shredder shredder, int start, int toRow) {
    int at = start;
    do {
      int end = shredder.shred(at, rows++);
      sinceStride += end - at + shredder.takeNestedLevels();
      at = end;
    } while (rows < toRow && !strideIsOver());
    addedBytes += at - start;
    return at;
  }

  private boolean strideIsOver() {
    return sinceStride >= STRIDE || (rows & strideMask) == 0;
  }

  private void endRuns() {
    if (current != null) {
      current.endRuns(rows);
    }
  }

  private void cutPages(boolean last) {
    endRuns();
    long room = last ? 0 : dictionaryBytes;
    long levels = 0;
    for (int i = 0; i < columns.length; i++) {
      Column column = columns[i];
      column.fillTo(rows);
      levels += column.defs.size() + column.reps.size();
      if (last ? column.defs.size() > 0 : column.pageIsFull(columns.length)) {
        heldBytes += chunks[i].addPage(column, last);
        column.trim(columns.length);
      }
      room -= chunks[i].keepDictionaryWithin(room);
    }
    // Their arrays may be twice as long, and double again within the next stride.
    Swelling.needing(3 * levels);
  }
}
