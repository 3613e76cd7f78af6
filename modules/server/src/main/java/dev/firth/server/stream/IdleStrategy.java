package dev.firth.server.stream;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Loop;
import dev.firth.wire.Timeouts;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * When a stream thread sleeps between turns. Waking costs more than a small write does, and a turn
 * that finds many connections ready is much cheaper for each. A write gains nothing by being read
 * long before the log closes its next segment, so the thread sleeps through most of that time.
 */
final class IdleStrategy {
  /** For an idle log, or a connection that would fill its socket's buffer in a longer nap. */
  static final long SHORT_MS = 6;

  /** With no more than this left, another turn would add little to the segment. */
  private static final long LAST_TURN_MS = 10;

  /** Beside gateways, whose parts close segments at times that cannot be foreseen. */
  static final long BESIDE_GATEWAYS_MS = Writes.SEGMENT_MS / 4;

  private final Loop loop;
  private long gatewaysUntilMs = Long.MIN_VALUE;
  private volatile long segmentMs = Long.MIN_VALUE / 2;
  private volatile @Nullable Thread sleeper;

  IdleStrategy(Loop loop) {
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
    long ms = bulk || leftMs <= LAST_TURN_MS ? SHORT_MS : leftMs * 3 / 4;
    return loop.nowMs() < gatewaysUntilMs ? Math.min(ms, BESIDE_GATEWAYS_MS) : ms;
  }

  /** Notes that this thread has read a write of many keys. */
  void gatewayWrote() {
    gatewaysUntilMs = loop.nowMs() + Timeouts.OVERDUE_MS;
  }

  /** Runs {@code chores} at the start, and each time that it is woken, and then sleeps on. */
  void take(boolean bulk, Runnable chores) {
    sleeper = Thread.currentThread();
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(lengthMs(bulk));
    do {
      chores.run();
      LockSupport.parkNanos(endNs - System.nanoTime());
    } while (endNs - System.nanoTime() > 0);
  }

  /** Any thread may call. */
  void wake() {
    LockSupport.unpark(sleeper);
  }
}
