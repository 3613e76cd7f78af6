package dev.firth.cluster;

import dev.firth.store.Damage.Finding;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one node is doing now.
 *
 * @param ready whether it has joined, its heartbeats land, and it is not draining
 * @param oldestInvisibleMs the age of the oldest uncommitted write that it has acknowledged or is
 *     rescuing
 * @param counters totals since the process started, by name
 * @param handoffs the latest changes of ownership that this node made
 * @param compaction the backlogs of the tables that it tends
 */
public record NodeStatus(
    Member self,
    boolean ready,
    List<Member> members,
    long oldestInvisibleMs,
    long bufferedBytes,
    Map<String, Long> counters,
    List<Table> tables,
    List<Handoff> handoffs,
    List<Damage> damage,
    List<Compaction> compaction) {

  /** This status with more counters. */
  public NodeStatus withCounters(Map<String, Long> more) {
    Map<String, Long> all = new TreeMap<>(counters);
    all.putAll(more);
    return new NodeStatus(
        self,
        ready,
        members,
        oldestInvisibleMs,
        bufferedBytes,
        all,
        tables,
        handoffs,
        damage,
        compaction);
  }

  /** This status with one more invisible write, of this age. */
  NodeStatus withInvisible(long ageMs) {
    return new NodeStatus(
        self,
        ready,
        members,
        Math.max(oldestInvisibleMs, ageMs),
        bufferedBytes,
        counters,
        tables,
        handoffs,
        damage,
        compaction);
  }

  public NodeStatus withCompaction(List<Compaction> backlogs) {
    return new NodeStatus(
        self,
        ready,
        members,
        oldestInvisibleMs,
        bufferedBytes,
        counters,
        tables,
        handoffs,
        damage,
        backlogs);
  }

  /** What a table has waiting to be merged, and how many manifests may list more. */
  public record Compaction(String table, long files, long bytes, long unseenManifests) {}

  /**
   * A table of which this node owns some buckets.
   *
   * @param lateBecause null unless its rows have missed their 10 s
   */
  public record Table(
      String name,
      int buckets,
      long oldestInvisibleMs,
      @Nullable String lateBecause,
      List<Bucket> owned) {}

  /**
   * An object on the store that is not what it must be.
   *
   * @param table null if it belongs to no one table, or it is not known to which
   */
  public record Damage(String object, String problem, @Nullable String table) {
    static Damage of(Finding finding) {
      return new Damage(finding.key(), finding.problem(), Objects.toString(finding.table(), null));
    }
  }

  /** One owned bucket. */
  public record Bucket(int bucket, long epoch, long nextOffset, long bytesPerSecond) {}

  /** Buckets that left a node, and why. */
  public record Handoff(long atMs, String from, String cause, int buckets, long durationMs) {}
}
