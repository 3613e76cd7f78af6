package dev.firth.store;

import dev.firth.runtime.Loop;

/**
 * Which slow requests may be sent again while they are still out. One that is slow has met a slow
 * server, and a copy will overtake it. When all are slow the link or the CPU is full, and copies
 * make that worse. So only a few are hedged at once, and none while hedging does not seem to help.
 */
final class Hedges {
  private static final long HEDGE_MS = 450;

  /** The pace below which a transfer counts as slow. */
  private static final long SLOW_BYTES_PER_MS = 10_000;

  /** For how long a sign of crowding stops hedging, unless a request is on time meanwhile. */
  private static final long CROWDED_MS = 3_000;

  /** On a full link small requests are still on time, which says nothing for those over this. */
  private static final long LARGE_BYTES = 1 << 20;

  /** Two large requests that end late within this time were not just unlucky. */
  private static final long TOGETHER_MS = 1_000;

  private final Loop loop;
  private int permits;
  private long crowdedUntilMs = Long.MIN_VALUE;
  private long largeCrowdedUntilMs = Long.MIN_VALUE;
  private long largeEndedLateMs = Long.MIN_VALUE;

  /** A full link has lulls in which a large request is on time, so nothing ends this early. */
  private long fullUntilMs = Long.MIN_VALUE;

  Hedges(Loop loop, int most) {
    this.loop = loop;
    this.permits = most;
  }

  /** After how long a request that moves this many bytes counts as slow. */
  static long slowAfterMs(long bytes) {
    return HEDGE_MS + bytes / SLOW_BYTES_PER_MS;
  }

  boolean crowded(long bytes) {
    return loop.nowMs()
        < (bytes > LARGE_BYTES ? Math.max(largeCrowdedUntilMs, fullUntilMs) : crowdedUntilMs);
  }

  boolean tryAcquire(long bytes) {
    if (permits == 0) {
      crowd();
    } else if (!crowded(bytes)) {
      permits--;
      return true;
    }
    return false;
  }

  void release() {
    permits++;
  }

  void succeeded(long tookMs, long bytes) {
    if (tookMs <= slowAfterMs(bytes)) {
      crowdedUntilMs = Long.MIN_VALUE;
      largeCrowdedUntilMs = bytes > LARGE_BYTES ? Long.MIN_VALUE : largeCrowdedUntilMs;
      return;
    }
    if (tookMs > 2 * slowAfterMs(bytes)) {
      // Later than one hedge would explain.
      crowd();
    }
    if (bytes > LARGE_BYTES) {
      long nowMs = loop.nowMs();
      fullUntilMs = nowMs < largeEndedLateMs + TOGETHER_MS ? nowMs + CROWDED_MS : fullUntilMs;
      largeEndedLateMs = nowMs;
    }
  }

  private void crowd() {
    crowdedUntilMs = loop.nowMs() + CROWDED_MS;
    largeCrowdedUntilMs = crowdedUntilMs;
  }
}
