package dev.firth.cluster.ownership;

import dev.firth.cluster.Member;
import dev.firth.wire.TableRef;
import java.util.List;

/**
 * Where a bucket goes when it has no owner. This is advice: the balancer corrects it by measured
 * load, and nothing's safety rests on it.
 */
final class Placement {
  /** A table with fewer buckets is taken to be quiet, and starts on one node. */
  private static final int SPREAD_FROM_BUCKETS = 16;

  private Placement() {}

  /**
   * Chooses among members, which are in name order. A key hashes alike in every table, so keeping
   * same-numbered buckets together lets a robot reach most of its owners over one connection.
   */
  static Member choose(TableRef table, int buckets, int bucket, List<Member> members) {
    int place;
    if (!spreads(buckets)) {
      place = table.hashCode();
    } else if (members.size() <= buckets) {
      place = bucket;
    } else {
      place = Math.floorMod(table.hashCode(), members.size()) + bucket;
    }
    return members.get(Math.floorMod(place, members.size()));
  }

  static boolean spreads(int buckets) {
    return buckets >= SPREAD_FROM_BUCKETS;
  }
}
