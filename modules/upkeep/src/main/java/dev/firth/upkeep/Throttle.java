package dev.firth.upkeep;

/**
 * Slows one table's writers while its compaction is behind. Owners report the files that they have
 * flushed, and are told how long to pause, so that all together make files at half the rate at
 * which compaction removes them.
 */
final class Throttle {
  /** Also the rate while none has been measured. Any node that can compact at all does more. */
  private static final double LEAST_FILES_PER_MS = 0.1;

  private double filesPerMs = LEAST_FILES_PER_MS;
  private boolean behind;
  private long paidUntilMs = Long.MIN_VALUE;

  /** Compaction is behind when more files wait to be merged than it can look at in one round. */
  void surveyed(long waitingFiles) {
    behind = waitingFiles > Slice.FILES;
  }

  void compacted(long removedFiles, long tookMs) {
    filesPerMs = Math.max(LEAST_FILES_PER_MS, removedFiles / 2.0 / Math.max(1, tookMs));
  }

  long pauseMs(int flushedFiles, long nowMs) {
    paidUntilMs =
        behind ? Math.max(paidUntilMs, nowMs) + (long) (flushedFiles / filesPerMs) : nowMs;
    return paidUntilMs - nowMs;
  }
}
