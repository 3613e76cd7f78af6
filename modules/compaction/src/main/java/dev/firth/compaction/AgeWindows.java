package dev.firth.compaction;

import dev.firth.tables.rules.UpkeepRules;

/**
 * Keeps compaction from putting off retention, which drops whole files. Time is cut into windows,
 * and files are merged only if their newest rows lie in the same one. So does the newest row of the
 * result, and no number of merges keeps a row for more than one window longer.
 *
 * @param cutoffMs the time before which rows are too old
 */
record AgeWindows(long widthMs, long cutoffMs, long nowMs) {
  private static final long ALL_AHEAD = Long.MAX_VALUE;
  private static final long BOTH_BOUNDS_WRONG = Long.MIN_VALUE;

  /** A window that is shorter than the wait between retention's passes would gain nothing. */
  static AgeWindows of(UpkeepRules rules, Pace pace, long nowMs) {
    long ageMs = rules.maxAge().map(UpkeepRules.MaxAge::ms).orElse(Long.MAX_VALUE);
    return new AgeWindows(
        Math.max(ageMs / UpkeepRules.MaxAge.WINDOWS, pace.sweepMs()), nowMs - ageMs, nowMs);
  }

  /**
   * Times from wrong clocks, or those to come, can be scattered over any number of windows. So
   * files that have only such bounds share one. Retention splits them as their rows grow old.
   */
  long windowOf(SmallFile file) {
    long timeMs = timeMs(file);
    if (timeMs > nowMs + widthMs) {
      return ALL_AHEAD;
    }
    return timeMs < cutoffMs && timeMs < file.upperMs()
        ? BOTH_BOUNDS_WRONG
        : Math.floorDiv(timeMs, widthMs);
  }

  /**
   * A file that seems too old is about to go, or both its bounds are from wrong clocks. Then only
   * its name tells its age, and a merge renews that, so it is merged only within that window.
   */
  boolean mayMerge(SmallFile file) {
    return timeMs(file) >= cutoffMs || file.wallMs() / widthMs == nowMs / widthMs;
  }

  /** A row from the future hides which of the others is the newest, so the oldest stands in. */
  private long timeMs(SmallFile file) {
    return file.upperMs() > file.wallMs() + widthMs ? file.lowerMs() : file.upperMs();
  }
}
