package dev.firth.server.status;

import dev.firth.cluster.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The recent rate and lag of each table that this node holds buckets of. */
final class History {
  static final long STEP_MS = 2_000;
  private static final int STEPS = 90;

  /** Two rings, indexed by step. */
  private static final class Series {
    final long[] bytesPerSecond = new long[STEPS];
    final long[] lagMs = new long[STEPS];
    long lastHeldStep;
  }

  private final Map<String, Series> tables = new HashMap<>();
  private long step;

  void record(NodeStatus status) {
    int slot = (int) (++step % STEPS);
    tables.values().removeIf(series -> step - series.lastHeldStep >= STEPS);
    for (Series series : tables.values()) {
      series.bytesPerSecond[slot] = 0;
      series.lagMs[slot] = 0;
    }
    for (NodeStatus.Table table : status.tables()) {
      Series series = tables.computeIfAbsent(table.name(), _ -> new Series());
      series.lastHeldStep = step;
      series.bytesPerSecond[slot] += rateOf(table);
      series.lagMs[slot] = table.oldestInvisibleMs();
    }
  }

  /** Oldest first. */
  List<Long> bytesPerSecond(String table) {
    return unroll(tables.getOrDefault(table, new Series()).bytesPerSecond);
  }

  List<Long> lagMs(String table) {
    return unroll(tables.getOrDefault(table, new Series()).lagMs);
  }

  static long rateOf(NodeStatus.Table table) {
    return table.owned().stream().mapToLong(NodeStatus.Bucket::bytesPerSecond).sum();
  }

  private List<Long> unroll(long[] ring) {
    List<Long> values = new ArrayList<>(STEPS);
    for (int i = 1; i <= STEPS; i++) {
      values.add(ring[(int) ((step + i) % STEPS)]);
    }
    return values;
  }
}
