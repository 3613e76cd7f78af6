package dev.firth.cluster;

import dev.firth.runtime.Timing;
import dev.firth.wire.Limits;

/**
 * Every figure by which an owner decides how much to take on.
 *
 * <p>The unit is <i>cost</i>: bytes of rows, plus as many bytes as would cost a node the same as
 * its other work for them.
 */
public final class FlowLimits {
  private FlowLimits() {}

  /** What a share costs beyond its rows, for its frame, its ID and its answer. Measured. */
  public static final int SHARE_COST = Limits.SHARE_COST_BYTES;

  /** The same for one bucket's piece of a bundle, which has no frame or answer of its own. */
  public static final int PIECE_COST = SHARE_COST / 8;

  /** What a file costs beyond its rows, for its request and its manifest entry: about 0.2 ms. */
  public static final int FILE_COST = 24_000;

  /** What each column adds to that, even if all its values are null: about 1 µs. */
  public static final int COLUMN_CHUNK_COST = 130;

  /** Encoding so many nulls costs as much as a byte. In a null struct, they have no bytes. */
  public static final int CELLS_PER_BYTE = 4;

  /**
   * A node may owe as much as it has paid in this time. It covers a bundle, a tick and a flush, and
   * leaves most of the 10 s for an heir to pay instead.
   */
  public static final long DEBT_MS = 4_000;

  /** What a node may owe on top of that, so that an idle one takes a burst and a busy one grows. */
  public static final long BURST_COST = 64 << 20;

  /** The same for commits: what a slow core makes in about a tick. */
  public static final int BURST_COMMITS = 256;

  /** Writes that take longer than this to be logged are queueing: three slow puts. */
  public static final long LOG_MS = 3 * Timing.TRIP_MS;

  /** Commits that take longer than this are queueing. */
  public static final long COMMIT_MS = 1_250;

  /** A table takes no writes while a row of it has been invisible for this much of the 10 s. */
  public static final long LATE_MS = Timing.VISIBLE_MS - Timing.SLOW_TAKEOVER_MS;

  /** How long an ask for fresh writes waits for room. See {@code Line.Waiter} for the others. */
  public static final long WAIT_MS = 2_000;

  /** For how long room is kept for a sender that has been granted it. */
  public static final long GRANT_MS = 1_000;

  /** A grant covers a sender's writes up to this much younger than the next sender's oldest. */
  public static final long TURN_MS = 500;

  /** A node that needs more than this part of its CPU has its senders gather their writes. */
  public static final double LINGER_FROM = 0.6;

  /** A full node cuts flushes, and grants room, in this many parts of its window. */
  public static final int WINDOW_PARTS = 32;
}
