package dev.firth.rows;

import dev.firth.rowformat.Field;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.SortKeys;
import dev.firth.rows.PartitionIndex.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Logged rows as runs that each have one key. Most writes are one run, so few need sorting. */
final class KeyRuns {
  /** So many take about 18 MB. A file with more is sorted in several sections. */
  private static final int MOST_RUNS = 1 << 18;

  /** Row groups end between runs, so a run stays short. */
  private static final int RUN_BYTES = 32 << 10;

  /**
   * A run, its length, and the number of its key. It repeats what is needed of its share, which in
   * sorted order would cost a wait for memory.
   */
  record Keyed(
      Field source,
      ByteBuffer rows,
      int start,
      int rowCount,
      int bytes,
      int bucket,
      long offset,
      int key) {
    /** The run without so many of its first rows. */
    Keyed without(int firstRows) {
      int at = start;
      for (int i = 0; i < firstRows; i++) {
        at = RowBytes.skip(source, rows, at);
      }
      return new Keyed(
          source,
          rows,
          at,
          rowCount - firstRows,
          start + bytes - at,
          bucket,
          offset + firstRows,
          key);
    }
  }

  private final int keyFieldId;
  private final SortKeys keys = new SortKeys();
  private final List<Keyed> runs = new ArrayList<>();
  private long bytes;

  KeyRuns(int keyFieldId) {
    this.keyFieldId = keyFieldId;
  }

  boolean isFull() {
    return runs.size() >= MOST_RUNS;
  }

  long bytes() {
    return bytes;
  }

  /**
   * Takes rows of the given schema until it is full. Returns those that are left, if any. In a
   * table without a key, their bucket stands for it.
   */
  Run add(Run run, LoggedRows share, Field source) {
    ByteBuffer rows = RowBytes.littleEndian(share.bytes());
    int key = source.indexOf(keyFieldId);
    int end = run.firstRow() + run.rowCount();
    int row = run.firstRow();
    int at = run.start();
    while (row < end && !isFull()) {
      int start = at;
      int firstRow = row;
      int keyAt = 0;
      int keyBytes = 0;
      if (key < 0) {
        keys.addInteger(share.bucket());
      } else {
        keyAt = RowBytes.find(source, rows, at, key);
        keyBytes = RowBytes.skip(source.children[key], rows, keyAt) - keyAt;
        addKey(source.children[key], rows, keyAt);
      }
      do {
        at = RowBytes.skip(source, rows, at);
      } while (++row < end
          && at - start < RUN_BYTES
          && (key < 0 || sameBytes(rows, keyAt, RowBytes.find(source, rows, at, key), keyBytes)));
      keep(share, source, rows, new Run(run.share(), start, firstRow, row - firstRow), at);
    }
    return new Run(run.share(), at, row, end - row);
  }

  /** Whether {@link #addByFirstKey} can take a run: it is a whole share, and a short one. */
  static boolean isShortShare(Run run, LoggedRows share) {
    return run.rowCount() == share.rowCount() && share.bytes().remaining() <= RUN_BYTES;
  }

  /** Takes a share as one run, and reads only its first key. The caller must check the others. */
  void addByFirstKey(Run run, LoggedRows share, Field source) {
    ByteBuffer rows = RowBytes.littleEndian(share.bytes());
    int key = source.indexOf(keyFieldId);
    addKey(source.children[key], rows, RowBytes.find(source, rows, run.start(), key));
    keep(share, source, rows, run, rows.limit());
  }

  private void keep(LoggedRows share, Field source, ByteBuffer rows, Run run, int end) {
    int length = end - run.start();
    long offset = share.offset() + run.firstRow();
    runs.add(
        new Keyed(
            source,
            rows,
            run.start(),
            run.rowCount(),
            length,
            share.bucket(),
            offset,
            runs.size()));
    bytes += length;
  }

  /** In order of key, and for one key in the order in which they were added. */
  Keyed[] sorted() {
    int[] order = keys.sorted();
    Keyed[] sorted = new Keyed[order.length];
    for (int i = 0; i < order.length; i++) {
      sorted[i] = runs.get(order[i]);
    }
    return sorted;
  }

  boolean sameKey(Keyed a, Keyed b) {
    return keys.equal(a.key, b.key);
  }

  private void addKey(Field key, ByteBuffer rows, int at) {
    switch (key.kind) {
      case INT -> keys.addInteger(rows.getInt(at));
      case LONG -> keys.addInteger(rows.getLong(at));
      case DECIMAL -> keys.addInt128(rows.getLong(at + Long.BYTES), rows.getLong(at));
      case FIXED -> keys.addBytes(rows, at, key.width);
      case STRING, BINARY -> {
        int length = RowBytes.count(rows, at);
        keys.addBytes(rows, at + RowBytes.countBytes(length), length);
      }
      default -> throw new IllegalArgumentException(key.path + " cannot be a bucket key");
    }
  }

  /** The second value may be shorter than the first, and end with the buffer. */
  private static boolean sameBytes(ByteBuffer rows, int first, int second, int length) {
    if (length > rows.limit() - second) {
      return false;
    }
    int i = 0;
    for (; i + Long.BYTES <= length; i += Long.BYTES) {
      if (rows.getLong(first + i) != rows.getLong(second + i)) {
        return false;
      }
    }
    for (; i < length; i++) {
      if (rows.get(first + i) != rows.get(second + i)) {
        return false;
      }
    }
    return true;
  }
}
