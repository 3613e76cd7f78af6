package dev.firth.cluster.ingest;

import static dev.firth.cluster.FlowLimits.GRANT_MS;

import dev.firth.cluster.flush.Backlog;
import java.util.ArrayDeque;

/**
 * The room that has been promised to one table's senders. It does not matter which sender uses
 * which grant, so a share need only say that it has one. A claim to more than was granted gains
 * nothing.
 */
final class Grants {
  private static final class Grant {
    final long expiresMs;
    long cost;

    Grant(long expiresMs, long cost) {
      this.expiresMs = expiresMs;
      this.cost = cost;
    }
  }

  private final Backlog.Account account;
  private final ArrayDeque<Grant> open = new ArrayDeque<>(0);

  Grants(Backlog.Account account) {
    this.account = account;
  }

  void add(long cost, long nowMs) {
    open.addLast(new Grant(nowMs + GRANT_MS, cost));
    account.reserve(cost);
  }

  /** Uses up granted room for a share, and tells whether there was any. */
  boolean redeem(long cost) {
    boolean any = !open.isEmpty();
    for (long left = cost; left > 0 && !open.isEmpty(); ) {
      left -= take(Math.min(left, open.getFirst().cost));
    }
    return any;
  }

  /** Gives back what senders have not used in time, and tells whether nothing is left. */
  boolean expire(long nowMs) {
    while (!open.isEmpty() && open.getFirst().expiresMs <= nowMs) {
      take(open.getFirst().cost);
    }
    return open.isEmpty();
  }

  private long take(long cost) {
    account.reserve(-cost);
    open.getFirst().cost -= cost;
    if (open.getFirst().cost == 0) {
      open.removeFirst();
    }
    return cost;
  }
}
