package dev.firth.cluster.time;

import org.jspecify.annotations.Nullable;

/**
 * A reading of the {@link ClusterClock} that is kept as a lower bound on later dates. It is one
 * only until the clock is set back, so it names its <i>era</i>: a stretch in which the clock never
 * is.
 *
 * @param era null if it is not known, as in the records of releases before 0.7.0
 */
public record ClockDate(long ms, @Nullable String era) {
  public static final ClockDate UNKNOWN = new ClockDate(0, null);
}
