package dev.firth.tables.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Snap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;

/**
 * Which snapshots a table retains: an unbroken recent run for incremental readers, ever thinner
 * history for time travel, and whatever a branch or tag asks for. What lies between those is a
 * {@link Gap}. A version's age counts from when it stopped being the current one.
 */
public final class Expiry {
  public static final String RECENT_PROPERTY = "firth.recent-snapshots";
  private static final int DEFAULT_RECENT = 200;

  static final String PER_CONSUMER_PROPERTY = "firth.consumer-snapshots";
  private static final int DEFAULT_PER_CONSUMER = 32;
  private static final int MAX_PER_CONSUMER = 1_000;

  /**
   * A table without streams gets few versions and can be rolled back, so it keeps them all. This
   * many take about 2 MB of metadata, and only a sink that commits all day makes more.
   */
  private static final int DEFAULT_RECENT_WITHOUT_STREAMS = 2_000;

  private static final int MAX_PREVIOUS_FILES = 8;
  private static final int MAX_KEPT = 10_000;

  /** Each can have three joined snapshots before it, and the smallest node allows about 8,000. */
  private static final int AGED_CHANGES = 1_000;

  private static final String REF_MINIMUM = "min-snapshots-to-keep";
  private static final String REF_MAX_AGE = "max-snapshot-age-ms";

  private static final long MINUTE_MS = 60_000;
  private static final long HOUR_MS = 60 * MINUTE_MS;

  /** Time for an engine to load the table once more after its expiry. */
  private static final long SPARED_MS = MINUTE_MS;

  private record Slots(long widthMs, long fromAgeMs) {}

  /**
   * Slots are ten minutes wide until they are old enough for these. Each width divides the last.
   */
  private static final List<Slots> SLOTS =
      List.of(new Slots(6 * HOUR_MS, 5 * 24 * HOUR_MS), new Slots(HOUR_MS, 2 * HOUR_MS));

  /** The age limit moves on in steps of this part of itself. Each step writes a new root. */
  private static final int STEPS_PER_MAX_AGE = 5;

  /**
   * The snapshots to retain as they are.
   *
   * @param lasting those that stay for another reason than being among the latest
   * @param horizonMs the time before which a version is too old to keep
   */
  public record Kept(Set<Long> all, Set<Long> lasting, long horizonMs) {
    public Kept withLasting(Set<Long> more) {
      Kept union = new Kept(new HashSet<>(all), new HashSet<>(lasting), horizonMs);
      union.all.addAll(more);
      union.lasting.addAll(more);
      return union;
    }
  }

  private Expiry() {}

  /** The length of the unbroken run in a table that takes streams. */
  public static int recent(Map<String, String> properties) {
    return (int) Settings.number(properties, RECENT_PROPERTY, DEFAULT_RECENT, MAX_KEPT);
  }

  /**
   * How many versions that took rows away stay past the age limit, so that older tags remain starts
   * of incremental reads. A table that asks for a short history keeps as few as it asks for.
   */
  static int agedChanges(int recent) {
    return recent < DEFAULT_RECENT ? recent : Math.max(recent, AGED_CHANGES);
  }

  /** How many versions the lease of a consumer with a name holds. */
  public static int perConsumer(Map<String, String> properties) {
    return (int)
        Settings.number(properties, PER_CONSUMER_PROPERTY, DEFAULT_PER_CONSUMER, MAX_PER_CONSUMER);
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
    perConsumer(properties);
    minimum(properties);
    previousFiles(properties);
    maxAgeMs(properties);
  }

  /** Without the snapshots that can go at once: no retained version descends from them. */
  public static Metadata apply(Metadata metadata, Map<String, String> properties, long nowMs) {
    return metadata.retain(
        new Ancestry(metadata).withAncestors(kept(metadata, properties, nowMs).all()));
  }

