package dev.firth.wire;

/**
 * Decides when the node at the other end of a connection has gone silent: it has sent nothing and
 * taken no bytes while requests were waiting, and has then left a ping unanswered.
 */
public final class Silence {
  /** What the connection's user should do now. */
  public enum Verdict {
    WAIT,
    PING,
    LEAVE
  }

  private static final long NO_PING = Long.MAX_VALUE;

  private long heardAtMs;
  private long pingedAtMs = NO_PING;
  private long roundTripMs;
  private long nextPingMs = Long.MIN_VALUE;

  /** Notes that the sender, which had nothing to wait for, has now. */
  public void begin(long nowMs) {
    pingedAtMs = NO_PING;
    heardAtMs = nowMs;
  }

  /** Notes a sign of life. */
  public void heard(long nowMs) {
    if (pingedAtMs != NO_PING) {
      roundTripMs = nowMs - pingedAtMs;
    }
    begin(nowMs);
  }

  /** Notes a pong to a client, which then spares the node its pings for a while. */
  public void reassured(long nowMs) {
    nextPingMs = nowMs + Timeouts.PONG_MS;
  }

  /** Notes how long the connection took to open, which shows how slow its link is. */
  public void opened(long nowMs, long tookMs) {
    begin(nowMs);
    roundTripMs = tookMs;
  }

  /**
   * To be called often while requests are unanswered. It says {@code PING} once in each silence.
   */
  public Verdict check(long nowMs) {
    if (pingedAtMs != NO_PING) {
      long allowedMs = Math.min(Math.max(Timeouts.OVERDUE_MS, 2 * roundTripMs), Timeouts.HOLD_MS);
      return nowMs - pingedAtMs >= allowedMs ? Verdict.LEAVE : Verdict.WAIT;
    } else if (nowMs - heardAtMs >= Timeouts.OVERDUE_MS && nowMs >= nextPingMs) {
      pingedAtMs = nowMs;
      return Verdict.PING;
    }
    return Verdict.WAIT;
  }
}
