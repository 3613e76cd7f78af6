package dev.firth.standin.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a store has seen since its processes started.
 *
 * @param requests by access key, then by operation: put, get, head, list, delete or multipart
 * @param rewritten some keys whose bytes a write with no condition changed
 */
public record Counts(Map<String, Map<String, Long>> requests, List<String> rewritten) {
  public static Counts sum(List<Counts> all) {
    Counts sum = new Counts(new TreeMap<>(), new ArrayList<>());
    for (Counts counts : all) {
      counts.requests.forEach(
          (accessKey, byOperation) -> {
            Map<String, Long> into = sum.requests.computeIfAbsent(accessKey, _ -> new TreeMap<>());
            byOperation.forEach((operation, count) -> into.merge(operation, count, Long::sum));
          });
      sum.rewritten.addAll(counts.rewritten);
    }
    return sum;
  }

  /** The requests of one operation, from every access key. */
  public long total(String operation) {
    return requests.values().stream().mapToLong(by -> by.getOrDefault(operation, 0L)).sum();
  }
}
