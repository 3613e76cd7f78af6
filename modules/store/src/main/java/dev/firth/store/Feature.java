package dev.firth.store;

/** What nodes may do only from some {@link Level} on, since earlier releases would misread it. */
public enum Feature {
  /** A bucket's record may name a tail in a log that is not sealed, as a planned move leaves it. */
  LIVE_TAILS(7),

  /** An erasure may keep copies for followers while others of its table are under way. */
  COPIES_BESIDE_ERASURES(8),

  /** The next owner of a moving bucket is told beforehand, and accepts on the last one's word. */
  PREPARED_MOVES(8),

  /** Every committer takes flushes whose manifest entries are on the store. */
  STORED_ENTRIES(8);

  private final int level;

  Feature(int level) {
    this.level = level;
  }

  /** The first level that allows it. A record that uses the feature has this as its format. */
  public int level() {
    return level;
  }
}
