package dev.firth.cluster;

/**
 * What a node's load has taken of it, averaged over some time. It tells how much the node could
 * carry, since the same bytes fill one machine and half of another.
 *
 * @param load in cost a second; see {@link FlowLimits}
 * @param busy the part of its CPU that it needed, or 1 for as long as it held senders back
 */
public record Usage(long load, double busy) {
  public static final Usage NONE = new Usage(0, 0);

  /** A node that is busier than this is short of room: a burst or a failure would fill it. */
  public static final double SHORT_OF_ROOM = 0.75;

  /** A node that is busier than this has no room: its queues grow with any burst. */
  public static final double FULL = 0.85;

  /** Long enough that a burst or a compiler's spell moves no buckets. */
  private static final double MEMORY_MS = 12_000;

  /** These figures, brought up to date by those of the time since. */
  public Usage then(Usage latest, long elapsedMs) {
    double weight = Math.min(1, elapsedMs / MEMORY_MS);
    return new Usage(
        (long) (load + weight * (latest.load - load)), busy + weight * (latest.busy - busy));
  }
}
