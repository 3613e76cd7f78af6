package dev.firth.wire;

import java.util.random.RandomGenerator;

/**
 * How long senders wait: clients for their nodes, and nodes for the owners that they forward to.
 *
 * <p>No single request is timed, since a slow answer may only mean a full node or a slow link. A
 * sender gives up on a node when the whole connection is silent: see {@link Silence}.
 */
public final class Timeouts {
  /** The promise: a handoff delays a bucket's writes for no longer than this. */
  public static final long HANDOFF_MS = 15_000;

  /**
   * A sound node answers within this: it is five of the store's slowest ordinary round trips. A
   * sender that has waited longer pings the node, and asks before it sends more.
   */
  public static final long OVERDUE_MS = 1_000;

  /** An overdue answer, and then an overdue pong. A takeover begins after about as long. */
  public static final long SILENT_MS = 2 * OVERDUE_MS;

  /** A node that is reading, but has nothing to answer yet, says so this often. */
  public static final long REASSURE_MS = OVERDUE_MS / 2;

  /**
   * A pong satisfies a client for this long. A full node may have thousands of clients waiting, and
   * a message a second for each would keep it full.
   */
  public static final long PONG_MS = 3 * OVERDUE_MS;

  /** The longest that a sender gathers requests for a busy node. An ack is still not overdue. */
  public static final long LINGER_MS = OVERDUE_MS * 3 / 10;

  /** A node holds a request for a bucket without an owner this long, so a sender tries thrice. */
  public static final long HOLD_MS = HANDOFF_MS * 2 / 5;

  private Timeouts() {}

  /**
   * The pause after this many failures in a row. It doubles from a tenth of a second, and is random
   * so that senders that failed together do not return together.
   */
  public static long backoffMs(int failures, long longestMs, RandomGenerator random) {
    long boundMs = Math.min(longestMs, (OVERDUE_MS / 10) << Math.min(failures - 1, 16));
    return random.nextLong(boundMs / 4, boundMs);
  }
}
