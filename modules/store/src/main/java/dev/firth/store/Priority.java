package dev.firth.store;

/** The order in which a node's requests go to a store that throttles. See {@link RequestBudget}. */
public enum Priority {
  /**
   * Heartbeats and logs. Their rate has a small bound, and they never wait. Nor do reads of
   * records.
   */
  LOG,
  /** Commits, takeovers and all other records of the protocol. */
  COMMIT,
  FLUSH,
  READER,
  /** This and those below are background work, which is paced even while the store takes all. */
  UPKEEP,
  IMPORT,
  CLEANUP;

  boolean isBackground() {
    return compareTo(UPKEEP) >= 0;
  }

  /** The priority of a request whose sender states none. */
  static Priority of(String key) {
    if (key.startsWith("logs/") || key.startsWith("nodes/")) {
      return LOG;
    }
    return key.endsWith(".parquet") ? FLUSH : COMMIT;
  }
}
