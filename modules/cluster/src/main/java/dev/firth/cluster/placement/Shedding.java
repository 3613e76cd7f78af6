package dev.firth.cluster.placement;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which of its buckets a node offers to which others. A move leaves its target emptier than the
 * source was, by a margin, so buckets do not flap.
 */
final class Shedding {
  /** By how much a move must improve on things. Below that, CPU figures are noise. */
  static final double TOLERANCE = 1.15;

  /** How much better a hot bucket must fare elsewhere. Its move stops the most writers. */
  private static final double HOT_TOLERANCE = 1.25;

  /** A node that has only one bucket and is this full cannot work off a backlog. */
  private static final double FULL_WITH_ONE = (Capacity.HIGH + Capacity.FULL) / 2;

  /** How hard pressed a node is. Each allows moves that the one before does not. */
  enum Need {
    /** It copes, so it leaves no group in more than two pieces. */
    UNEVEN,
    /** It has no room, or will have none when what it has agreed to take has come. */
    FULL,
    /** Its writers' backlog is not shrinking. */
    LOSING
  }

  /**
   * A bucket that may move.
   *
   * @param behind whether its writers have been waiting already
   * @param measured whether it has been here long enough to show how this node copes with it
   */
  record Movable(BucketLoad bucket, boolean behind, boolean measured) {}

  private final Capacity own;
  private final boolean alone;
  private final Need need;
  private final Packing packing;
  private final double even;
  private final double goal;
  private final double ceiling;
  private long excess;

  Shedding(List<Capacity> ownFirst, Need need, boolean keepSpares) {
    this.own = ownFirst.getFirst();
    List<Capacity> others = ownFirst.stream().skip(1).filter(n -> !n.report().pressed()).toList();
    this.alone = others.isEmpty();
    this.need = need;
    this.packing = Packing.forMoves(others, keepSpares);
    this.even = Capacity.even(ownFirst, 0);
    this.goal = keepSpares ? Math.max(even, Capacity.COMFORTABLE) : even;
    // What a node that is hard pressed cannot even read is in none of its figures.
    double fullness = Math.max(own.fullness(0), need == Need.UNEVEN ? 0 : Capacity.FULL);
    this.excess = (long) ((fullness - goal) * own.most());
    // A little past the goal is allowed, since groups are lumpy. Among nodes that are all nearly
    // full, moves would only add their backlogs.
    this.ceiling =
        need == Need.UNEVEN
            ? Math.min(Math.min(goal * 13 / 12, (own.fullness(0) + goal) / 2), Capacity.HIGH)
            : Math.min(fullness / TOLERANCE, Capacity.HIGH);
  }

  double ceiling() {
    return ceiling;
  }

  /** The offers to make, which may be none. */
  List<Packing.Target> plan(List<Movable> movable) {
    if (alone) {
      return List.of();
    }
    // A move adds its seconds to what a bucket's writers have waited, so those that wait go last.
    Predicate<Movable> mayGo = m -> m.measured() && (need == Need.LOSING || !m.behind());
    if (moveHotBucket(select(movable, mayGo))) {
      return packing.parcels();
    }
    long before = excess;
    shed(select(movable, m -> !m.behind()));
    if (need == Need.LOSING && overfull()) {
      shed(select(movable, m -> m.behind() && m.measured()));
    }
    // Light buckets fit anywhere, but moving them all would change little.
    return before - excess >= Math.min(Math.max(before / 3.0, own.load() / 30.0), own.most() / 20)
        ? packing.parcels()
        : List.of();
  }

  private static List<BucketLoad> select(List<Movable> movable, Predicate<Movable> which) {
    return movable.stream().filter(which).map(Movable::bucket).toList();
  }

  private void shed(List<BucketLoad> buckets) {
    long fair = (long) (goal * own.most());
    List<List<BucketLoad>> groups = new ArrayList<>(BucketLoad.groups(buckets));
    // A move stops a light group's writers for as long as a heavy one's, and gains less.
    long least = Math.min(fair / 50, BucketLoad.total(buckets) / (2L * groups.size() + 1));
    groups.removeIf(group -> BucketLoad.total(group) < least);
    // A group that is too heavy for the excess goes whole if the lighter ones would not do.
    long light =
        groups.stream().mapToLong(BucketLoad::total).filter(l -> l <= excess + fair / 24).sum();
    if (light < excess / 2) {
      for (List<BucketLoad> group : List.copyOf(groups).reversed()) {
        if (excess > 0 && BucketLoad.total(group) > excess && give(group)) {
          groups.remove(group);
        }
      }
    }
    groups.removeIf(
        group ->
            excess > fair / 50 && BucketLoad.total(group) <= excess + fair / 24 && give(group));
    // The writers of a group that is split must connect to each piece, or have writes forwarded.
    for (List<BucketLoad> group : groups) {
      List<BucketLoad> rest = new ArrayList<>(group);
      if (rest.getFirst().load() >= own.report().heaviest()) {
        rest.removeFirst();
      }
      if (overfull() && !rest.isEmpty() && !give(rest) && need != Need.UNEVEN) {
        rest.forEach(this::giveIfOverfull);
      }
    }
  }

  private void giveIfOverfull(BucketLoad bucket) {
    if (overfull()) {
      give(List.of(bucket));
    }
  }

  /** Whether the node would still be short of room after the moves so far. */
  private boolean overfull() {
    return goal + excess / own.most() > Math.max(goal, (Capacity.COMFORTABLE + Capacity.FULL) / 2);
  }

  private boolean give(List<BucketLoad> together) {
    boolean placed = packing.place(together, ceiling);
    excess -= placed ? BucketLoad.total(together) : 0;
    return placed;
  }

  /**
   * If the hot buckets alone are too much, the lightest of them goes to a node that will then shed
   * its light ones. That parts two hot buckets, and gives one that fills this machine a faster one.
   */
  private boolean moveHotBucket(List<BucketLoad> buckets) {
    List<BucketLoad> hot = buckets.stream().filter(b -> b.load() >= goal * own.most() / 4).toList();
    double fullness = (BucketLoad.total(hot) + own.otherLoad()) / own.most();
    double limit = hot.size() > 1 ? goal * TOLERANCE : FULL_WITH_ONE;
    if (hot.isEmpty() || fullness <= limit || even > Capacity.FULL) {
      return false;
    }
    BucketLoad lightest = Collections.min(hot, comparingLong(BucketLoad::load));
    if (hot.size() > 1 && packing.emptiest(lightest.load()).fullness(lightest.load()) <= ceiling) {
      return need == Need.UNEVEN && give(List.of(lightest));
    }
    Packing.Target best = packing.bestForHot(lightest.load());
    if (best.fullnessAfterShedding(lightest.load()) * HOT_TOLERANCE > fullness) {
      return false;
    }
    best.add(List.of(lightest));
    return true;
  }
}
