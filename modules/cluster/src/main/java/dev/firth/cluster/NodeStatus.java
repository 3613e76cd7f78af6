package dev.firth.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one node is doing now.
 *
 * @param ready whether it has joined, its heartbeats land, and it is not draining
 * @param oldestInvisibleMs the age of its oldest acknowledged write that is not yet committed
 * @param counters totals since the process started, by name
 * @param handoffs the latest changes of ownership that this node made
 */
public record NodeStatus(
    Member self,
    boolean ready,
    List<Member> members,
    long oldestInvisibleMs,
    long bufferedBytes,
    Map<String, Long> counters,
    List<Table> tables,
    List<Handoff> handoffs) {

  /** This status with more counters. */
  public NodeStatus withCounters(Map<String, Long> more) {
    Map<String, Long> all = new TreeMap<>(counters);
    all.putAll(more);
    return new NodeStatus(
        self, ready, members, oldestInvisibleMs, bufferedBytes, all, tables, handoffs);
  }

  /** A table of which this node owns some buckets. */
  public record Table(String name, int buckets, long oldestInvisibleMs, List<Bucket> owned) {}

  /** One owned bucket. */
  public record Bucket(int bucket, long epoch, long nextOffset, long bytesPerSecond) {}

  /** Buckets that left a node, and why. */
  public record Handoff(long atMs, String from, String cause, int buckets, long durationMs) {}
}
