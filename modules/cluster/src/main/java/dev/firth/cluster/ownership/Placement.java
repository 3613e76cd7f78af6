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
   * same-numbered buckets together lets a robot reach most of its owners over one connection. With
   * more nodes than buckets, each number has a few nodes, and the tables share those out.
   */
  static Member choose(TableRef table, int buckets, int bucket, List<Member> members) {
    int size = members.size();
    if (!spreads(buckets)) {
      return members.get(Math.floorMod(table.hashCode(), size));
    }
    if (size <= buckets) {
      return members.get(bucket % size);
    }
    int choices = Math.ceilDiv(size - bucket, buckets);
    return members.get(bucket + buckets * Math.floorMod(table.hashCode(), choices));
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
