package dev.firth.server.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the status page and {@code firth status} show. Its figures cover the nodes listed, which on
 * a large cluster are one page of them.
 *
 * @param from the position of the first node listed, in order of name
 * @param tableCount how many of the listed nodes' tables match the filter
 * @param tables those that lag, then the busiest
 * @param stepMs the time between the points of a table's history
 */
public record ClusterStatus(
    String servedBy,
    int nodeCount,
    int from,
    List<Node> nodes,
    int tableCount,
    List<Table> tables,
    long stepMs,
    List<Handoff> handoffs,
    List<Damage> damage) {

  /**
   * One node.
   *
   * @param state {@code ready}, {@code not ready} or {@code unreachable}
   * @param cores the CPU that it has used lately
   */
  public record Node(
      String name,
      String url,
      String state,
      double cores,
      int buckets,
      long bytesPerSecond,
      long oldestInvisibleMs,
      long bufferedBytes) {}

  /** One table. Histories are oldest first, and buckets that no listed node owns are absent. */
  public record Table(
      String name,
      int bucketCount,
      long bytesPerSecond,
      long oldestInvisibleMs,
      List<Long> rateHistory,
      List<Long> lagHistory,
      List<Bucket> buckets) {}

  /**
   * An object on the store that is not what it must be.
   *
   * @param table null if it belongs to no one table, or it is not known to which
   * @param node one of the nodes that found it
   */
  public record Damage(String object, String problem, @Nullable String table, String node) {}

  /** One owned bucket. */
  public record Bucket(int bucket, String node, long epoch, long bytesPerSecond) {}

  /** Buckets that left a node, as the node that moved them tells it. */
  public record Handoff(
      long atMs, String from, String by, String cause, int buckets, long durationMs) {}
}
