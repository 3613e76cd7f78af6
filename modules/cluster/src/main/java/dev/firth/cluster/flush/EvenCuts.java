package dev.firth.cluster.flush;

/**
 * Divides a tick's rows among flushes of a limited size, so that none is left with a scrap.
 * Compaction would read a small file back and write it again, which costs more than its flush did.
 */
final class EvenCuts {
  /** Rows that are expected to fill this much of a flush may well turn out too many for it. */
  private static final double NEARLY_FULL = 7.0 / 8;

  private EvenCuts() {}

  /**
   * Whether a flush should end: when it is full, or halfway through the rows for the last two.
   *
   * @param fullness its size, as a part of the limit
   * @param ageMs how long it has taken to fill so far
   * @param leftMs the time until its tick, in which rows are expected at the same rate
   */
  static boolean isDue(double fullness, long ageMs, long leftMs) {
    boolean halfway = leftMs > 0 && leftMs <= ageMs && 2 * leftMs >= ageMs;
    return fullness >= 1 || (halfway && fullness * (ageMs + leftMs) >= NEARLY_FULL * ageMs);
  }
}
