package dev.firth.ids;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/** Reads the blocks that {@link BlockEncoder} writes. */
final class BlockCursor extends Cursor {
  private final Iterator<byte[]> blocks;
  private ByteBuffer in = ByteBuffer.allocate(0);
  private int entryEnd;

  BlockCursor(List<byte[]> blocks) {
    this.blocks = blocks.iterator();
  }

  /** A cursor whose next range is the first of the last entry that starts at or before a key. */
  static BlockCursor near(byte[] block, IdKey key) {
    BlockCursor cursor = new BlockCursor(List.of(block));
    int candidate = 0;
    for (int at = 0; cursor.next(); at = cursor.entryEnd, cursor.in.position(at)) {
      if (new IdKey(cursor.high, cursor.low, cursor.first).compareTo(key) > 0) {
        break;
      }
      candidate = at;
    }
    cursor.in.position(candidate);
    cursor.entryEnd = candidate;
    return cursor;
  }

  static boolean contains(byte[] block, IdKey key) {
    BlockCursor cursor = near(block, key);
    do {
      cursor.next();
    } while (cursor.last < key.number() && cursor.in.position() < cursor.entryEnd);
    return cursor.high == key.high()
        && cursor.low == key.low()
        && cursor.first <= key.number()
        && key.number() <= cursor.last;
  }

  /** The highest number in the block of the key's writer, up to the key's own, or 0. */
  static long highestNumber(byte[] block, IdKey key) {
    BlockCursor cursor = near(block, key);
    long highest = 0;
    while (cursor.next()
        && cursor.high == key.high()
        && cursor.low == key.low()
        && cursor.first <= key.number()) {
      highest = Math.min(cursor.last, key.number());
    }
    return highest;
  }

  @Override
  boolean next() {
    if (in.position() == entryEnd) {
      if (!in.hasRemaining()) {
        if (!blocks.hasNext()) {
          return false;
        }
        in = ByteBuffer.wrap(blocks.next());
      }
      high = in.getLong();
      low = in.getLong();
      first = 0;
      last = 0;
      int rangeBytes = IdKey.numbered(high) ? Byte.toUnsignedInt(in.get()) : 0;
      entryEnd = in.position() + rangeBytes;
      if (rangeBytes == 0) {
        return true;
      }
    }
    long gapAndFlag = varint();
    first = last + (gapAndFlag >>> 1);
    last = (gapAndFlag & 1) == 0 ? first : first + varint();
    return true;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte b = in.get();
      value |= (b & 0x7FL) << shift;
      if (b >= 0) {
        return value;
      }
    }
  }
}
