package dev.firth.cluster.placement;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import java.util.Map;

/**
 * How promptly a node has just worked, for the planner's {@link Lateness}. It goes with each {@link
 * Report}, and by itself after every sample while something waits long.
 *
 * @param usage that of the last second alone
 * @param waitMs the longest that work has waited for this node alone
 * @param callsMs the longest that rows have taken to each other node, by its URL
 * @param onProbation see {@link Probation}
 * @param catchingUp whether it has just inherited a hot bucket, and with it a backlog
 */
record Pace(
    Member from,
    Usage usage,
    long waitMs,
    Map<String, Long> callsMs,
    boolean onProbation,
    boolean catchingUp) {
  static final long SAMPLE_MS = 500;

  boolean behind() {
    return callsMs.values().stream().reduce(waitMs, Math::max) > Lateness.USUAL_MS;
  }
}
