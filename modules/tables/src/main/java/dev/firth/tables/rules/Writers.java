package dev.firth.tables.rules;

import dev.firth.tables.head.Snap;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tells outside writers apart by their snapshots' summaries. A streaming sink that restarts looks
 * among the ancestors for its own last commit, and writes its rows again if that is not there. So
 * each writer's latest snapshot is retained.
 */
final class Writers {
  /** Counts that any commit may have or lack. */
  private static final Pattern COUNT =
      Pattern.compile(
          "operation|(added|deleted|removed|total|changed|manifests|entries)-.*|(partitions|firth)\\..*");

  /** The fields whose values name a job. Other writers are known by the names of their fields. */
  private static final Set<String> JOB =
      Set.of("spark.sql.streaming.queryId", "flink.job-id", "flink.operator-id");

  private Writers() {}

  /** What all of one writer's snapshots have in common. Firth's own have no writer. */
  static Optional<String> of(Snap snap) {
    if (snap.own()) {
      return Optional.empty();
    }
    return Optional.of(
        snap.summary()
            .propertyStream()
            .filter(field -> !COUNT.matcher(field.getKey()).matches())
            .map(f -> JOB.contains(f.getKey()) ? f.getKey() + "=" + f.getValue() : f.getKey())
            .sorted()
            .collect(Collectors.joining(",")));
  }
}
