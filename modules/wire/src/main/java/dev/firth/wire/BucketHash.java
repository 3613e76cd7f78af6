package dev.firth.wire;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Iceberg's {@code bucket[N]} transform: 32-bit Murmur3 with seed 0, over each type's bytes. */
public final class BucketHash {
  private BucketHash() {}

  /** The bucket of a key with this hash. */
  public static int bucket(int hash, int buckets) {
    return (hash & Integer.MAX_VALUE) % buckets;
  }

  /** For int, long, date, time and timestamp keys. */
  public static int ofLong(long value) {
    return finish(round(round(0, (int) value), (int) (value >>> Integer.SIZE)), Long.BYTES);
  }

  public static int ofDecimal(BigInteger unscaled) {
    return ofBytes(unscaled.toByteArray());
  }

  public static int ofString(String value) {
    return ofBytes(RowWriter.utf8(value));
  }

  public static int ofBytes(byte[] value) {
    return ofBytes(ByteBuffer.wrap(value), 0, value.length);
  }

  /** For encoded string, binary, fixed and uuid keys. The buffer's position and order are moot. */
  public static int ofBytes(ByteBuffer source, int from, int length) {
    boolean swap = source.order() == ByteOrder.BIG_ENDIAN;
    int whole = length & ~3;
    int hash = 0;
    for (int i = 0; i < whole; i += Integer.BYTES) {
      int word = source.getInt(from + i);
      hash = round(hash, swap ? Integer.reverseBytes(word) : word);
    }
    int tail = 0;
    for (int i = length - 1; i >= whole; i--) {
      tail = (tail << Byte.SIZE) | (source.get(from + i) & 0xff);
    }
    return finish(hash ^ scramble(tail), length);
  }

  private static int scramble(int word) {
    return Integer.rotateLeft(word * 0xcc9e2d51, 15) * 0x1b873593;
  }

  private static int round(int hash, int word) {
    return Integer.rotateLeft(hash ^ scramble(word), 13) * 5 + 0xe6546b64;
  }

  private static int finish(int hash, int length) {
    int mixed = hash ^ length;
    mixed = (mixed ^ (mixed >>> 16)) * 0x85ebca6b;
    mixed = (mixed ^ (mixed >>> 13)) * 0xc2b2ae35;
    return mixed ^ (mixed >>> 16);
  }
}
