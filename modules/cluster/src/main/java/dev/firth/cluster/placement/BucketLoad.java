package dev.firth.cluster.placement;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.wire.TableRef;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * A bucket, and the cost of the writes that it accepts each second.
 *
 * @param buckets how many its table has
 */
public record BucketLoad(Key key, int buckets, long load) {
  public record Key(TableRef table, int number) {
    public static Key of(OwnedBucket bucket) {
      return new Key(bucket.table().known().ref(), bucket.number());
    }
  }

  /** An idle bucket weighs a little too, so that such buckets are dealt evenly. */
  static BucketLoad of(OwnedBucket bucket) {
    return new BucketLoad(Key.of(bucket), bucket.table().known().buckets(), 1 + bucket.load());
  }

  static long total(Collection<BucketLoad> some) {
    return some.stream().mapToLong(BucketLoad::load).sum();
  }

  /**
   * Sorts buckets into groups that are best kept on one node: the whole of a narrow table, or the
   * same-numbered buckets of wide ones. A key hashes alike in every table, so a robot then needs
   * one connection to a cell. Groups, and the buckets in each, are heaviest first.
   */
  static List<List<BucketLoad>> groups(Collection<BucketLoad> some, Predicate<BucketLoad> wide) {
    return some.stream()
        .sorted(comparingLong(BucketLoad::load).reversed())
        .collect(
            groupingBy(
                b -> wide.test(b) ? (Object) b.key.number() : b.key.table(),
                LinkedHashMap::new,
                toList()))
        .values()
        .stream()
        .sorted(comparingLong(BucketLoad::total).reversed())
        .toList();
  }
}
