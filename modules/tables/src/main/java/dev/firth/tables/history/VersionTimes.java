package dev.firth.tables.history;

import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Snap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells which version a table had at a time, also if that version has lately expired. */
public final class VersionTimes {
  /** The field of a root's summary with some of the versions that it replaces. */
  private static final String EXPIRED = "firth.expired-versions";

  private static final Pattern ONE = Pattern.compile("(\\d+)@(\\d+)");
  private static final int PERIODS_PER_GRACE = 4;

  private record Version(long sequence, long timeMs) {}

  private VersionTimes() {}

  /**
   * The number of a version that the main branch had by then, as late a one as is known, or 0. An
   * engine's version may have been published long after it was made, which only the log tells.
   */
  public static long sequenceAt(Metadata metadata, long wallMs) {
    Set<Long> published =
        metadata.log().stream()
            .filter(entry -> entry.timestampMs() <= wallMs)
            .map(Metadata.Became::snapshotId)
            .collect(Collectors.toSet());
    return versions(
            metadata.mainSnapshots().stream()
                .filter(snap -> snap.own() || published.contains(snap.id()))
                .toList())
        .takeWhile(version -> version.timeMs() <= wallMs)
        .mapToLong(Version::sequence)
        .max()
        .orElse(0);
  }

  /** Keeps the last version of each of enough periods to reach back beyond the grace period. */
  static Map<String, String> summary(List<Snap> expiring, long graceMs) {
    long periodMs = Math.max(1, graceMs / PERIODS_PER_GRACE);
    Map<Long, Version> lastByPeriod = new TreeMap<>();
    versions(expiring).forEach(version -> lastByPeriod.put(version.timeMs() / periodMs, version));
    return Map.of(
        EXPIRED,
        lastByPeriod.values().stream()
            .skip(Math.max(0, lastByPeriod.size() - PERIODS_PER_GRACE - 2))
            .map(version -> version.sequence() + "@" + version.timeMs())
            .collect(Collectors.joining(",")));
  }

  private static Stream<Version> versions(List<Snap> snapshots) {
    // The guard against expiry has the number 0, and the time at which it was added.
    return snapshots.stream()
        .filter(snap -> snap.sequence() > 0)
        .flatMap(
            snap ->
                Stream.concat(
                    expiredIn(snap), Stream.of(new Version(snap.sequence(), snap.timestampMs()))));
  }

  private static Stream<Version> expiredIn(Snap snap) {
    return ONE.matcher(snap.isRoot() ? snap.summary().path(EXPIRED).asText() : "")
        .results()
        .map(one -> new Version(Long.parseLong(one.group(1)), Long.parseLong(one.group(2))));
  }
}
