package dev.firth.wire;

/**
 * How much a sender may have out without an {@link Ask}. It starts small and, as TCP's does, grows
 * with the acks to twice what is in use. So a steady flow never asks, and a burst does.
 */
public final class UnaskedWindow {
  /** A robot's largest usual write, which may go unasked if nothing else is out. */
  private static final long LONE_COST = 1 << 20;

  /** A few small writes. Thousands of senders may use it at once, before any hears of trouble. */
  private static final long LEAST_COST = 4 * Ask.LEAST_COST;

  /**
   * What is not in use fades over about so many acks, as a gateway's writes differ much in size.
   */
  private static final int FADING_ACKS = 8;

  private long limit = LEAST_COST;
  private long out;

  public static long costOf(long bytes, int shares) {
    return bytes + (long) shares * Limits.SHARE_COST_BYTES;
  }

  public boolean fits(long cost) {
    return out + cost <= (out == 0 ? Math.max(limit, LONE_COST) : limit);
  }

  public void sent(long cost) {
    out += cost;
  }

  /** Takes an answer, or the loss of one. Only an ack from a calm bucket keeps the window open. */
  public void ended(long cost, boolean calm) {
    long needed = Math.max(2 * out, limit - limit / FADING_ACKS);
    limit = calm ? Math.max(LEAST_COST, Math.min(limit + cost, needed)) : LEAST_COST;
    out -= cost;
  }
}
