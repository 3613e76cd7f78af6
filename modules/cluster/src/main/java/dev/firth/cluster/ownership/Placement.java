package dev.firth.cluster.ownership;

import dev.firth.cluster.KnownTable;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Where a bucket goes when it has no owner. This is advice: the balancer corrects it by measured
 * load, and nothing's safety rests on it.
 */
public final class Placement {

  private Placement() {}

  /**
   * Chooses among members, which are in name order. A key hashes alike in every table, so keeping
   * same-numbered buckets together lets a robot reach most of its owners over one connection. Nodes
   * beyond the number of buckets get none at first: a robot whose buckets were spread over them
   * would have its writes forwarded, which costs about as much as owning them.
   */
  static Member choose(TableRef table, int buckets, int bucket, List<Member> members) {
    return members.get(Math.floorMod(spreads(buckets) ? bucket : table.hashCode(), members.size()));
  }

  /**
   * What a bucket is kept together with: the rest of a small table, or the same-numbered buckets of
   * other spread tables.
   */
  static Object group(TableRef table, int buckets, int bucket) {
    return spreads(buckets) ? bucket : table;
  }

  static Object group(OwnedBucket bucket) {
    KnownTable table = bucket.table().known();
    return group(table.ref(), table.buckets(), bucket.number());
  }

  /** A random rank of a member for something, which all nodes compute alike. */
  static long score(Member member, Object subject) {
    return new SplittableRandom(31L * subject.hashCode() + member.id().hashCode()).nextLong();
  }

  static boolean spreads(int buckets) {
    return buckets >= KnownTable.SPREAD_FROM_BUCKETS;
  }
}
