package dev.firth.cluster.flush;

import dev.firth.cluster.FlowLimits;

/**
 * How much may have been granted and not yet have arrived, as a part of the window. What a node
 * cannot read at once queues in its senders' connections, where no fair queue sees it, ahead of
 * their writes to other tables.
 *
 * <p>The part shrinks quickly while reading is late, and otherwise grows slowly, so slow or distant
 * senders get as much as they need to keep the node busy.
 */
final class Transit {
  /** A quarter of what a write may spend in the log. */
  private static final long LATE_MS = FlowLimits.LOG_MS / 4;

  /** The least part, and a third of it is the step by which it grows. */
  private static final double LEAST = 1.0 / FlowLimits.WINDOW_PARTS;

  /**
   * The most without idle CPU: three quarters of what a node takes while a grant lasts. Packets may
   * then queue in the kernel, before the node could know that it reads them late.
   */
  private static final double WHEN_FULL = 0.75 * FlowLimits.GRANT_MS / FlowLimits.DEBT_MS;

  private double part = 1;

  /** Takes in how long shares now wait before this node looks at them. */
  void review(long readDelayMs) {
    part = Math.clamp(readDelayMs > LATE_MS ? part * 0.8 : part + LEAST / 3, LEAST, 1);
  }

  double part(double idleCpu) {
    return Math.min(part, idleCpu + WHEN_FULL);
  }
}
