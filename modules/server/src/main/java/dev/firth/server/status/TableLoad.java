package dev.firth.server.status;

import static java.util.Comparator.comparing;

import dev.firth.cluster.NodeStatus;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What some nodes carry of a table.
 *
 * @param owned how many of its buckets they own
 * @param lateBecause what the oldest rows wait for, if they have missed their 10 s
 */
record TableLoad(
    String name,
    int bucketCount,
    int owned,
    long bytesPerSecond,
    long lagMs,
    @Nullable String lateBecause) {
  /** Half the promised 10 s. */
  static final long LAGGING_MS = 5_000;

  TableLoad(String name, int bucketCount, int owned, long bytesPerSecond, long lagMs) {
    this(name, bucketCount, owned, bytesPerSecond, lagMs, null);
  }

  static TableLoad of(NodeStatus.Table table) {
    long rate = table.owned().stream().mapToLong(NodeStatus.Bucket::bytesPerSecond).sum();
    return new TableLoad(
        table.name(),
        table.buckets(),
        table.owned().size(),
        rate,
        table.oldestInvisibleMs(),
        table.lateBecause());
  }

  static TableLoad none(String name) {
    return new TableLoad(name, 0, 0, 0, 0);
  }

  /**
   * Tables that lag come first, and then the busiest. Recent rates count too, so that a table stays
   * in view when its owner fails.
   */
  static Comparator<TableLoad> byInterest(Map<String, Long> recentRates) {
    return comparing((TableLoad table) -> table.lagMs < LAGGING_MS)
        .thenComparingLong(
            table -> -table.bytesPerSecond - recentRates.getOrDefault(table.name, 0L))
        .thenComparing(TableLoad::name);
  }

  /** Whether a name holds the filter's text, whatever its case and the spaces around it. */
  static boolean matches(String name, String filter) {
    return name.toLowerCase(Locale.ROOT).contains(filter.strip().toLowerCase(Locale.ROOT));
  }

  TableLoad lagAlone() {
    return new TableLoad(name, bucketCount, 0, 0, lagMs, lateBecause);
  }

  TableLoad plus(TableLoad other) {
    return new TableLoad(
        name,
        Math.max(bucketCount, other.bucketCount),
        owned + other.owned,
        bytesPerSecond + other.bytesPerSecond,
        Math.max(lagMs, other.lagMs),
        lagMs >= other.lagMs ? lateBecause : other.lateBecause);
  }
}
