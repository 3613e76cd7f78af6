package dev.firth.rowformat;

import java.nio.ByteBuffer;

/**
 * Brings scattered bytes into the processor's cache, by reading one from each line. Code that works
 * on them waits for one line of memory at a time. A loop that does nothing else waits for many at
 * once, so it pays to run one over the next few dozen items first.
 */
public final class Prefetch {
  /** How many ranges may be added before a {@link #fetch}. */
  public static final int RANGES = 32;

  private static final int LINE_BYTES = 64;

  private final ByteBuffer[] buffers = new ByteBuffer[RANGES];
  private final int[] firsts = new int[RANGES];
  private final int[] lasts = new int[RANGES];
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private int sum;

  /** The range must start below the buffer's limit, and is cut off there. */
  public void add(ByteBuffer bytes, int from, int length) {
    buffers[count] = bytes;
    firsts[count] = from;
    lasts[count++] = from + Math.min(length, bytes.limit() - from) - 1;
  }

  /**
   * A wrongly guessed branch ends the overlap. So the first lines of all ranges, which are the
   * whole of a small row, are read without one.
   */
  public void fetch() {
    for (int i = 0; i < count; i++) {
      ByteBuffer bytes = buffers[i];
      int first = firsts[i];
      int last = lasts[i];
      sum += bytes.get(first) + bytes.get(Math.min(first + LINE_BYTES, last));
      sum += bytes.get(last) + bytes.get(Math.min(first + 2 * LINE_BYTES, last));
    }
    for (int i = 0; i < count; i++) {
      for (int at = firsts[i] + 3 * LINE_BYTES; at <= lasts[i] - LINE_BYTES; at += LINE_BYTES) {
        sum += buffers[i].get(at);
      }
    }
    count = 0;
  }
}
