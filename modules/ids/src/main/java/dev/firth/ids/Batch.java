package dev.firth.ids;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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
  private static final int SCHEMA = 4;
  private static final int EPOCH_AND_STUB = 5;
  private static final int XXH64 = 6;
  private static final int STRIDE = 7;

  /** Bits of a stored count, which say what fields the entries have beyond the first five. */
  private static final int WITH_EPOCH = 1 << 31;

  private static final int WITH_XXH64 = 1 << 30;

  /** It is set in each {@link #SCHEMA} that is written, and is no part of the schema's ID. */
  private static final long SCHEMA_MARK = 1L << 63;

  private long[] entries;

  /**
   * An open-addressed table of entry numbers, counted from 1. The bits that they leave free hold
   * more of the hash, so that a search for a new ID seldom touches an entry.
   */
  private int[] index;

  private int size;
  private long endOffset;

  /** See {@link Digest#buckets}. */
  private int buckets;

  Batch(int expected) {
    entries = new long[(expected + expected / 8 + 1) * STRIDE];
    index = indexFor(entries);
  }

  static byte[] encode(List<Batch> batches) {
    ByteBuffer out =
        ByteBuffer.allocate(batches.stream().mapToInt(b -> 12 + 8 * STRIDE * b.size).sum());
    for (Batch batch : batches) {
      out.putInt(batch.size | WITH_EPOCH | WITH_XXH64).putLong(batch.endOffset);
      out.asLongBuffer().put(batch.entries, 0, batch.size * STRIDE);
      out.position(out.position() + 8 * STRIDE * batch.size);
    }
    return out.array();
  }

  static List<Batch> decode(byte[] bytes, IdSnapshot.Details name) {
    List<Batch> batches = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
      int marked = in.getInt();
      int count = marked & ~(WITH_EPOCH | WITH_XXH64);
      int stored = EPOCH_AND_STUB + Integer.bitCount(marked - count);
      Batch batch = new Batch(count);
      batch.buckets = name.buckets();
      batch.endOffset = in.getLong();
      LongBuffer longs = in.asLongBuffer();
      in.position(in.position() + 8 * stored * count);
      while (batch.size < count) {
        longs.get(batch.entries, batch.size * STRIDE, stored);
        batch.link(batch.size++);
      }
      batches.add(batch);
    }
    return batches;
  }

  long endOffset() {
    return endOffset;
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
    entries[at + SCHEMA] = SCHEMA_MARK | pair(write.schemaId(), 0);
    entries[at + XXH64] = write.digest();
    entries[at + EPOCH_AND_STUB] = pair(write.epoch(), write.stub());
    endOffset = write.offset() + write.rowCount();
    link(size++);
  }

  Sighting.@Nullable Recent find(IdKey key) {
    int mask = index.length - 1;
    int hash = hash(key.low(), key.number());
    for (int slot = hash & mask; index[slot] != 0; slot = (slot + 1) & mask) {
      int entry = index[slot] & mask;
      int at = (entry - 1) * STRIDE;
      if (index[slot] == ((hash & ~mask) | entry)
          && entries[at + NUMBER] == key.number()
          && entries[at + HIGH] == key.high()
          && entries[at + LOW] == key.low()) {
        long offset = entries[at + OFFSET];
        long end = entry == size ? endOffset : entries[at + STRIDE + OFFSET];
        long origin = entries[at + EPOCH_AND_STUB];
        return new Sighting.Recent(
            offset,
            (int) (end - offset),
            schemaId(at),
            entries[at + XXH64],
            (int) (origin >> 32),
            (int) origin,
            buckets);
      }
    }
    return null;
  }

  /** The highest number here of the key's writer, up to the key's own, or 0. */
  long highestNumber(IdKey key) {
    long highest = 0;
    for (int at = 0; at < size * STRIDE; at += STRIDE) {
      if (entries[at + HIGH] == key.high()
          && entries[at + LOW] == key.low()
          && entries[at + NUMBER] <= key.number()) {
        highest = Math.max(highest, entries[at + NUMBER]);
      }
    }
    return highest;
  }

  /** It has only the writes in the last one's schema, which are nearly always all. */
  DigestTable toDigestTable() {
    if (IntStream.range(0, size)
        .allMatch(entry -> IdKey.numbered(entries[entry * STRIDE + HIGH]))) {
      return DigestTable.EMPTY;
    }
    int schemaId = schemaId((size - 1) * STRIDE);
    int[] starts =
        Arrays.stream(order())
            .filter(at -> !IdKey.numbered(entries[at + HIGH]) && entries[at + XXH64] != Digest.NONE)
            .filter(at -> schemaId(at) == schemaId)
            .toArray();
    return new DigestTable(
        column(starts, HIGH), column(starts, LOW), column(starts, XXH64), schemaId, buckets);
  }

  private long[] column(int[] starts, int field) {
    return Arrays.stream(starts).mapToLong(at -> entries[at + field]).toArray();
  }

  private int schemaId(int at) {
    return (int) ((entries[at + SCHEMA] & ~SCHEMA_MARK) >> 32);
  }

  void raise(Ceilings ceilings, long salt) {
    for (int at = 0; at < size * STRIDE; at += STRIDE) {
      if (IdKey.numbered(entries[at + HIGH])) {
        ceilings.raise(salt, entries[at + HIGH], entries[at + LOW], entries[at + NUMBER]);
      }
    }
  }

  /** The keys of the IDs, given the {@link #order}. */
  Cursor ids(int[] order) {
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

  /** The keys of the digests, given the {@link #order}. */
  Cursor digests(int[] order) {
    return new Cursor() {
      private int passed;
      private int piece;

      @Override
      boolean next() {
        while (passed < order.length && !wanted()) {
          passed++;
        }
        if (passed == order.length) {
          return false;
        }
        int at = order[passed];
        high = DigestKeys.high(entries[at + HIGH]);
        low = DigestKeys.low(entries[at + NUMBER]);
        first = DigestKeys.number(entries[at + NUMBER], schemaId(at), entries[at + XXH64], piece);
        last = first;
        if (++piece == DigestKeys.PIECES) {
          piece = 0;
          passed++;
        }
        return true;
      }

      /** An ID that was added twice gives its keys once, or they would be out of order. */
      private boolean wanted() {
        int at = order[passed];
        return entries[at + XXH64] != Digest.NONE
            && DigestKeys.fits(schemaId(at))
            && (passed == 0 || Batch.this.before(order[passed - 1], at));
      }
    };
  }

  /**
   * The entries' positions, in the order of their IDs. Hashes are evenly spread, so a counting sort
   * on their top bits leaves little to compare.
   */
  int[] order() {
    int shift = Long.numberOfLeadingZeros(size);
    int[] ends = new int[(1 << (64 - shift)) + 1];
    for (int at = 0; at < size * STRIDE; at += STRIDE) {
      ends[topBits(at, shift) + 1]++;
    }
    for (int i = 1; i < ends.length; i++) {
      ends[i] += ends[i - 1];
    }
    int[] order = new int[size];
    for (int at = 0; at < size * STRIDE; at += STRIDE) {
      order[ends[topBits(at, shift)]++] = at;
    }
    int[] spare = order.clone();
    for (int i = 0, start = 0; start < size; start = ends[i++]) {
      sort(spare, order, start, ends[i]);
    }
    return order;
  }

  private int topBits(int at, int shift) {
    return (int) ((entries[at + HIGH] ^ Long.MIN_VALUE) >>> shift);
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
      boolean takeLeft = right == end || (left < middle && !before(from[right], from[left]));
      into[out] = takeLeft ? from[left++] : from[right++];
    }
  }

  private boolean before(int a, int b) {
    long[] e = entries;
    return IdKey.compare(
            e[a + HIGH], e[a + LOW], e[a + NUMBER], e[b + HIGH], e[b + LOW], e[b + NUMBER])
        < 0;
  }

  private static long pair(int high, int low) {
    return ((long) high << 32) | Integer.toUnsignedLong(low);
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
    int mask = index.length - 1;
    int hash = hash(entries[entry * STRIDE + LOW], entries[entry * STRIDE + NUMBER]);
    int slot = hash & mask;
    while (index[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    index[slot] = (hash & ~mask) | (entry + 1);
  }

  private static int hash(long low, long number) {
    long mixed = (low + number) * 0x9E3779B97F4A7C15L;
    return (int) (mixed ^ (mixed >>> 32));
  }
}
