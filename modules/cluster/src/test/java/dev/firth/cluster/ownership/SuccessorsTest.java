package dev.firth.cluster.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuccessorsTest {
  private static final int BUCKETS = 64;
  private static final long MB = 1_000_000;

  @Test
  void aHotBucketGoesToTheFastMachineThoughASlowOneHasLessLoad() {
    List<Capacity> nodes = Capacity.of(List.of(node("slow", 18, 0.7), node("fast", 22, 0.35)));

    assertThat(owners(nodes, 49)).containsExactly("fast");
  }

  @Test
  void aRobotsBucketsStayTogetherWhereTheyFit() {
    List<Capacity> nodes = Capacity.of(List.of(node("a", 20, 0.2), node("b", 21, 0.25)));

    assertThat(owners(nodes, 5, 4, 3, 2)).containsOnly("a");
  }

  @Test
  void theyAreSpreadWhereNoNodeHasRoomForThemAndTheirBacklog() {
    List<Capacity> nodes =
        Capacity.of(List.of(node("a", 30, 0.6), node("b", 30, 0.6), node("full", 30, 1)));

    assertThat(owners(nodes, 5, 4, 3, 2)).containsExactly("a", "b", "b", "a");
  }

  /** The successors of one numbered bucket of several tables, which have these loads. */
  private static List<String> owners(List<Capacity> nodes, long... loadsMb) {
    List<Successors.Bucket> buckets =
        IntStream.range(0, loadsMb.length)
            .mapToObj(
                i -> {
                  TableRef table = new TableRef(new UUID(1, i), new TableName("a", "t" + i));
                  return new Successors.Bucket(
                      table, 7, Placement.group(table, BUCKETS, 7), loadsMb[i] * MB);
                })
            .toList();
    Successors plan = new Successors(buckets, nodes);
    return buckets.stream().map(b -> plan.of(b.table(), BUCKETS, 7).orElseThrow().name()).toList();
  }

  private static Capacity.Report node(String name, long loadMb, double busy) {
    Member member = new Member(name, name, "http://" + name, "grpc://" + name);
    return new Capacity.Report(member, loadMb * MB, new Usage(loadMb * MB, busy));
  }
}
