package dev.firth.cluster;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The memory budget for the schemas of tables that take writes on this node. When it is full, idle
 * tables' schemas are evicted. If that frees too little, the table's writes are refused for now.
 */
final class SchemaRoom {
  /** Any node can spare this much, however little it caches. */
  private static final long LEAST_BYTES = 1 << 20;

  /**
   * Flushing and committing a table take about this many times its schemas, for a moment. That much
   * must be free for it to come in, so wide tables also leave room for narrow ones.
   */
  private static final int WORKING_COPIES = 8;

  private final long limit;
  private final Map<KnownTable, Long> held = new LinkedHashMap<>();
  private long used;

  SchemaRoom(long bytes) {
    this.limit = Math.max(LEAST_BYTES, bytes);
  }

  /** Whether there is room for schemas of this size, once idle tables have given theirs up. */
  boolean canTake(long bytes) {
    return excess(bytes) <= 0 || excess(bytes) <= idle().stream().mapToLong(held::get).sum();
  }

  /** Frees room for schemas of this size, if there can be enough. */
  boolean clear(long bytes) {
    if (excess(bytes) > 0 && canTake(bytes)) {
      idle().stream()
          .sorted(Comparator.comparingLong(KnownTable::usedMs))
          .takeWhile(_ -> excess(bytes) > 0)
          .forEach(KnownTable::giveUpSchemas);
    }
    return excess(bytes) <= 0;
  }

  /** Notes what a table holds now. One that is in already may grow past the limit. */
  void count(KnownTable table, long bytes) {
    release(table);
    held.put(table, bytes);
    used += bytes;
  }

  long used() {
    return used;
  }

  void release(KnownTable table) {
    used -= held.remove(table) instanceof Long bytes ? bytes : 0;
  }

  /** A table of any size gets in while little else is in use. */
  private long excess(long bytes) {
    return used + Math.min(WORKING_COPIES * bytes, limit / 2) - limit;
  }

  private List<KnownTable> idle() {
    return held.keySet().stream().filter(KnownTable::isIdle).toList();
  }
}
