package dev.firth.parquet;

import dev.firth.rowformat.Kind;
import dev.firth.rowformat.SortKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A decoded row group that gives out its rows in order of key, a run at a time. A run's rows have
 * one key and consecutive offsets, as a write's mostly do. Releases up to 0.3.0 flushed rows in
 * order of bucket, so such a group is sorted first.
 */
final class SortedGroup implements Comparable<SortedGroup> {
  /** Pages and row groups end between runs, so a run stays short. */
  private static final int RUN_ROWS = 64;

  /** None once all the rows have been given out, as only the last key is still needed. */
  private DecodedColumn[] columns;

  private final int keyColumn;
  private final int offsetColumn;

  /** The rows that are still to be left out of all the columns but those two. */
  private final BitSet omitted;

  /** The place in those columns of the next row. */
  private int position;

  private final SortKeys keys = new SortKeys();

  /** Where each run starts, and lastly the number of rows; and the number of each run's key. */
  private int[] firstRows = new int[16];

  private int[] keyNumbers = new int[16];
  private int runs;
  private int next;

  private SortedGroup(DecodedColumn[] columns, int rows, int key, int offset, BitSet omitted) {
    this.omitted = omitted;
    this.keyColumn = key;
    this.columns = columns;
    this.offsetColumn = offset;
    ByteBuffer values = columns[key].values.view();
    int at = 0;
    for (int row = 0; row < rows; row++) {
      int end = columns[key].endOfValue(at);
      addKey(columns[key].leaf, values, at, end);
      at = end;
      if (!keys.dropRepeat()
          || row - firstRows[runs - 1] == RUN_ROWS
          || offsetOf(row) != offsetOf(row - 1) + 1) {
        beginRun(row);
      }
    }
    firstRows[runs] = rows;
  }

  /**
   * The two indexes are places among the columns. Those must be whole, and hold no null.
   *
   * @param omitted the rows to leave out, which must not be all
   * @param whole whether the other columns are too. If not, the rows stay in the order they have.
   */
  static SortedGroup of(
      DecodedColumn[] columns, int allRows, int key, int offset, BitSet omitted, boolean whole) {
    int rows = allRows - omitted.cardinality();
    if (rows < allRows) {
      int[] starts = IntStream.rangeClosed(0, allRows).toArray();
      int[] kept = IntStream.range(0, allRows).filter(at -> !omitted.get(at)).toArray();
      Arrays.setAll(
          columns,
          i -> whole || i == key || i == offset ? columns[i].reordered(starts, kept) : columns[i]);
    }
    SortedGroup found = new SortedGroup(columns, rows, key, offset, whole ? new BitSet() : omitted);
    if (!whole || found.isSorted()) {
      return found;
    }
    int[] keyFirstRows = new int[found.keys.size() + 1];
    for (int run = found.runs - 1; run >= 0; run--) {
      keyFirstRows[found.keyNumbers[run]] = found.firstRows[run];
    }
    keyFirstRows[found.keys.size()] = rows;
    int[] order = found.keys.sorted();
    Arrays.setAll(columns, i -> columns[i].reordered(keyFirstRows, order));
    return new SortedGroup(columns, rows, key, offset, new BitSet());
  }

  boolean isEmpty() {
    return next == runs;
  }

  /**
   * Extends the next run over those that have its key and come before the other group's next run. A
   * gateway's write has a row or two of each key, and moving each by itself would be slow.
   */
  void joinRunsBefore(@Nullable SortedGroup other) {
    int first = firstRows[next];
    while (next + 1 < runs
        && keyNumbers[next + 1] == keyNumbers[next]
        && firstRows[next + 2] - first <= RUN_ROWS
        && (other == null || compare(next + 1, other) < 0)) {
      next++;
    }
    firstRows[next] = first;
  }

  int nextRows() {
    return firstRows[next + 1] - firstRows[next];
  }

  /**
   * Moves the next run to the end of the given columns, and returns its size in bytes.
   *
   * @param afterRow is told a column's place after each of its rows that may have been huge
   */
  long moveRun(Column[] into, IntConsumer afterRow) {
    int rows = nextRows();
    long bytes = 0;
    for (int moved = 0; moved < rows; ) {
      skipOmitted();
      int count = omitted.isEmpty() ? rows : 1;
      while (moved + count < rows && !omitted.get(position + count)) {
        count++;
      }
      for (int i = 0; i < columns.length; i++) {
        if (!columns[i].mayHaveHugeRows()) {
          bytes += columns[i].moveRows(count, into[i]);
          continue;
        }
        for (int row = 0; row < count; row++) {
          bytes += columns[i].moveRows(1, into[i]);
          afterRow.accept(i);
        }
      }
      moved += count;
      position += count;
    }
    if (++next == runs) {
      skipOmitted();
      Arrays.stream(columns).forEach(DecodedColumn::requireAllMoved);
      columns = new DecodedColumn[0];
    }
    return bytes;
  }

  private void skipOmitted() {
    int rows = omitted.nextClearBit(position) - position;
    for (int i = 0; rows > 0 && i < columns.length; i++) {
      if (i != keyColumn && i != offsetColumn) {
        columns[i].moveRows(rows, null);
      }
    }
    position += rows;
  }

  /** Whether the next run has the key of the run that the other group gave out last. */
  boolean continues(SortedGroup other) {
    return keys.compare(keyNumbers[next], other.keys, other.keyNumbers[other.next - 1]) == 0;
  }

  /** Compares the groups' next runs, by key and then offset. */
  @Override
  public int compareTo(SortedGroup other) {
    return compare(next, other);
  }

  private int compare(int run, SortedGroup other) {
    int order = keys.compare(keyNumbers[run], other.keys, other.keyNumbers[other.next]);
    return order != 0
        ? order
        : Long.compare(offsetOf(firstRows[run]), other.offsetOf(other.firstRows[other.next]));
  }

  private boolean isSorted() {
    for (int key = 1; key < keys.size(); key++) {
      if (keys.compare(key - 1, keys, key) > 0) {
        return false;
      }
    }
    return true;
  }

  private long offsetOf(int row) {
    return columns[offsetColumn].values.getLong(row * Long.BYTES);
  }

  private void beginRun(int row) {
    if (runs + 1 == firstRows.length) {
      firstRows = Arrays.copyOf(firstRows, 2 * firstRows.length);
      keyNumbers = Arrays.copyOf(keyNumbers, firstRows.length);
    }
    firstRows[runs] = row;
    keyNumbers[runs++] = keys.size() - 1;
  }

  private void addKey(Leaf leaf, ByteBuffer values, int from, int to) {
    switch (leaf.physical()) {
      case INT32 -> keys.addInteger(values.getInt(from));
      case INT64 -> keys.addInteger(values.getLong(from));
      case BYTE_ARRAY -> keys.addBytes(values, from + Integer.BYTES, to - from - Integer.BYTES);
      default -> {
        if (leaf.field().kind == Kind.DECIMAL) {
          keys.addSignedBytes(values, from, to - from);
        } else {
          keys.addBytes(values, from, to - from);
        }
      }
    }
  }
}
