package dev.firth.cluster.placement;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Member;
import dev.firth.cluster.placement.Plan.Weight;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Shares out the buckets of a node that has died or is leaving among the rest of its cell, in
 * proportion to their room. What does not fit there goes to other nodes. Nodes that the plan avoids
 * get nothing, unless they are most. It is a pure function of the plan and of who is ready, so the
 * shares of nodes that leave together add up evenly.
 */
final class Deal {
  /** The planner would have to relieve a cell that is fuller than this. */
  private static final double CEILING = Cells.COMFORTABLE * Packing.TOLERANCE;

  /** A node that is full still gets a small share, since all may be full. */
  private static final double LEAST_ROOM = 0.1;

  /** A node that may be given buckets. */
  private final class Taker {
    final Member node;
    final Weight weight;
    final double room;
    final double luck;
    double given;

    Taker(Member node) {
      this.weight = weights.getOrDefault(node.url(), cold);
      this.node = node;
      this.room = weight.capacity() * Math.max(LEAST_ROOM, CEILING - weight.fullness());
      this.luck = (1 - share) * Math.floorMod(rank(node), 100) / 100;
    }

    /** The part of its room that it would lose if the others who leave gave it as much. */
    double filledBy(double load) {
      return (given + load) / share / room;
    }

    /** Each of those who leave rounds in its own way, or all would favour the same node. */
    double priceOf(double load) {
      return filledBy(load * (1 - luck));
    }

    double fullnessWith(double load) {
      return weight.fullness() + priceOf(load) * room / weight.capacity();
    }
  }

  private final Member leaving;
  private final Map<String, Weight> weights;
  private final Predicate<BucketLoad> wide;
  private final List<Taker> mates = new ArrayList<>();
  private final List<Taker> outsiders = new ArrayList<>();
  private final Map<BucketLoad.Key, Member> dealt = new LinkedHashMap<>();

  /** What is assumed of a node that is in no cell, and so has taken no writes. */
  private final Weight cold;

  /** The leaving node's part of all that its cell has lost since the plan was made. */
  private final double share;

  /** Adopting a bucket is work even if it is idle, so each weighs this much more than its load. */
  private final double perBucket;

  /**
   * Gives every bucket a node, unless there are none.
   *
   * @param others the nodes that may be given buckets. The rest of the cell is taken to be leaving.
   */
  static Map<BucketLoad.Key, Member> of(
      Plan known, Member leaving, List<BucketLoad> buckets, List<Member> others) {
    return after(Map.of(), known, leaving, buckets, others);
  }

  /** As {@link #of}, after another deal that has just given these loads to the nodes, by URL. */
  static Map<BucketLoad.Key, Member> after(
      Map<String, Long> given,
      Plan known,
      Member leaving,
      List<BucketLoad> buckets,
      List<Member> others) {
    if (others.isEmpty() || buckets.isEmpty()) {
      return Map.of();
    }
    Plan plan =
        known.cells().isEmpty()
            ? known.fitted(
                Stream.concat(others.stream(), Stream.of(leaving)).map(Member::url).toList())
            : known;
    Deal deal = new Deal(plan, leaving, buckets, others);
    Stream.concat(deal.mates.stream(), deal.outsiders.stream())
        .forEach(taker -> taker.given = given.getOrDefault(taker.node.url(), 0L));
    BucketLoad.groups(buckets, deal.wide).forEach(deal::give);
    return deal.dealt;
  }

  private Deal(Plan plan, Member leaving, List<BucketLoad> buckets, List<Member> others) {
    this.leaving = leaving;
    weights = plan.weights();
    wide = plan.wide();
    double usual =
        weights.values().stream().mapToLong(Weight::capacity).average().orElse(Long.MAX_VALUE);
    cold = new Weight(0, (long) (usual * Observations.COLD_SPEED));
    perBucket = BucketLoad.total(buckets) / (8.0 * buckets.size());
    List<String> cell = plan.cellOf(leaving.url()).map(Plan.Cell::nodes).orElse(List.of());
    Set<String> staying = others.stream().map(Member::url).collect(toSet());
    long lost =
        cell.stream().filter(url -> weights.containsKey(url) && !staying.contains(url)).count();
    share = 1.0 / Math.max(1, lost);
    List<Member> sound = others.stream().filter(node -> !plan.avoids(node.url())).toList();
    List<Member> takers = 2 * sound.size() < others.size() ? others : sound;
    for (Member node : takers.stream().sorted(comparingLong(this::rank)).toList()) {
      if (cell.contains(node.url())) {
        mates.add(new Taker(node));
      } else if (outsiders.size() < Plan.NEW_CELL) {
        outsiders.add(new Taker(node));
      }
    }
  }

  /** Each leaving node has its own order, so that ties do not all go the same way. */
  private long rank(Member node) {
    return Plan.score(node.url(), leaving.id());
  }

  private void give(List<BucketLoad> group) {
    double load = BucketLoad.total(group) + perBucket * group.size();
    Taker best = cheapest(mates.isEmpty() ? outsiders : mates, load);
    // A light table stays whole, or the planner would gather it in the midst of the backlog.
    boolean divisible = wide.test(group.getFirst()) || load > Packing.HOT * best.weight.capacity();
    if (best.filledBy(load) > 1 && group.size() > 1 && divisible) {
      group.forEach(bucket -> give(List.of(bucket)));
      return;
    }
    // A mate can make way for a hot bucket. From another cell the planner would fetch it back.
    boolean hot = wide.test(group.getFirst()) && load > Packing.HOT * best.weight.capacity();
    List<Taker> away =
        outsiders.stream().filter(taker -> !hot || !weights.containsKey(taker.node.url())).toList();
    if (best.priceOf(load) > 1 && !away.isEmpty()) {
      Taker other = cheapest(away, load);
      best = other.fullnessWith(load) < best.fullnessWith(load) ? other : best;
    }
    best.given += load;
    for (BucketLoad bucket : group) {
      dealt.put(bucket.key(), best.node);
    }
  }

  private static Taker cheapest(List<Taker> among, double load) {
    return Collections.min(among, comparingDouble(taker -> taker.priceOf(load)));
  }
}
