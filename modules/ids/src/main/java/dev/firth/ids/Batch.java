package dev.firth.ids;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a bucket accepted between two checkpoints, with their details. A checkpoint ends
 * the adding, and from then on any thread may read it.
 */
final class Batch {
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int NUMBER = 2;
  private static final int OFFSET = 3;
  private static final int SCHEMA_AND_DIGEST = 4;
  private static final int STRIDE = 5;

  private long[] entries;

  /** An open-addressed table of entry numbers, counted from 1. */
  private int[] index;

  private int size;
  private long endOffset;

  Batch(int expected) {
    entries = new long[(expected + expected / 8 + 1) * STRIDE];
    index = indexFor(entries);
  }

  int size() {
    return size;
  }

  long bytes() {
    return 96 + 8L * entries.length + 4L * index.length;
  }

  void add(IdKey key, Sighting.Recent write) {
    if (size * STRIDE == entries.length) {
      grow();
    }
    int at = size * STRIDE;
    entries[at + HIGH] = key.high();
    entries[at + LOW] = key.low();
    entries[at + NUMBER] = key.number();
    entries[at + OFFSET] = write.offset();
    entries[at + SCHEMA_AND_DIGEST] =
        ((long) write.schemaId() << 32) | Integer.toUnsignedLong(write.digest());
    endOffset = write.offset() + write.rowCount();
    link(size++);
  }

  Sighting.@Nullable Recent find(IdKey key) {
    int mask = index.length - 1;
    for (int slot = slot(key.low(), key.number()); index[slot] != 0; slot = (slot + 1) & mask) {
      int at = (index[slot] - 1) * STRIDE;
      if (entries[at + NUMBER] == key.number()
          && entries[at + HIGH] == key.high()
          && entries[at + LOW] == key.low()) {
        long offset = entries[at + OFFSET];
        long end = index[slot] == size ? endOffset : entries[at + STRIDE + OFFSET];
        long both = entries[at + SCHEMA_AND_DIGEST];
        return new Sighting.Recent(offset, (int) (end - offset), (int) (both >> 32), (int) both);
      }
    }
    return null;
  }

  void raise(Ceilings ceilings, long salt) {
    for (int at = 0; at < size * STRIDE; at += STRIDE) {
      if (IdKey.numbered(entries[at + HIGH])) {
        ceilings.raise(salt, entries[at + HIGH], entries[at + LOW], entries[at + NUMBER]);
      }
    }
  }

  Cursor sorted() {
    int[] order = new int[size];
    Arrays.setAll(order, entry -> entry * STRIDE);
    sort(order.clone(), order, 0, size);
    return new Cursor() {
      private int passed;

      @Override
      boolean next() {
        if (passed == order.length) {
          return false;
        }
        int at = order[passed++];
        high = entries[at + HIGH];
        low = entries[at + LOW];
        first = entries[at + NUMBER];
        last = first;
        return true;
      }
    };
  }

  /** A merge sort of positions in {@code entries}; the JDK sorts no primitives by comparator. */
  private void sort(int[] from, int[] into, int start, int end) {
    if (end - start < 2) {
      return;
    }
    int middle = (start + end) >>> 1;
    sort(into, from, start, middle);
    sort(into, from, middle, end);
    for (int out = start, left = start, right = middle; out < end; out++) {
      boolean takeLeft = right == end || (left < middle && before(from[left], from[right]));
      into[out] = takeLeft ? from[left++] : from[right++];
    }
  }

  private boolean before(int a, int b) {
    long[] e = entries;
    return IdKey.compare(
            e[a + HIGH], e[a + LOW], e[a + NUMBER], e[b + HIGH], e[b + LOW], e[b + NUMBER])
        < 0;
  }

  private static int[] indexFor(long[] entries) {
    return new int[Integer.highestOneBit(entries.length / STRIDE) * 4];
  }

  private void grow() {
    entries = Arrays.copyOf(entries, (size + size / 2 + 1) * STRIDE);
    index = indexFor(entries);
    for (int entry = 0; entry < size; entry++) {
      link(entry);
    }
  }

  private void link(int entry) {
    int slot = slot(entries[entry * STRIDE + LOW], entries[entry * STRIDE + NUMBER]);
    while (index[slot] != 0) {
      slot = (slot + 1) & (index.length - 1);
    }
    index[slot] = entry + 1;
  }

  private int slot(long low, long number) {
    long mixed = (low + number) * 0x9E3779B97F4A7C15L;
    return (int) (mixed >>> Long.numberOfLeadingZeros(index.length - 1));
  }
}
