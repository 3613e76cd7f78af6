package dev.firth.cluster.placement;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.wire.TableRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the planner of itself.
 *
 * @param plan the name of the plan that it has
 * @param usage what it has accepted in the last seconds, and how busy that kept it
 * @param full whether it has been out of CPU for seconds on end
 * @param rush whether it has lately waited for the store, so that a high load may be a backlog
 * @param unsettledMs for how much longer a handoff or a drain distorts these figures
 * @param pace absent from the reports of release 0.6.0
 */
record Report(
    Member from,
    String plan,
    Usage usage,
    boolean full,
    boolean rush,
    long unsettledMs,
    List<Part> tables,
    @Nullable Pace pace) {
  /**
   * The node's buckets of one table, and their loads in the same order.
   *
   * @param movable false while any of them is on the move, or the table is stuck or doubling
   */
  record Part(
      TableRef table,
      int buckets,
      int minOwners,
      boolean movable,
      List<Integer> numbers,
      List<Long> loads) {}
}
