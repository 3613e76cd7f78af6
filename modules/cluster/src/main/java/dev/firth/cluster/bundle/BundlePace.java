package dev.firth.cluster.bundle;

import dev.firth.runtime.Loop;

/**
 * Limits how often all of a node's coordinators together call other owners. Each owner of a bundle
 * costs three calls however few rows it gets, so a node that coordinates many tables, or tables
 * with many owners, makes fewer and larger bundles.
 */
final class BundlePace {
  /** That allows 1,000 calls a second, which take about a seventh of a core at both ends. */
  private static final long PAUSE_PER_OWNER_MS = 3;

  private static final long LONGEST_PAUSE_MS = 400;

  private final Loop loop;
  private long pausedUntilMs = Long.MIN_VALUE;

  BundlePace(Loop loop) {
    this.loop = loop;
  }

  /** Notes a bundle that is proposed to so many other nodes. */
  void proposedTo(long owners) {
    long nowMs = loop.nowMs();
    pausedUntilMs =
        Math.min(
            Math.max(pausedUntilMs, nowMs) + owners * PAUSE_PER_OWNER_MS, nowMs + LONGEST_PAUSE_MS);
  }

  long pausedUntilMs() {
    return pausedUntilMs;
  }
}
