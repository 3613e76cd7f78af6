package dev.firth.server.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.firth.imports.OpenImport;
import dev.firth.server.ingest.Senders;
import dev.firth.server.ingest.WriteStats;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the status page and {@code firth status} show. Its figures cover the nodes listed, which on
 * a large cluster are one page of them.
 *
 * @param store the URI of the cluster's prefix
 * @param from the position of the first node listed, in order of name
 * @param failed the nodes that have left the cluster without a drain, and have not come back
 * @param complete false while a node may hold writes that no figure counts
 * @param tableCount how many tables match the filter
 * @param laggingCount how many of those have a write that has been invisible for 5 s
 * @param catalogRead false if tables without an owner may be missing
 * @param tables those that lag, then the busiest
 * @param stepMs the time between the points of a table's history
 * @param refusals of the tables that match: the final ones first, and then the most frequent of
 *     late
 * @param refusalCount how many there are at least, of which only some may be listed
 * @param nodesNeeded how many the load would fill to 60%, or 0 if that is not known yet
 * @param largestSenders with their bytes a second, in about the last minute
 * @param refusedSenders with their final refusals in that time
 * @param senderCount how many senders there are at least, as in {@code refusedSenderCount}
 * @param groupsRead false if the groups could not be read lately
 * @param groups those that lag most, in the tables that match
 * @param openImports the oldest, of the tables that match
 */
public record ClusterStatus(
    String servedBy,
    long atMs,
    String store,
    int nodeCount,
    int from,
    List<Node> nodes,
    List<FailedNode> failed,
    boolean complete,
    int tableCount,
    int laggingCount,
    boolean catalogRead,
    List<Table> tables,
    long stepMs,
    List<Handoff> handoffs,
    int handoffCount,
    List<Damage> damage,
    List<WriteStats.Refused> refusals,
    int refusalCount,
    int nodesNeeded,
    List<Senders.Entry> largestSenders,
    int senderCount,
    List<Senders.Entry> refusedSenders,
    int refusedSenderCount,
    boolean groupsRead,
    List<GroupLag> groups,
    int groupCount,
    List<OpenImport> openImports,
    int openImportCount) {

  /**
   * One member.
   *
   * @param state {@code ready}, {@code not ready} or {@code unreachable}
   * @param cell its cell's number, from 1, or null if it is a spare
   * @param load null if it is unreachable
   */
  public record Node(
      String name,
      String url,
      String state,
      @Nullable Integer cell,
      @JsonUnwrapped @Nullable Load load,
      @Nullable StoreOutage storeOutage) {
    public static final String UNREACHABLE = "unreachable";

    Node in(@Nullable Integer itsCell) {
      return new Node(name, url, state, itsCell, load, storeOutage);
    }
  }

  /**
   * The rows of a table that a Kafka group's committed offsets do not cover.
   *
   * @param rowsWithoutOffset how many of those lie in partitions where it has no offset. A group
   *     that starts at the end will never read them.
   */
  public record GroupLag(String group, String table, long rows, long rowsWithoutOffset) {}

  /**
   * What a node says that it is doing.
   *
   * @param cores the CPU that it has used lately
   * @param fullness from 0 to 1, as placement judges it
   */
  public record Load(
      double cores,
      double fullness,
      int buckets,
      long bytesPerSecond,
      long oldestInvisibleMs,
      long bufferedBytes) {}

  /** For how long none of a node's reads, or none of its writes, has succeeded. */
  public record StoreOutage(long durationMs, String reason) {}

  /** A node that others have taken over. */
  public record FailedNode(String name, String url, long atMs) {}

  /**
   * One table. Histories are oldest first, with null where an owner's part is not known.
   *
   * @param bucketCount 0 if no owner has answered
   * @param complete false if the rate and the lag are only lower bounds
   * @param lateBecause what the oldest rows wait for, if they have missed their 10 s
   * @param buckets those whose owners have answered
   */
  public record Table(
      String name,
      int bucketCount,
      boolean complete,
      long bytesPerSecond,
      long oldestInvisibleMs,
      @Nullable String lateBecause,
      List<@Nullable Long> rateHistory,
      List<@Nullable Long> lagHistory,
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
