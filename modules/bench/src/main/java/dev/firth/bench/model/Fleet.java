package dev.firth.bench.model;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;

/** The robots as one group of tables sees them: the bucket of each, and how often it writes. */
public final class Fleet {
  static final int NAME_BYTES = 11;

  private final String[] names;
  private final int buckets;
  private final int[] bucketOf;

  /** The robots in order of bucket, so that a bucket is a stretch of {@link #weightBefore}. */
  private final int[] byBucket;

  private final double[] weightBefore;
  private final double[] weightBeforeBucket;

  /** For each of as many even steps of weight as there are robots, the place that it starts in. */
  private final int[] guide;

  private final double stepsPerWeight;

  Fleet(String[] names, int buckets, double skew) {
    this.names = names;
    this.buckets = buckets;
    Function<Object, Integer> transform = Transforms.bucket(buckets).bind(Types.StringType.get());
    bucketOf = Arrays.stream(names).mapToInt(transform::apply).toArray();
    byBucket =
        IntStream.range(0, names.length)
            .boxed()
            .sorted(Comparator.comparingInt(robot -> bucketOf[robot]))
            .mapToInt(Integer::intValue)
            .toArray();
    weightBefore = new double[names.length + 1];
    weightBeforeBucket = new double[buckets + 1];
    for (int i = 0; i < names.length; i++) {
      weightBefore[i + 1] = weightBefore[i] + Math.pow(byBucket[i] + 1, -skew);
      weightBeforeBucket[bucketOf[byBucket[i]] + 1] = weightBefore[i + 1];
    }
    Arrays.parallelPrefix(weightBeforeBucket, Math::max);
    stepsPerWeight = names.length / weightBefore[names.length];
    guide = new int[names.length];
    for (int step = 1; step < guide.length; step++) {
      guide[step] = placeOf(step / stepsPerWeight, guide[step - 1]);
    }
  }

  /** Names of {@link #NAME_BYTES} bytes. */
  static String[] names(int robots) {
    String prefix = robots <= 100_000 ? "robot-" : "bot-";
    String[] names = new String[robots];
    Arrays.setAll(
        names,
        robot -> {
          String number = Integer.toString(robot);
          return prefix + "0".repeat(NAME_BYTES - prefix.length() - number.length()) + number;
        });
    return names;
  }

  public int size() {
    return names.length;
  }

  public String name(int robot) {
    return names[robot];
  }

  public int bucket(int robot) {
    return bucketOf[robot];
  }

  /** A robot, with the busier ones more likely. */
  int pick(long hash) {
    return at(Hashes.fraction(hash) * weightBeforeBucket[buckets]);
  }

  /** A robot of a bucket that has some. */
  int pickIn(int bucket, long hash) {
    return at(weightBeforeBucket[bucket] + Hashes.fraction(hash) * weight(bucket));
  }

  /**
   * The share of picks that must go straight to a bucket for it to get {@code factor} times the
   * traffic of the average other one.
   */
  double extraShare(int bucket, double factor) {
    double natural = weight(bucket) / weightBeforeBucket[buckets];
    double wanted = factor / (factor + buckets - 1);
    return factor > 1 && wanted > natural ? (wanted - natural) / (1 - natural) : 0;
  }

  private double weight(int bucket) {
    return weightBeforeBucket[bucket + 1] - weightBeforeBucket[bucket];
  }

  private int at(double weight) {
    int step = Math.min((int) (weight * stepsPerWeight), guide.length - 1);
    return byBucket[placeOf(weight, guide[step])];
  }

  private int placeOf(double weight, int earliest) {
    int place = earliest;
    while (place + 1 < byBucket.length && weightBefore[place + 1] <= weight) {
      place++;
    }
    return place;
  }
}
