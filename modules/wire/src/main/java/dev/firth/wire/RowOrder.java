package dev.firth.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The order in which a write's rows fell into their buckets. With it, rows that have been grouped
 * by bucket can be joined in the order written.
 */
public final class RowOrder {
  /** A run is a bucket, of which there are at most 1,024, above a number of bytes. */
  private static final int LENGTH_BITS = 22;

  private static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;

  private int[] runs = new int[1];
  private int count;

  /** Notes the write's next row. */
  public void add(int bucket, int bytes) {
    for (int left = bytes; left > 0; ) {
      if (count == 0 || bucket(count - 1) != bucket || length(count - 1) == MAX_LENGTH) {
        runs = count < runs.length ? runs : Arrays.copyOf(runs, 2 * count);
        runs[count++] = bucket << LENGTH_BITS;
      }
      int taken = Math.min(left, MAX_LENGTH - length(count - 1));
      runs[count - 1] += taken;
      left -= taken;
    }
  }

  /** The write's rows, given by bucket, in the order written. */
  public ByteBuffer join(Map<Integer, ByteBuffer> shares) {
    Map<Integer, ByteBuffer> unread = new HashMap<>();
    shares.forEach((bucket, rows) -> unread.put(bucket, rows.duplicate()));
    byte[] joined = new byte[shares.values().stream().mapToInt(ByteBuffer::remaining).sum()];
    int at = 0;
    for (int run = 0; run < count; run++) {
      ByteBuffer rows = unread.get(bucket(run));
      if (rows != null) {
        rows.get(joined, at, length(run));
        at += length(run);
      }
    }
    return ByteBuffer.wrap(joined);
  }

  private int bucket(int run) {
    return runs[run] >>> LENGTH_BITS;
  }

  private int length(int run) {
    return runs[run] & MAX_LENGTH;
  }
}
