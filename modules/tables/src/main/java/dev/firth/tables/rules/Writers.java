package dev.firth.tables.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.tables.head.Snap;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.SnapshotSummary;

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

  /**
   * The fields whose values name a job. Other writers are known by the names of their fields. Each
   * staged write is a job of its own, and Iceberg refuses to publish it twice if it finds these.
   */
  private static final Set<String> JOB =
      Set.of(
          "spark.sql.streaming.queryId",
          "flink.job-id",
          "flink.operator-id",
          SnapshotSummary.STAGED_WAP_ID_PROP,
          SnapshotSummary.PUBLISHED_WAP_ID_PROP,
          SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);

  private Writers() {}

  /** The snapshot that this one published, or otherwise copied onto its branch. */
  static Optional<Long> source(Snap snap) {
    return snap.own()
        ? Optional.empty()
        : Optional.of(snap.summary().path(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP))
            .filter(JsonNode::isTextual)
            .map(JsonNode::asLong);
  }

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
