package dev.firth.sim.cost;

import dev.firth.store.PutResult;
import java.util.EnumMap;
import java.util.Map;

/**
 * Totals over all of a cluster's machines. Bytes and writes are those that the sample stands for.
 */
public final class Meters {
  /** What is counted. */
  public enum Count {
    GETS,
    PUTS,
    HEAD_SWAPS,
    LOST_HEAD_SWAPS,
    BYTES_FROM_CLIENTS,
    BYTES_FROM_PEERS,
    DIALS
  }

  private final Map<Count, long[]> totals = new EnumMap<>(Count.class);

  public long get(Count count) {
    return cell(count)[0];
  }

  public void reset() {
    totals.clear();
  }

  void add(Count count, long amount) {
    cell(count)[0] += amount;
  }

  PutResult swapped(String key, PutResult result) {
    if (key.startsWith("catalog/tables/")) {
      add(Count.HEAD_SWAPS, 1);
      add(Count.LOST_HEAD_SWAPS, result instanceof PutResult.Lost ? 1 : 0);
    }
    return result;
  }

  private long[] cell(Count count) {
    return totals.computeIfAbsent(count, _ -> new long[1]);
  }
}
