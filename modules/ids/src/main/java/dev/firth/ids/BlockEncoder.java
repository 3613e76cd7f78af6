package dev.firth.ids;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Unites sorted sets of IDs into blocks. docs/storage-format.md has the encoding. */
final class BlockEncoder {
  /** Keeps a filter's false positives near one in ten thousand. */
  private static final int MAX_ENTRIES = 2048;

  private static final int MAX_RANGE_BYTES = 20;
  private static final int MAX_ENTRY_BYTES = 17 + 255;

  private final int blockBytes;
  private final List<byte[]> blocks = new ArrayList<>();
  private ByteBuffer out = ByteBuffer.allocate(2 * MAX_ENTRY_BYTES);
  private int entries;
  private int entryStart;
  private long high;
  private long low;
  private long previous;

  private BlockEncoder(int blockBytes) {
    this.blockBytes = blockBytes;
  }

  /** Encodes the keys of all the cursors from {@code from} up to, but without, {@code to}. */
  static List<byte[]> unite(List<Cursor> inputs, IdKey from, @Nullable IdKey to, int blockBytes) {
    BlockEncoder encoder = new BlockEncoder(blockBytes);
    for (Cursor all = new Union(inputs); all.next(); ) {
      long first = all.first;
      long last = all.last;
      if (IdKey.compare(all.high, all.low, last, from.high(), from.low(), from.number()) < 0) {
        continue;
      }
      if (all.high == from.high() && all.low == from.low()) {
        first = Math.max(first, from.number());
      }
      if (to != null) {
        if (IdKey.compare(all.high, all.low, first, to.high(), to.low(), to.number()) >= 0) {
          break;
        }
        if (all.high == to.high() && all.low == to.low()) {
          last = Math.min(last, to.number() - 1);
        }
      }
      encoder.add(all.high, all.low, first, last);
    }
    encoder.endBlock();
    return encoder.blocks;
  }

  private void add(long nextHigh, long nextLow, long first, long last) {
    boolean continues = entries > 0 && nextHigh == high && nextLow == low;
    if (!continues || out.position() - entryStart + MAX_RANGE_BYTES > MAX_ENTRY_BYTES) {
      startEntry(nextHigh, nextLow);
    }
    if (IdKey.numbered(high)) {
      varint(((first - previous) << 1) | (last > first ? 1 : 0));
      if (last > first) {
        varint(last - first);
      }
      previous = last;
      out.put(entryStart + 16, (byte) (out.position() - entryStart - 17));
    }
  }

  private void startEntry(long nextHigh, long nextLow) {
    if (entries == MAX_ENTRIES
        || out.position() >= blockBytes
        || IdKey.numbered(nextHigh) != IdKey.numbered(high)) {
      endBlock();
    }
    if (out.remaining() < MAX_ENTRY_BYTES) {
      out = ByteBuffer.allocate(4 * out.capacity()).put(out.flip());
    }
    entries++;
    entryStart = out.position();
    high = nextHigh;
    low = nextLow;
    previous = 0;
    out.putLong(high).putLong(low);
    if (IdKey.numbered(high)) {
      out.put((byte) 0);
    }
  }

  private void endBlock() {
    if (entries > 0) {
      blocks.add(Arrays.copyOf(out.array(), out.position()));
      out.clear();
      entries = 0;
    }
  }

  private void varint(long value) {
    long rest = value;
    for (; (rest >>> 7) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }
}
