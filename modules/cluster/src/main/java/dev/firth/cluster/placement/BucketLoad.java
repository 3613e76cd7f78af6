package dev.firth.cluster.placement;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.wire.TableRef;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * A bucket, and the load that its writers offer.
 *
 * @param buckets how many its table has
 */
public record BucketLoad(Key key, int buckets, long load) {
  public record Key(TableRef table, int number) {
    public static Key of(OwnedBucket bucket) {
      return new Key(bucket.table().known().ref(), bucket.number());
    }
  }

  static long total(List<BucketLoad> some) {
    return some.stream().mapToLong(BucketLoad::load).sum();
  }

  /**
   * The buckets by {@link Placement#group}. Groups, and the buckets in each, are heaviest first.
   */
  static List<List<BucketLoad>> groups(List<BucketLoad> some) {
    return some.stream()
        .sorted(comparingLong(BucketLoad::load).reversed())
        .collect(groupingBy(BucketLoad::group, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .sorted(comparingLong(BucketLoad::total).reversed())
        .toList();
  }

  Object group() {
    return Placement.group(key.table(), buckets, key.number());
  }
}
