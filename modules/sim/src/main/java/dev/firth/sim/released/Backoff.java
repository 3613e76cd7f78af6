package dev.firth.sim.released;

/** Pauses that grow, and are random so that clients that failed together do not return together. */
public final class Backoff {
  private static final long FIRST_MS = 100;

  private Backoff() {}

  /** The pause after this many failures in a row, counting from 1. */
  public static long delayMs(int failures, long longestMs) {
    long boundMs = Math.min(longestMs, FIRST_MS << Math.min(failures - 1, 16));
    return IoThread.world().random().nextLong(boundMs / 4, boundMs);
  }
}
