package dev.firth.cluster.ingest;

import static dev.firth.cluster.FlowLimits.GRANT_MS;

import dev.firth.cluster.flush.Backlog;
import java.util.ArrayDeque;

/**
 * The credit that has been granted to one table's senders and not yet used. Grants are pooled, so a
 * share only says that it has one. A sender gains nothing by claiming more than was granted.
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
