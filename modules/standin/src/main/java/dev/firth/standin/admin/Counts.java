package dev.firth.standin.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a store has seen since its processes started.
 *
 * @param requests by access key, then by operation: put, get, head, list, delete or multipart
 * @param lost conditional writes that were answered 412, by the key's first folder
 * @param lateMs replies, by how long after their latency they were ready, rounded up to 1, 2, 4...
 * @param rewritten some keys whose bytes a write with no condition changed
 * @param busiest for each recent second since 1970, the key that got the most requests in it
 */
public record Counts(
    Map<String, Map<String, Long>> requests,
    Map<String, Long> lost,
    Map<Long, Long> lateMs,
    List<String> rewritten,
    Map<Long, KeyCount> busiest) {
  /** The requests for one key, or to list one prefix. */
  public record KeyCount(String key, int requests) {
    KeyCount max(KeyCount other) {
      return other.requests > requests ? other : this;
    }
  }

  public static Counts sum(List<Counts> all) {
    Counts sum =
        new Counts(
            new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>(), new TreeMap<>());
    for (Counts counts : all) {
      counts.requests.forEach(
          (accessKey, byOperation) ->
              add(byOperation, sum.requests.computeIfAbsent(accessKey, _ -> new TreeMap<>())));
      add(counts.lost, sum.lost);
      add(counts.lateMs, sum.lateMs);
      sum.rewritten.addAll(counts.rewritten);
      counts.busiest.forEach((second, key) -> sum.busiest.merge(second, key, KeyCount::max));
    }
    return sum;
  }

  /** The requests of one operation, from every access key. */
  public long total(String operation) {
    return requests.values().stream().mapToLong(by -> by.getOrDefault(operation, 0L)).sum();
  }

  private static <K> void add(Map<K, Long> from, Map<K, Long> into) {
    from.forEach((name, count) -> into.merge(name, count, Long::sum));
  }
}
