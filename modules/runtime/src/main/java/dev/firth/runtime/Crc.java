package dev.firth.runtime;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC32C, of bytes and of runs of bytes whose own are known. That of no bytes is 0. */
public final class Crc {
  /** A CRC is a polynomial over GF(2), with x^0 in its top bit. This is the modulus less x^32. */
  private static final int MODULUS = 0x82F63B78;

  private static final int ONE = 1 << 31;
  private static final long EVERY_FOURTH = 0x1111111111111111L;

  /** For each value of a polynomial's eight highest terms, their product with x^8, reduced. */
  private static final int[] TIMES_X8 = new int[256];

  /** At [k][n], x to the power of the number of bits in n * 256^k bytes. */
  private static final int[][] SHIFTS = new int[Integer.BYTES][256];

  static {
    for (int n = 0; n < TIMES_X8.length; n++) {
      int term = n;
      for (int i = 0; i < Byte.SIZE; i++) {
        term = (term >>> 1) ^ (MODULUS & -(term & 1));
      }
      TIMES_X8[n] = term;
    }
    int step = ONE >>> Byte.SIZE;
    for (int[] shifts : SHIFTS) {
      int power = ONE;
      for (int n = 0; n < shifts.length; n++) {
        shifts[n] = power;
        power = multiply(power, step);
      }
      step = power;
    }
  }

  private Crc() {}

  /** Of the buffers' remaining bytes, end to end. Their positions do not move. */
  public static int of(ByteBuffer... pieces) {
    CRC32C crc = new CRC32C();
    for (ByteBuffer piece : pieces) {
      crc.update(piece.duplicate());
    }
    return (int) crc.getValue();
  }

  /** Of one run of bytes followed by another. */
  public static int join(int first, int second, int secondBytes) {
    int shifted = first;
    for (int k = 0, rest = secondBytes; rest != 0; k++, rest >>>= Byte.SIZE) {
      shifted = multiply(shifted, SHIFTS[k][rest & 0xFF]);
    }
    return shifted ^ second;
  }

  /**
   * Each write takes two of these. With only every fourth bit of each factor, an ordinary product's
   * carries stay in the gaps, so sixteen such products make one without carries.
   */
  private static int multiply(int a, int b) {
    long product = 0;
    for (int i = 0; i < 4; i++) {
      long some = a & (EVERY_FOURTH >>> Integer.SIZE << i);
      for (int j = 0; j < 4; j++) {
        long others = b & (EVERY_FOURTH >>> Integer.SIZE << j);
        product ^= (some * others) & (EVERY_FOURTH << ((i + j) & 3));
      }
    }
    // The upper half then holds x^0 to x^31, and the lower half the terms that must be reduced.
    product <<= 1;
    int high = (int) product;
    for (int i = 0; i < Integer.BYTES; i++) {
      high = TIMES_X8[high & 0xFF] ^ (high >>> Byte.SIZE);
    }
    return high ^ (int) (product >>> Integer.SIZE);
  }
}
