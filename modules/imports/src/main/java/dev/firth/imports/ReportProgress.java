package dev.firth.imports;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;

/** How far the work on a report has come, on this node or on the one that has claimed it. */
final class ReportProgress {
  int checked;
  int copied;

  /** Another node has taken the work over. */
  boolean superseded;

  /** Call it before each piece of work. */
  void requireWanted() {
    if (superseded) {
      throw new FirthException(
          ErrorCode.UNAVAILABLE, "Another node has taken this report over. Report again");
    }
  }
}
