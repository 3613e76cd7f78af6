package dev.firth.cluster.placement;

import dev.firth.cluster.Member;
import dev.firth.cluster.placement.Plan.Weight;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Notice to a node that it is about to inherit a bucket too hot to carry beside its own. It passes
 * light buckets on during that handoff, while the table's writes of many keys wait anyway. Left to
 * the planner, those moves would come in the midst of the backlog and stop the writes again.
 *
 * @param from the hot bucket's former owner
 * @param given the load that each node, by URL, gets from that owner. Release 0.6.0 sends none.
 */
public record Displacement(Member from, Member to, BucketLoad hot, Map<String, Long> given) {
  public Displacement {
    given = Objects.requireNonNullElse(given, Map.of());
  }

  /** The notices that a {@link Deal} calls for. */
  static List<Displacement> of(
      Plan plan, Member from, List<BucketLoad> buckets, Map<BucketLoad.Key, Member> dealt) {
    Map<String, Long> given = new TreeMap<>();
    for (BucketLoad bucket : buckets) {
      if (dealt.get(bucket.key()) instanceof Member to) {
        given.merge(to.url(), bucket.load(), Long::sum);
      }
    }
    List<Displacement> all = new ArrayList<>();
    for (BucketLoad bucket : buckets) {
      if (dealt.get(bucket.key()) instanceof Member to
          && plan.weights().get(to.url()) instanceof Weight weight) {
        double part = (double) bucket.load() / weight.capacity();
        if (part > Packing.HOT && weight.fullness() + part > Cells.COMFORTABLE) {
          all.add(new Displacement(from, to, bucket, given));
        }
      }
    }
    return all;
  }

  /**
   * Which of the new owner's buckets leave: light ones, with about the hot one's load. A narrow
   * table stays, as all its writers would have to follow it.
   */
  List<BucketLoad> displaced(Plan plan, List<BucketLoad> own) {
    List<BucketLoad> light =
        own.stream()
            .filter(plan.wide())
            .filter(bucket -> !bucket.key().equals(hot.key()))
            .filter(bucket -> bucket.load() < Packing.HOT * hot.load())
            .toList();
    List<BucketLoad> leaving = new ArrayList<>();
    for (List<BucketLoad> group : BucketLoad.groups(light, plan.wide())) {
      if (BucketLoad.total(leaving) < hot.load()) {
        leaving.addAll(group);
      }
    }
    return leaving;
  }
}
