package dev.firth.rows.format;

import java.nio.ByteBuffer;

/** Checks UTF-8 in place, eight bytes at a time while no character takes more than two. */
public final class Utf8 {
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** The bits of which the first of two bytes must have one. */
  private static final long OVERLONG_UNLESS = 0x1E1E1E1E1E1E1E1EL;

  private Utf8() {}

  /** The index of the first malformed sequence in a range of a little-endian buffer, or -1. */
  public static int firstError(ByteBuffer bytes, int from, int to) {
    return isAscii(bytes, from, to) ? -1 : scan(bytes, from, to);
  }

  private static boolean isAscii(ByteBuffer bytes, int from, int to) {
    int length = to - from;
    if (length < Long.BYTES) {
      return bytes.limit() - from >= Long.BYTES
          && (bytes.getLong(from) & ((1L << (8 * length)) - 1) & HIGH_BITS) == 0;
    }
    int last = to - Long.BYTES;
    long seen = bytes.getLong(last);
    for (int at = from; at < last; at += Long.BYTES) {
      seen |= bytes.getLong(at);
    }
    return (seen & HIGH_BITS) == 0;
  }

  private static int scan(ByteBuffer bytes, int from, int to) {
    int at = from;
    while (at < to) {
      int length = bytes.get(at) >= 0 ? shortRun(bytes, at, to) : sequenceLength(bytes, at, to);
      if (length == 0) {
        return at;
      }
      at += length;
    }
    return -1;
  }

  /**
   * How many bytes can be passed over at once, from one that is ASCII. A branch for each accent
   * would be mispredicted, so the top bits of eight bytes are set side by side.
   */
  private static int shortRun(ByteBuffer bytes, int at, int to) {
    int next = at;
    long pendingLead = 0;
    for (; to - next >= Long.BYTES; next += Long.BYTES) {
      long word = bytes.getLong(next);
      long leads = word & word << 1 & HIGH_BITS;
      long followers = word & HIGH_BITS & ~leads;
      long longOrOverlong = word << 2 | ~((word & OVERLONG_UNLESS) + ~HIGH_BITS);
      long stops = (leads & longOrOverlong) | (followers ^ (leads << 8 | pendingLead));
      if (stops != 0) {
        next += Long.numberOfTrailingZeros(stops) >>> 3;
        break;
      }
      pendingLead = leads >>> 56;
    }
    boolean midSequence = next > at && (bytes.get(next - 1) & 0xC0) == 0xC0;
    return Math.max(1, next - at - (midSequence ? 1 : 0));
  }

  /** Zero for a sequence that is cut short, overlong, a surrogate or beyond Unicode. */
  private static int sequenceLength(ByteBuffer bytes, int at, int to) {
    int lead = bytes.get(at) & 0xFF;
    int length = Integer.numberOfLeadingZeros(~lead << 24);
    if (length < 2 || length > 4 || length > to - at) {
      return 0;
    }
    int codePoint = lead & (0x7F >> length);
    for (int i = 1; i < length; i++) {
      int next = bytes.get(at + i);
      if ((next & 0xC0) != 0x80) {
        return 0;
      }
      codePoint = codePoint << 6 | (next & 0x3F);
    }
    boolean valid =
        switch (length) {
          case 2 -> codePoint >= 0x80;
          case 3 -> codePoint >= 0x800 && !Character.isSurrogate((char) codePoint);
          default -> codePoint >= 0x10000 && codePoint <= Character.MAX_CODE_POINT;
        };
    return valid ? length : 0;
  }
}
