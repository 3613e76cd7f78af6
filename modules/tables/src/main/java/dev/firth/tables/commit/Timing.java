package dev.firth.tables.commit;

/** The times that commits go by. */
final class Timing {
  /** The slowest that a healthy store answers. A commit is two such trips. */
  static final long TRIP_MS = 200;

  /**
   * A node answers an offer within this time, if only to say that it is still at work. Most commits
   * take less, and so need one call.
   */
  static final long REPLY_MS = 700;

  /** How long a node may take over a call that needs no work. */
  static final long CALL_MS = 500;

  /** A call by letter and its answer: up to six trips each way, and the wait for the bell. */
  static final long LETTER_MS = 3_000;

  /** A swap that takes this long, nearly four times its due, has another node try its hand. */
  static final long STALLED_MS = 1_500;

  /**
   * Rows this old are held back no longer for an outside writer. The other half of the 10 s is left
   * for replacing a committer that fails just then.
   */
  static final long HOLD_MS = 5_000;

  private Timing() {}
}
