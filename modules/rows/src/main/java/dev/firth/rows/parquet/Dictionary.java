package dev.firth.rows.parquet;

import dev.firth.rows.format.Bytes;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** The distinct values of one column chunk, kept for as long as they pay. */
final class Dictionary {
  private static final int MAX_BYTES = 1 << 20;
  private static final int PAGE_OVERHEAD = 20;

  /** Secret, so that no writer can choose values that collide. The output does not depend on it. */
  private static final long MIXER = ThreadLocalRandom.current().nextLong() | 1;

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private final int width;

  /** A value that fits in a long is its own key. Others have a hash, and must be compared. */
  private final boolean exactKeys;

  private final Bytes entries = new Bytes(256);
  private long[] keys = new long[64];
  private int[] starts = new int[64];

  /** Open addressing, at most a quarter full: an entry's index plus one, or zero. */
  private int[] slots = new int[256];

  private int size;

  /** A width of 0 is for values that start with their length. */
  Dictionary(int width) {
    this.width = width;
    this.exactKeys = width > 0 && width <= Long.BYTES;
  }

  int size() {
    return size;
  }

  /** The values in plain encoding, by index. */
  Bytes entries() {
    return entries;
  }

  /**
   * Finds the indexes of a page's plain values. After a refusal the dictionary holds what it held
   * before, and must not be given another page.
   */
  boolean index(Bytes values, int count, boolean lastPage, int[] indexes) {
    int sizeBefore = size;
    int bytesBefore = entries.size();
    boolean first = size == 0;
    // Without a single repeat this early, there are too many distinct values for the page to gain.
    int trial = first ? Math.max(48, count / 16) : -1;
    if (lookUpAll(values, count, trial, indexes) && (!first || pays(values, count, lastPage))) {
      return true;
    }
    size = sizeBefore;
    entries.truncate(bytesBefore);
    return false;
  }

  private boolean pays(Bytes values, int count, boolean lastPage) {
    long indexBytes = (long) count * Hybrid.bitWidth(size) / 8;
    return lastPage
        ? entries.size() + indexBytes + PAGE_OVERHEAD < values.size()
        : size < count - count / 10;
  }

  private boolean lookUpAll(Bytes values, int count, int trial, int[] indexes) {
    int at = 0;
    int index = -1;
    for (int i = 0; i < count; i++) {
      if ((i == trial && size == i) || entries.size() > MAX_BYTES) {
        return false;
      }
      int length = width > 0 ? width : Integer.BYTES + values.getInt(at);
      // The rows of one write repeat their key and their bucket.
      if (index < 0 || !holds(index, values, at, length)) {
        long key = exactKeys ? values.getPrefix(at, length) : hash(values, at, length);
        index = lookUp(key, values, at, length);
      }
      indexes[i] = index;
      at += length;
    }
    return true;
  }

  private int lookUp(long key, Bytes values, int at, int length) {
    int mask = slots.length - 1;
    int slot = spread(key) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int index = slots[slot] - 1;
      if (keys[index] == key && (exactKeys || holds(index, values, at, length))) {
        return index;
      }
    }
    keys[size] = key;
    starts[size] = entries.size();
    entries.put(values, at, length);
    slots[slot] = ++size;
    if (size == keys.length) {
      grow();
    }
    return size - 1;
  }

  /** A value starts with its length, so one that differs in length differs in its first long. */
  private boolean holds(int index, Bytes values, int at, int length) {
    int start = starts[index];
    for (int i = 0; i < length; i += Long.BYTES) {
      if (entries.getPrefix(start + i, length - i) != values.getPrefix(at + i, length - i)) {
        return false;
      }
    }
    return true;
  }

  private void grow() {
    keys = Arrays.copyOf(keys, 4 * size);
    starts = Arrays.copyOf(starts, 4 * size);
    slots = new int[4 * slots.length];
    int mask = slots.length - 1;
    for (int index = 0; index < size; index++) {
      int slot = spread(keys[index]) & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = index + 1;
    }
  }

  private static long hash(Bytes values, int at, int length) {
    long hash = MIXER;
    for (int i = 0; i < length; i += Long.BYTES) {
      hash = mix(hash ^ values.getPrefix(at + i, length - i));
    }
    return hash;
  }

  private static int spread(long key) {
    return (int) ((mix(key ^ MIXER) * GOLDEN) >>> Integer.SIZE);
  }

  private static long mix(long value) {
    return (value * GOLDEN) ^ Math.multiplyHigh(value, GOLDEN);
  }
}
