package dev.firth.bench.model;

import dev.firth.wire.RowWriter;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;

/** The robots as one group of tables sees them: the bucket of each, and how often it writes. */
public final class Fleet {
  static final int NAME_BYTES = 11;

  private final String[] names;

  /** All names in a row. A gateway's write has hundreds, and each string costs two cache misses. */
  private final byte[] nameBytes;

  private final int buckets;
  private final int[] bucketOf;

  private final Pool all;
  private final Pool[] ofBucket;

  /** Some robots, with the busier ones more likely. */
  private record Pool(int[] robots, double weight, Lottery lottery) {
    static Pool of(IntStream members, double skew) {
      int[] robots = members.toArray();
      double[] weights = Arrays.stream(robots).mapToDouble(r -> Math.pow(r + 1, -skew)).toArray();
      return new Pool(robots, Arrays.stream(weights).sum(), new Lottery(weights));
    }
  }

  Fleet(String[] names, int buckets, double skew) {
    this.names = names;
    this.nameBytes = RowWriter.utf8(String.join("", names));
    this.buckets = buckets;
    Function<Object, Integer> transform = Transforms.bucket(buckets).bind(Types.StringType.get());
    bucketOf = Arrays.stream(names).mapToInt(transform::apply).toArray();
    IntStream.Builder[] members = new IntStream.Builder[buckets];
    Arrays.setAll(members, bucket -> IntStream.builder());
    for (int robot = 0; robot < names.length; robot++) {
      members[bucketOf[robot]].add(robot);
    }
    all = Pool.of(IntStream.range(0, names.length), skew);
    ofBucket = Arrays.stream(members).map(m -> Pool.of(m.build(), skew)).toArray(Pool[]::new);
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

  public void putName(int robot, RowWriter out) {
    out.putBinary(nameBytes, NAME_BYTES * robot, NAME_BYTES);
  }

  public int bucket(int robot) {
    return bucketOf[robot];
  }

  /** A robot, with the busier ones more likely. */
  int pick(long hash) {
    return all.lottery.pick(hash);
  }

  /** A robot of a bucket that has some. */
  int pickIn(int bucket, long hash) {
    return ofBucket[bucket].robots[ofBucket[bucket].lottery.pick(hash)];
  }

  /**
   * The share of picks that must go straight to a bucket for it to get {@code factor} times the
   * traffic of the average other one.
   */
  double extraShare(int bucket, double factor) {
    double natural = ofBucket[bucket].weight / all.weight;
    double wanted = factor / (factor + buckets - 1);
    return factor > 1 && wanted > natural ? (wanted - natural) / (1 - natural) : 0;
  }
}
