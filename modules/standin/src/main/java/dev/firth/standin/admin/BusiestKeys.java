package dev.firth.standin.admin;

import dev.firth.standin.admin.Counts.KeyCount;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Finds the key that gets the most requests in each second. Any thread may call. */
final class BusiestKeys {
  private static final int KEPT_SECONDS = 600;

  private final Map<String, Integer> requests = new HashMap<>();
  private final TreeMap<Long, KeyCount> busiest = new TreeMap<>();
  private long currentSecond;

  synchronized void count(String key, long second) {
    if (second > currentSecond) {
      currentSecond = second;
      requests.clear();
      busiest.headMap(second - KEPT_SECONDS).clear();
    }
    KeyCount count = new KeyCount(key, requests.merge(key, 1, Integer::sum));
    busiest.merge(currentSecond, count, KeyCount::max);
  }

  synchronized Map<Long, KeyCount> bySecond() {
    return new TreeMap<>(busiest);
  }
}
