package dev.firth.ids;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * For each writer in a block, a 24-bit fingerprint and its highest number. An ID that is above its
 * writer's ceiling, or has no fingerprint, is not in the block. A fingerprint is the writer's place
 * within the block's span of hashes, so they are sorted and evenly spread. Filters are searched as
 * they are stored.
 */
final class Filter {
  static final long NO_WRITER = -1;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int PRINT_BYTES = 3;
  private static final int SHIFT = 8;
  private static final int WIDTH = 9;
  private static final int HEADER = 10;

  private Filter() {}

  static byte[] of(byte[] block) {
    long[] highs = new long[block.length / 16];
    long[] ceilings = new long[highs.length];
    int count = 0;
    long allBits = 0;
    for (Cursor cursor = new BlockCursor(List.of(block)); cursor.next(); ) {
      if (count == 0 || cursor.high != highs[count - 1]) {
        highs[count++] = cursor.high;
      }
      ceilings[count - 1] = Math.max(ceilings[count - 1], cursor.last);
      allBits |= cursor.last;
    }
    int shift = Math.max(0, bits(highs[count - 1] - highs[0]) - 8 * PRINT_BYTES);
    int width = Math.ceilDiv(bits(allBits), 8);
    int length = HEADER + count * (PRINT_BYTES + width);
    byte[] filter = new byte[length + Long.BYTES];
    LONGS.set(filter, 0, highs[0]);
    filter[SHIFT] = (byte) shift;
    filter[WIDTH] = (byte) width;
    for (int i = 0, at = HEADER; i < count; i++, at += PRINT_BYTES + width) {
      LONGS.set(filter, at, (highs[i] - highs[0]) >>> shift);
      LONGS.set(filter, at + PRINT_BYTES, ceilings[i]);
    }
    return Arrays.copyOf(filter, length);
  }

  /** No less than the writer's highest number in the block, or {@link #NO_WRITER}. */
  static long ceiling(byte[] filter, long high) {
    long wanted = (high - (long) LONGS.get(filter, 0)) >>> filter[SHIFT];
    int width = filter[WIDTH];
    int stride = PRINT_BYTES + width;
    int last = filter.length - stride;
    long top = read(filter, last, PRINT_BYTES);
    if (Long.compareUnsigned(wanted, top) > 0) {
      return NO_WRITER;
    }
    int at = HEADER + (int) (wanted * ((last - HEADER) / stride) / (top + 1)) * stride;
    while (at > HEADER && read(filter, at, PRINT_BYTES) >= wanted) {
      at -= stride;
    }
    long ceiling = NO_WRITER;
    for (long print;
        at <= last && (print = read(filter, at, PRINT_BYTES)) <= wanted;
        at += stride) {
      if (print == wanted) {
        ceiling = Math.max(ceiling, read(filter, at + PRINT_BYTES, width));
      }
    }
    return ceiling;
  }

  /** Reads backwards from the field's end, where the header leaves eight bytes to spare. */
  private static long read(byte[] filter, int at, int width) {
    return width == 0 ? 0 : (long) LONGS.get(filter, at + width - 8) >>> (64 - 8 * width);
  }

  private static int bits(long value) {
    return 64 - Long.numberOfLeadingZeros(value);
  }
}
