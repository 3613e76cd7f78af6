package dev.firth.wire;

import java.nio.ByteBuffer;

/** Counts: unsigned LEB128 varints in their shortest form. */
public final class Counts {
  /** The most bytes that a count takes. */
  public static final int MAX_BYTES = 9;

  private Counts() {}

  /** Writes a count, which must not be negative, at the buffer's position. */
  public static void put(ByteBuffer out, long count) {
    long rest = count;
    while (rest >= 0x80) {
      out.put((byte) (rest | 0x80));
      rest >>>= 7;
    }
    out.put((byte) rest);
  }

  /**
   * Reads a count at the buffer's position.
   *
   * @throws FirthException if it is cut short, padded or too large
   */
  public static long getLong(ByteBuffer in) {
    long count = 0;
    for (int i = 0; i < MAX_BYTES && in.hasRemaining(); i++) {
      byte next = in.get();
      count |= (next & 0x7fL) << (7 * i);
      if (next > 0 || (next == 0 && i == 0)) {
        return count;
      } else if (next == 0) {
        break;
      }
    }
    throw new FirthException(ErrorCode.INVALID, "A count is malformed");
  }

  /** As {@link #getLong}, for a count that must fit an int. */
  public static int getInt(ByteBuffer in) {
    long count = getLong(in);
    if (count > Integer.MAX_VALUE) {
      throw new FirthException(ErrorCode.INVALID, "The count " + count + " is too large");
    }
    return (int) count;
  }
}
