package dev.firth.parquet;

import dev.firth.rowformat.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The levels and plain values that one column has gathered for its next page. */
final class Column {
  /** Of a value this long only the prefix is copied. The rest stays where it is until the end. */
  static final int LONG_VALUE = 512;

  private static final int PAGE_LEVELS = 20_000;

  /** The levels that a file's columns hold between them. A null takes one, and no byte of a row. */
  private static final int FILE_LEVELS = 32 << 20;

  private static final int PAGE_COPIED_BYTES = 256 << 10;
  private static final int PAGE_BYTES = 1 << 20;

  /** The rest of a long value, and the place in {@link #values} where it belongs. */
  record Tail(int at, ByteBuffer bytes) {}

  final Leaf leaf;
  final Bytes values;
  final Bytes defs;
  final Bytes reps;
  final List<Tail> tails = new ArrayList<>();

  /** {@link #LONG_VALUE}, or a length that no value reaches. */
  final int longValue;

  private final boolean repeated;
  private int tailBytes;

  /** Rows with a level so far. A row that lacks the whole top-level column is filled in later. */
  private int rows;

  Column(Leaf leaf, int expectedRows, int longValue) {
    int capacity = Math.min(expectedRows, PAGE_LEVELS);
    this.leaf = leaf;
    this.longValue = longValue;
    this.repeated = leaf.maxRep() > 0;
    this.values = new Bytes(capacity * Long.BYTES);
    this.defs = new Bytes(capacity);
    this.reps = new Bytes(0);
  }

  /** Gives a top-level primitive column the levels of a value in each of these rows. */
  void presentIn(int fromRow, int toRow) {
    fillTo(toRow);
    byte[] levels = defs.array();
    byte level = (byte) leaf.maxDef();
    for (int i = defs.size() - (toRow - fromRow); i < defs.size(); i++) {
      levels[i] = level;
    }
  }

  /** Gives a top-level primitive column the levels of rows that each have a byte: 1 for a value. */
  void presentAs(int fromRow, Bytes present) {
    fillTo(fromRow + present.size());
    if (leaf.maxDef() > 0) {
      System.arraycopy(
          present.array(), 0, defs.array(), defs.size() - present.size(), present.size());
    }
  }

  /** Gives a top-level int or long column a value in each of these rows, a step apart. */
  void count(int fromRow, int toRow, long first, int step) {
    presentIn(fromRow, toRow);
    for (int i = 0; i < toRow - fromRow; i++) {
      values.putPrefix(first + (long) i * step, leaf.width());
    }
  }

  void level(int row, int rep, int def) {
    if (rep == 0) {
      fillTo(row + 1);
      defs.array()[defs.size() - 1] = (byte) def;
    } else {
      defs.putByte(def);
      reps.putByte(rep);
    }
  }

  /** Adds the same level many times, within the current row. */
  void moreLevels(int count, int rep, int def) {
    defs.fill(def, count);
    reps.fill(rep, count);
  }

  /** Gives the rows before this one that have no level a null. The bytes are zeros already. */
  void fillTo(int row) {
    defs.extend(row - rows);
    if (repeated) {
      reps.extend(row - rows);
    }
    rows = row;
  }

  void binary(ByteBuffer source, int at, int length) {
    values.putInt(length);
    if (length < longValue) {
      values.put(source, at, length);
      return;
    }
    values.put(source, at, Bounds.PREFIX_BYTES);
    int rest = length - Bounds.PREFIX_BYTES;
    tails.add(new Tail(values.size(), source.slice(at + Bounds.PREFIX_BYTES, rest)));
    tailBytes += rest;
  }

  /**
   * Whether all values from this index of {@link #values} on are the given one, and short. If that
   * is empty, it is first set to the first of them.
   */
  boolean repeats(int from, Bytes value) {
    if (!tails.isEmpty()) {
      return false;
    }
    if (value.size() == 0) {
      value.put(
          values, from, leaf.width() > 0 ? leaf.width() : Integer.BYTES + values.getInt(from));
    }
    byte[] all = values.array();
    int end = values.size();
    int width = value.size();
    return end - from >= width
        && Arrays.equals(all, from, from + width, value.array(), 0, width)
        && Arrays.equals(all, from, end - width, all, from + width, end);
  }

  long plainBytes() {
    return (long) values.size() + tailBytes + defs.size() + reps.size();
  }

  /** In a file of so many columns, which all gather a page at once. */
  boolean pageIsFull(int columns) {
    return defs.size() >= pageLevels(columns)
        || values.size() >= PAGE_COPIED_BYTES
        || tailBytes >= PAGE_BYTES;
  }

  static int pageLevels(int columns) {
    return Math.clamp(FILE_LEVELS / columns, 1, PAGE_LEVELS);
  }

  /** A page ends only with a row. Each of many columns may get a huge one, and must not keep it. */
  void trim(int columns) {
    int share = FILE_LEVELS / 4 / columns;
    defs.trim(Math.max(share, 4 * pageLevels(columns)));
    reps.trim(Math.max(share, 4 * pageLevels(columns)));
    values.trim(Math.max(share, Math.min(2 * PAGE_COPIED_BYTES, 8 * share)));
  }

  void clear() {
    values.truncate(0);
    defs.wipe();
    reps.wipe();
    tails.clear();
    tailBytes = 0;
  }
}
