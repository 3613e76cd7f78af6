package dev.firth.server.stream;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Loop;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * When a stream thread sleeps between turns. Waking costs more than a small write does, and a turn
 * that finds many connections ready is much cheaper for each. A write gains nothing by being read
 * long before the log closes its next segment, so the thread sleeps through most of that time.
 */
final class Naps {
  /** For an idle log, or a connection that would fill its socket's buffer in a longer nap. */
  static final long SHORT_MS = 6;

  /** With no more than this left, another turn would add little to the segment. */
  private static final long LAST_TURN_MS = 10;

  private final Loop loop;
  private volatile long segmentMs = Long.MIN_VALUE / 2;
  private volatile @Nullable Thread sleeper;

  Naps(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may pass on the latest {@link Writes#nextSegmentMs}. */
  void aimAt(long nextSegmentMs) {
    segmentMs = nextSegmentMs;
  }

  /** How long to sleep now. A quarter of the time to the next segment is left for reading. */
  long lengthMs(boolean bulk) {
    long leftMs = segmentMs - loop.nowMs();
    if (leftMs <= LAST_TURN_MS) {
      leftMs += Writes.SEGMENT_MS;
    }
    return bulk || leftMs <= LAST_TURN_MS ? SHORT_MS : leftMs * 3 / 4;
  }

  void take(boolean bulk) {
    sleeper = Thread.currentThread();
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(lengthMs(bulk)));
  }

  /** Ends the present nap, or else the next. Any thread may call. */
  void wake() {
    LockSupport.unpark(sleeper);
  }
}
