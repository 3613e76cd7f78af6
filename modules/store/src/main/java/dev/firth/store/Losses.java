package dev.firth.store;

import dev.firth.runtime.Loop;
import java.util.function.BooleanSupplier;

/**
 * Detects a store that drops or refuses requests at random, as opposed to one that is slow or down.
 * The sign is that retries often succeed before the first try does.
 */
final class Losses {
  /** About so many of the latest requests count. */
  private static final int REQUESTS = 20;

  /** A slow tail stays well under this share. */
  private static final double MANY = 0.12;

  /** Losses come at random, so a few good requests do not show that they are over. */
  static final long MEMORY_MS = 5_000;

  private final Loop loop;
  private final BooleanSupplier knownLossy;
  private double share;
  private volatile long untilMs = Long.MIN_VALUE;

  Losses(Loop loop, BooleanSupplier knownLossy) {
    this.loop = loop;
    this.knownLossy = knownLossy;
  }

  void succeeded(boolean atFirstTry) {
    share += ((atFirstTry ? 0 : 1) - share) / REQUESTS;
    if (share > MANY) {
      untilMs = loop.nowMs() + MEMORY_MS;
    }
  }

  /** This may be asked on any thread. */
  boolean many() {
    return loop.nowMs() < untilMs || knownLossy.getAsBoolean();
  }
}
