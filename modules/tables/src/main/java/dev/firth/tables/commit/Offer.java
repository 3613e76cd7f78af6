package dev.firth.tables.commit;

import dev.firth.wire.TableName;
import org.jspecify.annotations.Nullable;

/**
 * A change, as it is sent to a committer.
 *
 * @param ticket an offer that repeats one asks after the first
 * @param to the incarnation that it is meant for
 * @param urgent whether writers wait for the change
 * @param counter that of the latest head that the sender knows of. A node that the head does not
 *     name first commits only if the head has not moved since.
 * @param sentMs the sender's time of day, which tells the age of its rows if its clock is ahead
 */
record Offer(
    String ticket,
    String to,
    TableName table,
    Change change,
    boolean urgent,
    long counter,
    long sentMs) {
  static final String OPERATION = "tables.offer";

  /** Leaves flushes with a later committer, which uses them only if its turn comes. */
  static final String COPY = "tables.copy";

  /**
   * The answer.
   *
   * @param outcome null while the work goes on
   * @param hasAReason see {@link Committer#hasAReason}
   * @param activity see {@link Committer#activity}
   */
  record Reply(@Nullable Outcome outcome, boolean hasAReason, @Nullable String activity) {}
}