  public static Kept kept(Metadata metadata, Map<String, String> properties, long nowMs) {
    JsonNode mainRef = metadata.refs().path(SnapshotRef.MAIN_BRANCH);
    long oldestMs =
        horizonMs(metadata, nowMs, mainRef.path(REF_MAX_AGE).asLong(maxAgeMs(properties)));
    long oldestAsideMs = horizonMs(metadata, nowMs, maxAgeMs(properties));
    Ancestry ancestry = new Ancestry(metadata);
    Set<Long> cutOff = ancestry.cutOffVersions();
    Set<Long> lineage = metadata.lineage();
    Set<Long> main = new HashSet<>(lineage);
    Set<Long> lasting = metadata.referenced();
    Set<Long> slots = new HashSet<>();
    ToLongFunction<Snap> lastCurrentMs = metadata.lastCurrentMs();
    for (Metadata.Became entry : metadata.log()) {
      main.add(entry.snapshotId());
      if (ancestry.get(entry.snapshotId()) instanceof Snap snap
          && lastCurrentMs.applyAsLong(snap) >= oldestMs
          && snap.expiredMs().isEmpty()
          && !cutOff.contains(entry.snapshotId())
          && slots.add(slot(entry.timestampMs(), nowMs))) {
        lasting.add(entry.snapshotId());
      }
    }
    Set<Long> all = keptByRefs(metadata, ancestry, minimum(properties), nowMs);
    Set<String> writers = new HashSet<>();
    boolean streams = StreamRules.buckets(properties) > 0;
    long recent =
        streams
            ? recent(properties)
            : Settings.number(
                properties, RECENT_PROPERTY, DEFAULT_RECENT_WITHOUT_STREAMS, MAX_KEPT);
    int newer = 0;
    for (Snap snap : metadata.snapshots().reversed()) {
      if (snap.expiredMs().isPresent()) {
        if (nowMs - snap.expiredMs().getAsLong() < SPARED_MS) {
          lasting.add(snap.id());
        }
        continue;
      }
      boolean onMain = main.contains(snap.id());
      if (snap.synthetic()
          || cutOff.contains(snap.id())
          || lastCurrentMs.applyAsLong(snap) < (onMain ? oldestMs : oldestAsideMs)) {
        continue;
      }
      if (!onMain || newer++ < recent) {
        all.add(snap.id());
      }
      if (lineage.contains(snap.id())
          && (Writers.of(snap).map(writers::add).orElse(false) || snap.parent() == null)) {
        lasting.add(snap.id());
      }
    }
    // A run that has been joined stays until its last version is too old, or a root would take its
    // rows from followers. The version before it goes sooner, and then no longer holds it.
    metadata.snapshots().stream()
        .filter(snap -> lineage.contains(snap.id()) && snap.timestampMs() >= oldestMs)
        .filter(snap -> !snap.isRoot() && snap.expiredMs().isEmpty())
        .findFirst()
        .filter(Snap::synthetic)
        .ifPresent(joined -> lasting.add(joined.id()));
    // A root that took the place of a young removal would take the removed rows with it.
    metadata.snapshots().stream()
        .filter(snap -> lineage.contains(snap.id()) && snap.timestampMs() >= oldestMs)
        .filter(snap -> snap.changesRows() && !snap.synthetic())
        .map(snap -> ancestry.get(snap.parent()))
        .filter(parent -> parent != null && parent.expiredMs().isEmpty())
        .findFirst()
        .ifPresent(parent -> lasting.add(parent.id()));
    all.addAll(lasting);
    // Without its copy, a snapshot could be published again, whatever branch and age that has.
    for (Snap snap : metadata.snapshots()) {
      if (Writers.source(snap).filter(all::contains).isPresent()) {
        lasting.add(snap.id());
      }
    }
    all.addAll(lasting);
    lasting.addAll(ancestry.forks(ancestry.withAncestors(all)));
    if (!streams) {
      lasting.addAll(successors(metadata, lasting, lineage));
    }
    all.addAll(lasting);
    return new Kept(all, lasting, oldestMs);
  }

  /**
   * The versions of the main branch that directly follow these. A rollback by time to a version
   * that was thinned out lands on the last one before the gap, and is refused there. With a
   * successor to take that place, the version itself can still be rolled back to.
   */
  private static List<Long> successors(Metadata metadata, Set<Long> ids, Set<Long> lineage) {
    return metadata.snapshots().stream()
        .filter(snap -> lineage.contains(snap.id()) && ids.contains(snap.parent()))
        .filter(snap -> !snap.synthetic() && snap.expiredMs().isEmpty())
        .map(Snap::id)
        .toList();
  }

  /** The time before which versions go. Tables take their steps at different times. */
  private static long horizonMs(Metadata metadata, long nowMs, long maxAgeMs) {
    long exactMs = Math.max(0, nowMs - maxAgeMs);
    long stepMs = Math.max(1, maxAgeMs / STEPS_PER_MAX_AGE);
    return exactMs - Math.floorMod(exactMs - metadata.uuid().hashCode(), stepMs);
  }

  /**
   * What each tag names, and as much of each branch as it asks for. The age limit of the main
   * branch is left to the thinning, since streams make too many versions to keep them all.
   */
  private static Set<Long> keptByRefs(
      Metadata metadata, Ancestry ancestry, long tableMinimum, long nowMs) {
    Set<Long> keep = new HashSet<>();
    for (Map.Entry<String, JsonNode> named : metadata.refs().properties()) {
      JsonNode ref = named.getValue();
      boolean branch = ref.path("type").asText().equals("branch");
      long minimum = branch ? Math.min(MAX_KEPT, ref.path(REF_MINIMUM).asLong(tableMinimum)) : 1;
      long oldestMs =
          ref.has(REF_MAX_AGE) && !named.getKey().equals(SnapshotRef.MAIN_BRANCH)
              ? nowMs - ref.path(REF_MAX_AGE).asLong()
              : Long.MAX_VALUE;
      Snap snap = ancestry.get(ref.path("snapshot-id").asLong());
      for (int newer = 0;
          snap != null && (newer < minimum || snap.timestampMs() >= oldestMs);
          newer++) {
        keep.add(snap.id());
        snap = ancestry.get(snap.parent());
      }
    }
    return keep;
  }

  /**
   * The start of the slot of time that a version lies in. History keeps the first of each. A wide
   * slot takes the place of all its narrow ones at once, so that their files are listed again once.
   */
  private static long slot(long timestampMs, long nowMs) {
    for (Slots slots : SLOTS) {
      long startMs = timestampMs - timestampMs % slots.widthMs();
      if (nowMs - (startMs + slots.widthMs()) >= slots.fromAgeMs()) {
        return startMs;
      }
    }
    return timestampMs - timestampMs % (10 * MINUTE_MS);
  }

  private static long minimum(Map<String, String> properties) {
    return Settings.number(properties, TableProperties.MIN_SNAPSHOTS_TO_KEEP, 1, MAX_KEPT);
  }

  /** The age limit of versions. */
  public static long maxAgeMs(Map<String, String> properties) {
    return Settings.number(
        properties,
        TableProperties.MAX_SNAPSHOT_AGE_MS,
        TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT,
        Long.MAX_VALUE);
  }
}
