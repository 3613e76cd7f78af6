package dev.firth.sim.cost;

import dev.firth.store.PutResult;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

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
    BYTES_PUT,
    DIALS
  }

  private final Map<Count, long[]> totals = new EnumMap<>(Count.class);
  private final Map<String, Long> putsByKind = new TreeMap<>();
  private final Map<String, Long> getsByKind = new TreeMap<>();
  private final Map<String, Long> bytesByKind = new TreeMap<>();
  private final Map<String, Long> callsByOperation = new HashMap<>();

  public long get(Count count) {
    return cell(count)[0];
  }

  public void reset() {
    totals.clear();
    putsByKind.clear();
    getsByKind.clear();
    bytesByKind.clear();
    callsByOperation.clear();
  }

  /** The puts so far, by the first folder of their keys. Deletes are free, and left out. */
  public Map<String, Long> putsByKind() {
    return new TreeMap<>(putsByKind);
  }

  /** The same for gets. Lists, which cost as much as puts, are a kind of their own. */
  public Map<String, Long> getsByKind() {
    return new TreeMap<>(getsByKind);
  }

  /** The millions of bytes that have been put and got. */
  public Map<String, Long> megabytesByKind() {
    Map<String, Long> all = new TreeMap<>(bytesByKind);
    all.replaceAll((_, bytes) -> bytes / 1_000_000);
    return all;
  }

  /** The calls between nodes so far. Forwarded requests count, as do clients' pings and asks. */
  public Map<String, Long> callsByOperation() {
    return new TreeMap<>(callsByOperation);
  }

  void called(String operation, int count) {
    callsByOperation.merge(operation, (long) count, Long::sum);
  }

  void put(String key, long bytes) {
    add(Count.PUTS, 1);
    add(Count.BYTES_PUT, bytes);
    bytesByKind.merge("put " + kind(key), bytes, Long::sum);
    putsByKind.merge(kind(key), 1L, Long::sum);
  }

  void read(String key) {
    add(Count.GETS, 1);
    getsByKind.merge(kind(key), 1L, Long::sum);
  }

  long received(String key, long bytes) {
    bytesByKind.merge("get " + kind(key), bytes, Long::sum);
    return bytes;
  }

  private static String kind(String key) {
    String folder = key.substring(0, (key + "/").indexOf('/'));
    return key.endsWith(".parquet") ? "data" : folder.equals("tables") ? "metadata" : folder;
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
