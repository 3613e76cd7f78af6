package dev.firth.cluster.placement;

import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The cluster as the planner sees it at one moment. All loads are in cost a second.
 *
 * @param nodes by URL
 * @param leastLoad below this load on a node, balance is not worth a move
 * @param complete whether every member has reported, so that a table that it lacks has no owner
 * @param changing whether a node has lately come or gone
 */
record Survey(
    Map<String, Node> nodes,
    List<Table> tables,
    long leastLoad,
    boolean complete,
    boolean changing) {
  /** All that each node carries, by its URL. */
  Map<String, Double> loads() {
    Map<String, Double> loads = new HashMap<>();
    nodes.forEach((url, node) -> loads.put(url, node.overhead()));
    for (Table table : tables) {
      table.owned.forEach((url, own) -> loads.merge(url, 1.0 * BucketLoad.total(own), Double::sum));
    }
    return loads;
  }

  /**
   * One node.
   *
   * @param capacity the load that would take all its CPU
   * @param overhead its work that belongs to no bucket, such as forwarding and commits
   * @param full whether it has been out of CPU for seconds, so that it may be offered far more
   * @param late whether it holds writers up, and most of its cell does not; it is then full too
   * @param avoided whether it has lately been late, or has given way
   * @param settled whether it reports, and no handoff has lately distorted its figures
   * @param resting whether it has lately got buckets, or been ordered to give or take some
   * @param rush whether it has lately waited for the store, and may be taking the backlog
   * @param unproven whether it has just been given its first load, and may turn out to take more
   * @param trend its cell's latest load, as a multiple of the average
   * @param idle whether its cell has had little to do for minutes
   */
  record Node(
      String url,
      double capacity,
      double overhead,
      boolean full,
      boolean late,
      boolean avoided,
      boolean settled,
      boolean resting,
      boolean rush,
      boolean unproven,
      double trend,
      boolean idle) {
    /** While load changes, nodes report it at different moments, and so seem uneven. */
    boolean steady() {
      return trend < Packing.TOLERANCE && trend > 1 / Packing.TOLERANCE;
    }
  }

  /** What a table's load says of how many owners it should have. */
  enum Demand {
    /** It has long been so light that one node is best. */
    LIGHT,
    /** It may stay as it is. */
    MODERATE,
    /** It takes too much of one node to be placed whole. */
    HEAVY
  }

  /**
   * One table.
   *
   * @param owned its buckets that have owners, by the owner's URL
   * @param movable whether all of those are at rest
   */
  record Table(
      TableRef ref,
      int buckets,
      int minOwners,
      Demand demand,
      boolean movable,
      Map<String, List<BucketLoad>> owned) {
    long load() {
      return owned.values().stream().mapToLong(BucketLoad::total).sum();
    }

    boolean startsWide() {
      return buckets >= StreamTable.SPREAD_FROM_BUCKETS;
    }
  }
}
