package dev.firth.wire;

import java.nio.ByteBuffer;

/**
 * A sender's request for room, made before it sends the shares that it has for one bucket. What
 * queues at a full node is then a few numbers, and the rows wait with their senders.
 *
 * @param bytes the rows of all the shares that wait
 * @param firstBytes the rows of the first, which is the least that a grant can be used for
 * @param waitedMs the age of the first, by which a bucket's senders take their turns
 * @param spread the shares are {@linkplain Share#spread spread}, and need room with a coordinator
 */
public record Ask(
    TableRef table,
    int bucket,
    int shares,
    long bytes,
    int firstBytes,
    long waitedMs,
    boolean spread)
    implements Request {
  /**
   * The least that is worth an ask, as a {@linkplain UnaskedWindow#costOf cost}. An ask and its
   * grant cost both ends about as much as a share does, so asking for less would take from a full
   * node the capacity that it needs to catch up.
   */
  public static final long LEAST_COST = 8 * Limits.SHARE_COST_BYTES;

  private static final ByteBuffer NO_ROWS = ByteBuffer.allocate(0);

  public Ask(TableRef table, int bucket, int shares, long bytes, int firstBytes, long waitedMs) {
    this(table, bucket, shares, bytes, firstBytes, waitedMs, false);
  }

  @Override
  public ByteBuffer rows() {
    return NO_ROWS;
  }

  /** This ask as it stands some time later. */
  public Ask after(long elapsedMs) {
    return new Ask(table, bucket, shares, bytes, firstBytes, waitedMs + elapsedMs, spread);
  }

  /** This ask, cut down to about so many bytes, but never to less than its first share. */
  public Ask within(long mostBytes) {
    long kept = Math.max(firstBytes, mostBytes);
    if (bytes <= kept) {
      return this;
    }
    int keptShares = (int) Math.max(1, (double) shares * kept / bytes);
    return new Ask(table, bucket, keptShares, kept, firstBytes, waitedMs, spread);
  }
}
