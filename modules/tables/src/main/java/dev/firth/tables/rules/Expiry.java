package dev.firth.tables.rules;

import dev.firth.tables.head.Metadata;
import dev.firth.tables.head.Snap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.TableProperties;

/**
 * Which snapshots a table retains: an unbroken recent run for incremental readers, ever thinner
 * history for time travel, and whatever a branch or tag names.
 */
public final class Expiry {
  public static final String RECENT_PROPERTY = "firth.recent-snapshots";
  private static final int DEFAULT_RECENT = 200;
  private static final int MAX_PREVIOUS_FILES = 8;

  private static final long MINUTE_MS = 60_000;
  private static final long HOUR_MS = 60 * MINUTE_MS;

  private Expiry() {}

  /** The length of the unbroken run. */
  public static int recent(Map<String, String> properties) {
    return (int) Settings.number(properties, RECENT_PROPERTY, DEFAULT_RECENT, 10_000);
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
    long oldestMs = nowMs - maxAgeMs(properties);
    int recent = recent(properties);
    long minimum = minimum(properties);
    Set<Long> keep = new HashSet<>(metadata.referenced());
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
      boolean young = snap.timestampMs() >= oldestMs;
      if (newer < minimum || (young && (newer < recent || !main.contains(snap.id())))) {
        keep.add(snap.id());
      }
      newer++;
    }
    return metadata.retain(keep);
  }

  /** History keeps the first version of each slot of time. Each width divides the next. */
  private static long slotMs(long ageMs) {
    if (ageMs < 2 * HOUR_MS) {
      return 10 * MINUTE_MS;
    }
    return ageMs < 24 * HOUR_MS ? HOUR_MS : 6 * HOUR_MS;
  }

  private static long minimum(Map<String, String> properties) {
    return Settings.number(properties, TableProperties.MIN_SNAPSHOTS_TO_KEEP, 1, 10_000);
  }

  private static long maxAgeMs(Map<String, String> properties) {
    return Settings.number(
        properties,
        TableProperties.MAX_SNAPSHOT_AGE_MS,
        TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT,
        Long.MAX_VALUE);
  }
}
