package dev.firth.cluster.log;

import java.util.ArrayDeque;

/**
 * How many bytes may be on their way into the log: what it stored in the last second, and some
 * more. As in TCP, a fast link opens the window within a few round trips, and a slow one never gets
 * a queue of much over a second, however many senders arrive at once.
 */
public final class LogWindow {
  private static final long SPAN_MS = 1_000;

  /** The burst that an idle node takes at once. */
  private static final long BURST_BYTES = 64 << 20;

  /** The same for a node that has lately been behind, and so has senders waiting. */
  private static final long STRAINED_BURST_BYTES = 4 << 20;

  /** On a slow link puts end in bunches, so a second may be credited with this much too much. */
  private static final long BUNCH_BYTES = 16 << 20;

  private record Stored(long atMs, long bytes) {}

  private final ArrayDeque<Stored> recent = new ArrayDeque<>();
  private long recentBytes;
  private long unstoredBytes;

  void appended(long bytes) {
    unstoredBytes += bytes;
  }

  void stored(long bytes, long nowMs) {
    unstoredBytes -= bytes;
    recentBytes += bytes;
    recent.addLast(new Stored(nowMs, bytes));
  }

  public void age(long nowMs) {
    while (!recent.isEmpty() && nowMs - recent.getFirst().atMs() > SPAN_MS) {
      recentBytes -= recent.removeFirst().bytes();
    }
  }

  public boolean full(boolean strained) {
    if (!strained) {
      return unstoredBytes > recentBytes + BURST_BYTES;
    }
    long doubtfulBytes = Math.min(recentBytes / 2, BUNCH_BYTES);
    return unstoredBytes > recentBytes - doubtfulBytes + STRAINED_BURST_BYTES;
  }
}
