package dev.firth.cluster.placement;

import dev.firth.cluster.Member;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Nodes and buckets for tests of placement, with loads in MB/s. */
final class Surveys {
  private static final long MB = 1_000_000;

  private Surveys() {}

  /** One numbered bucket of several spread tables. */
  static List<BucketLoad> group(int number, long... loadsMb) {
    return IntStream.range(0, loadsMb.length)
        .mapToObj(
            i -> {
              TableRef table = new TableRef(new UUID(1, i), new TableName("a", "t" + i));
              return new BucketLoad(new BucketLoad.Key(table, number), 64, loadsMb[i] * MB);
            })
        .toList();
  }

  static Capacity.Report node(String name, long loadMb, double busy) {
    return node(name, loadMb, Math.min(loadMb, 4), busy);
  }

  static Capacity.Report node(String name, long loadMb, long heaviestMb, double busy) {
    return new Capacity.Report(
        member(name), loadMb * MB, heaviestMb * MB, loadMb * MB, 0, busy, false);
  }

  static Capacity.Report spare(String name) {
    return node(name, 0, 0.01);
  }

  static Member member(String name) {
    return new Member(name, name, "http://" + name, "grpc://" + name);
  }

  /** The name of the node that the plan gives each bucket to. */
  static List<String> owners(
      List<BucketLoad> buckets, List<Packing.Target> plan, String otherwise) {
    return buckets.stream()
        .map(
            bucket ->
                plan.stream()
                    .filter(target -> target.buckets.contains(bucket))
                    .map(target -> target.node.member().name())
                    .findAny()
                    .orElse(otherwise))
        .toList();
  }
}
