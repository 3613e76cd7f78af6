package dev.firth.sim.faults;

/** What can happen to one store request, and to the process that sends it. */
public enum Mishap {
  /** It takes effect, and its sender hears of an error. */
  LOST_REPLY,
  /** A 409 with no winner, or a 503. */
  REFUSED,
  /** Its sender hears of an error, and it takes effect much later. */
  LANDS_LATE,
  /** It hangs, and so does every retry and hedge, while other requests pass. */
  HELD,
  /** It fails, and so does every retry, while other requests pass. */
  KEEPS_FAILING,
  CRASH_BEFORE,
  CRASH_AFTER,
  CRASH_AND_LANDS_LATE,
  /** Its sender dies, and it takes effect just after another node has read its key. */
  CRASH_AND_LANDS_AFTER_A_READ,
  PAUSE_BEFORE,
  PAUSE_AFTER
}
