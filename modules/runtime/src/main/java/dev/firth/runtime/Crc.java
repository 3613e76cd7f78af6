package dev.firth.runtime;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC32C, of bytes and of runs of bytes whose own are known. That of no bytes is 0. */
public final class Crc {
  /** A CRC is a polynomial over GF(2), with x^0 in its top bit. This is the modulus less x^32. */
  private static final int MODULUS = 0x82F63B78;

  private static final int ONE = 1 << 31;

  /** At [k][n], x to the power of the number of bits in n * 256^k bytes. */
  private static final int[][] SHIFTS = new int[Integer.BYTES][256];

  static {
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

  private static int multiply(int a, int b) {
    int product = 0;
    for (int i = 0, term = b; i < Integer.SIZE; i++) {
      product ^= term & (a << i >> 31);
      term = (term >>> 1) ^ (MODULUS & -(term & 1));
    }
    return product;
  }
}
