package dev.firth.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;

/**
 * A growing heap buffer with one method for each element of docs/row-format.md. It knows no schema:
 * the caller writes a bitmap, then the present values in order.
 *
 * <p>Growing past {@link Limits#WRITE_BYTES} fails with {@link ErrorCode#TOO_LARGE}.
 */
public final class RowWriter {
  private ByteBuffer out;

  public RowWriter(int expectedBytes) {
    out = allocate(Math.min(expectedBytes, Limits.WRITE_BYTES));
  }

  /** Writes a bitmap with every item absent, and returns its place for {@link #setPresent}. */
  public int putBitmap(int items) {
    int place = out.position();
    int bytes = (items + 7) >>> 3;
    room(bytes);
    for (int i = 0; i < bytes; i++) {
      out.put((byte) 0);
    }
    return place;
  }

  public void setPresent(int bitmap, int item) {
    int index = bitmap + (item >>> 3);
    out.put(index, (byte) (out.get(index) | (1 << (item & 7))));
  }

  public void putBoolean(boolean value) {
    room(1).put((byte) (value ? 1 : 0));
  }

  public void putInt(int value) {
    room(Integer.BYTES).putInt(value);
  }

  public void putLong(long value) {
    room(Long.BYTES).putLong(value);
  }

  /** Every NaN becomes the standard one, so that a repeat has the same bytes. */
  public void putFloat(float value) {
    putInt(Float.floatToIntBits(value));
  }

  public void putDouble(double value) {
    putLong(Double.doubleToLongBits(value));
  }

  /** Writes a decimal's unscaled value, which must fit in 128 bits. */
  public void putDecimal(BigInteger unscaled) {
    putLong(unscaled.longValue());
    putLong(unscaled.shiftRight(Long.SIZE).longValue());
  }

  public void putUuid(UUID value) {
    putLong(Long.reverseBytes(value.getMostSignificantBits()));
    putLong(Long.reverseBytes(value.getLeastSignificantBits()));
  }

  public void putCount(int count) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(count | 1);
    Counts.put(room((bits + 6) / 7), count);
  }

  /** Writes a string, and refuses one that {@link #utf8} does. */
  public void putString(String value) {
    byte[] bytes = utf8(value);
    putBinary(bytes, 0, bytes.length);
  }

  /** Writes a binary value, or a string that is already in UTF-8: a count and the bytes. */
  public void putBinary(byte[] bytes, int from, int length) {
    putCount(length);
    putRaw(bytes, from, length);
  }

  /** Writes bytes with no count: a fixed value, or something already encoded. */
  public void putRaw(byte[] bytes, int from, int length) {
    room(length).put(bytes, from, length);
  }

  /** As {@link #putRaw(byte[], int, int)}. The source's position does not move. */
  public void putRaw(ByteBuffer source, int from, int length) {
    room(length).put(out.position(), source, from, length).position(out.position() + length);
  }

  public int size() {
    return out.position();
  }

  /** Forgets everything after the first {@code size} bytes. */
  public void truncate(int size) {
    out.position(size);
  }

  /** A little-endian view, with no copy, of what has been written. Truncating spoils it. */
  public ByteBuffer bytes() {
    return out.slice(0, out.position()).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The text in UTF-8. Half a surrogate pair is refused, where the JDK would write a '?'. */
  public static byte[] utf8(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        throw new FirthException(ErrorCode.INVALID, "the text holds half of a surrogate pair");
      }
    }
    return text.getBytes(UTF_8);
  }

  private ByteBuffer room(int bytes) {
    if (out.remaining() < bytes) {
      grow((long) out.position() + bytes);
    }
    return out;
  }

  private void grow(long needed) {
    if (needed > Limits.WRITE_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A write may hold at most " + Limits.WRITE_BYTES + " bytes");
    }
    long capacity = Math.min(Limits.WRITE_BYTES, Math.max(needed, 2L * out.capacity()));
    out = allocate((int) capacity).put(out.flip());
  }

  private static ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
