package dev.firth.rowformat;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growing array of little-endian values. A whole long can be read at any index up to its size.
 */
public final class Bytes {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SLACK = 2 * Long.BYTES;

  private final int limit;
  private byte[] array;
  private int size;

  public Bytes(int capacity) {
    this(capacity, Integer.MAX_VALUE - 2 * SLACK);
  }

  /** Growing past the limit throws TOO_LARGE. */
  public Bytes(int capacity, int limit) {
    this.array = new byte[Math.min(capacity, limit) + SLACK];
    this.limit = limit;
  }

  /** The storage, which is replaced when it must grow. */
  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  /** Empties it, and puts zeros where the contents were. */
  public void wipe() {
    Arrays.fill(array, 0, size, (byte) 0);
    size = 0;
  }

  /** If it has room for more than so many bytes, gives up the room that it does not use. */
  public void trim(int mostBytes) {
    if (array.length - SLACK > mostBytes) {
      array = Arrays.copyOf(array, size + SLACK);
    }
  }

  public void dropFirst(int length) {
    if (length > 0) {
      size -= length;
      System.arraycopy(array, length, array, 0, size);
    }
  }

  /** Adds bytes as they happen to be, zeros if never written, and returns the first one's index. */
  public int extend(int length) {
    int at = size;
    if (length > array.length - SLACK - at) {
      grow(length);
    }
    size = at + length;
    return at;
  }

  /** Adds zeros, and returns the index of the first. */
  public int putZeros(int length) {
    fill(0, length);
    return size - length;
  }

  public void fill(int value, int length) {
    int at = extend(length);
    Arrays.fill(array, at, size, (byte) value);
  }

  public void putByte(int value) {
    int at = extend(1);
    array[at] = (byte) value;
  }

  public void putInt(int value) {
    setInt(extend(Integer.BYTES), value);
  }

  public void putLong(long value) {
    int at = extend(Long.BYTES);
    LONG.set(array, at, value);
  }

  /** The low bytes of a long. */
  public void putPrefix(long value, int length) {
    int at = extend(length);
    LONG.set(array, at, value);
  }

  public void putInt128(BigInteger value) {
    putLong(value.longValue());
    putLong(value.shiftRight(64).longValue());
  }

  /** Unsigned LEB128. */
  public void putVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      putByte((int) rest | 0x80);
    }
    putByte((int) rest);
  }

  public void put(byte[] source) {
    put(source, 0, source.length);
  }

  public void put(byte[] source, int from, int length) {
    int at = extend(length);
    System.arraycopy(source, from, array, at, length);
  }

  /** Most values are short, and a few moves cost less than a call that copies. */
  public void put(Bytes source, int from, int length) {
    int at = extend(length);
    if (length > 3 * Long.BYTES) {
      System.arraycopy(source.array, from, array, at, length);
      return;
    }
    for (int i = 0; i < length; i += Long.BYTES) {
      LONG.set(array, at + i, source.getLong(from + i));
    }
  }

  /** Adds the length as an int, and then the bytes. */
  public void putCounted(Bytes source, int from, int length) {
    int at = extend(Integer.BYTES + length) + Integer.BYTES;
    INT.set(array, at - Integer.BYTES, length);
    if (length > 2 * Long.BYTES) {
      System.arraycopy(source.array, from, array, at, length);
    } else {
      LONG.set(array, at, source.getLong(from));
      LONG.set(array, at + Long.BYTES, source.getLong(from + Long.BYTES));
    }
  }

  public void put(Bytes source) {
    put(source.array, 0, source.size);
  }

  /** The source must be little-endian. */
  public void put(ByteBuffer source, int from, int length) {
    int at = extend(length);
    if (length <= 2 * Long.BYTES && source.limit() - from >= 2 * Long.BYTES) {
      LONG.set(array, at, source.getLong(from));
      LONG.set(array, at + Long.BYTES, source.getLong(from + Long.BYTES));
    } else {
      source.get(from, array, at, length);
    }
  }

  /** Moves everything from {@code at} onward up, to make room for the source. */
  public void insert(int at, Bytes source) {
    int moved = extend(source.size) - at;
    System.arraycopy(array, at, array, at + source.size, moved);
    System.arraycopy(source.array, 0, array, at, source.size);
  }

  public void setInt(int at, int value) {
    INT.set(array, at, value);
  }

  public void setLong(int at, long value) {
    LONG.set(array, at, value);
  }

  /** Sets a bit of the bitmap that starts at the given index. */
  public void setBit(int bitmap, int bit) {
    array[bitmap + (bit >>> 3)] |= (byte) (1 << (bit & 7));
  }

  public int getInt(int at) {
    return (int) INT.get(array, at);
  }

  public long getLong(int at) {
    return (long) LONG.get(array, at);
  }

  /** Up to eight bytes, as a long that is padded with zeros. */
  public long getPrefix(int at, int length) {
    return length >= Long.BYTES ? getLong(at) : getLong(at) & ((1L << (8 * length)) - 1);
  }

  /** A little-endian view of the present contents. */
  public ByteBuffer view() {
    return ByteBuffer.wrap(array, 0, size).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Like {@link #view}, but to be kept: it holds on to little more memory than it shows. */
  public ByteBuffer fitted() {
    return array.length - size <= size / 8 + SLACK
        ? view()
        : ByteBuffer.wrap(toArray()).order(ByteOrder.LITTLE_ENDIAN);
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, size);
  }

  private void grow(int length) {
    long needed = (long) size + length;
    if (needed > limit) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "Once encoded, the rows are over the limit of " + limit + " bytes");
    }
    Swelling.growingTo(needed);
    array = Arrays.copyOf(array, (int) Math.min(limit, Math.max(needed, 2L * size)) + SLACK);
  }
}
