package dev.firth.tables.commit;

import dev.firth.tables.Peer;
import dev.firth.wire.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change, as it is sent to a committer or to a candidate for that role.
 *
 * @param ticket an offer that repeats one asks after the first
 * @param urgent whether writers wait for the change
 * @param counter that of the latest head that the sender knows of
 * @param sentMs the sender's time of day, which tells the age of its rows if its clock is ahead
 * @param replacing null for an offer to the committer. For one to a candidate, the incarnation that
 *     it should replace, or {@link #NOBODY}.
 * @param unresponsive the incarnations that the sender has passed over, and presumes dead
 */
record Offer(
    String ticket,
    TableName table,
    Change change,
    boolean urgent,
    long counter,
    long sentMs,
    @Nullable String replacing,
    List<String> unresponsive) {
  static final String OPERATION = "tables.offer";

  /** Stands for the committer of a table that has yet to have one. */
  static final String NOBODY = "";

  /**
   * The answer.
   *
   * @param outcome null while the work goes on
   * @param swappingMs for how long the node has been trying to swap the head. It is 0 while the
   *     node holds changes back on purpose.
   */
  record Reply(@Nullable Outcome outcome, long swappingMs) {}

  static String idOf(@Nullable Peer committer) {
    return committer == null ? NOBODY : committer.id();
  }
}
