package dev.firth.tables.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.tables.head.Metadata;
import dev.firth.tables.head.Snap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;

/**
 * Which snapshots a table retains: an unbroken recent run for incremental readers, ever thinner
 * history for time travel, and whatever a branch or tag asks for.
 */
public final class Expiry {
  public static final String RECENT_PROPERTY = "firth.recent-snapshots";
  private static final int DEFAULT_RECENT = 200;
  private static final int MAX_PREVIOUS_FILES = 8;
  private static final int MAX_KEPT = 10_000;
  private static final String REF_MINIMUM = "min-snapshots-to-keep";
  private static final String REF_MAX_AGE = "max-snapshot-age-ms";

  private static final long MINUTE_MS = 60_000;
  private static final long HOUR_MS = 60 * MINUTE_MS;

  private Expiry() {}

  /** The length of the unbroken run. */
  public static int recent(Map<String, String> properties) {
    return (int) Settings.number(properties, RECENT_PROPERTY, DEFAULT_RECENT, MAX_KEPT);
  }

  /** How many earlier metadata files the metadata log names. */
  public static int previousFiles(Map<String, String> properties) {
    return (int)
        Math.min(
            MAX_PREVIOUS_FILES,
            Settings.number(
                properties,
                TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
                MAX_PREVIOUS_FILES,
                Integer.MAX_VALUE));
  }

  /** Refuses settings that {@link #apply} could not read. */
  static void check(Map<String, String> properties) {
    recent(properties);
    minimum(properties);
    previousFiles(properties);
    maxAgeMs(properties);
  }

  public static Metadata apply(Metadata metadata, Map<String, String> properties, long nowMs) {
    JsonNode mainRef = metadata.refs().path(SnapshotRef.MAIN_BRANCH);
    long oldestMs = nowMs - mainRef.path(REF_MAX_AGE).asLong(maxAgeMs(properties));
    long oldestAsideMs = nowMs - maxAgeMs(properties);
    int recent = recent(properties);
    Set<Long> keep = keptByRefs(metadata, minimum(properties), nowMs);
    Set<Long> main = metadata.lineage();
    Set<Long> slots = new HashSet<>();
    for (Metadata.Became entry : metadata.log()) {
      main.add(entry.snapshotId());
      long slot = entry.timestampMs() - entry.timestampMs() % slotMs(nowMs - entry.timestampMs());
      if (entry.timestampMs() >= oldestMs && slots.add(slot)) {
        keep.add(entry.snapshotId());
      }
    }
    int newer = 0;
    for (Snap snap : metadata.snapshots().reversed()) {
      if (main.contains(snap.id())
          ? newer++ < recent && snap.timestampMs() >= oldestMs
          : snap.timestampMs() >= oldestAsideMs) {
        keep.add(snap.id());
      }
    }
    return metadata.retain(keep);
  }

  /**
   * What each tag names, and as much of each branch as it asks for. The age limit of the main
   * branch is left to the thinning, since streams make too many versions to keep them all.
   */
  private static Set<Long> keptByRefs(Metadata metadata, long tableMinimum, long nowMs) {
    Map<Long, Snap> byId =
        metadata.snapshots().stream().collect(Collectors.toMap(Snap::id, snap -> snap));
    Set<Long> keep = new HashSet<>();
    for (Map.Entry<String, JsonNode> named : metadata.refs().properties()) {
      JsonNode ref = named.getValue();
      boolean branch = ref.path("type").asText().equals("branch");
      long minimum = branch ? Math.min(MAX_KEPT, ref.path(REF_MINIMUM).asLong(tableMinimum)) : 1;
      long oldestMs =
          ref.has(REF_MAX_AGE) && !named.getKey().equals(SnapshotRef.MAIN_BRANCH)
              ? nowMs - ref.path(REF_MAX_AGE).asLong()
              : Long.MAX_VALUE;
      Snap snap = byId.get(ref.path("snapshot-id").asLong());
      for (int newer = 0;
          snap != null && (newer < minimum || snap.timestampMs() >= oldestMs);
          newer++) {
        keep.add(snap.id());
        snap = snap.parent() == null ? null : byId.get(snap.parent());
      }
    }
    return keep;
  }

  /** History keeps the first version of each slot of time. Each width divides the next. */
  private static long slotMs(long ageMs) {
    if (ageMs < 2 * HOUR_MS) {
      return 10 * MINUTE_MS;
    }
    return ageMs < 24 * HOUR_MS ? HOUR_MS : 6 * HOUR_MS;
  }

  private static long minimum(Map<String, String> properties) {
    return Settings.number(properties, TableProperties.MIN_SNAPSHOTS_TO_KEEP, 1, MAX_KEPT);
  }

  private static long maxAgeMs(Map<String, String> properties) {
    return Settings.number(
        properties,
        TableProperties.MAX_SNAPSHOT_AGE_MS,
        TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT,
        Long.MAX_VALUE);
  }
}
