package dev.firth.cluster.placement;

import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;

/**
 * The time after a process has given way for which it asks to be given no buckets. Without load it
 * cannot tell whether it is still slow, so the time doubles whenever it soon gives way again.
 */
public final class Probation {
  /** This outlasts the spells of a crowded host. */
  private static final long SHORTEST_MS = Timing.MEMORY_MS;

  private static final long LONGEST_MS = 16 * SHORTEST_MS;

  private final Loop loop;
  private long lengthMs;
  private long untilMs = Long.MIN_VALUE / 2;

  public Probation(Loop loop) {
    this.loop = loop;
  }

  public void begin() {
    if (!lasts()) {
      boolean again = loop.nowMs() - untilMs < LONGEST_MS;
      lengthMs = again ? Math.min(2 * lengthMs, LONGEST_MS) : SHORTEST_MS;
    }
    untilMs = loop.nowMs() + lengthMs;
  }

  boolean lasts() {
    return loop.nowMs() < untilMs;
  }
}
