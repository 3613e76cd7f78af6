package dev.firth.cluster.placement;

import static dev.firth.cluster.placement.Surveys.group;
import static dev.firth.cluster.placement.Surveys.node;
import static dev.firth.cluster.placement.Surveys.owners;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.placement.Shedding.Movable;
import dev.firth.cluster.placement.Shedding.Need;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SheddingTest {
  @Test
  void aHotBucketLeavesAMachineThatItFillsForAFasterOne() {
    List<String> owners =
        shed(Need.LOSING, group(7, 46), _ -> true, node("slow", 46, 46, 1), node("fast", 22, 0.3));

    assertThat(owners).containsExactly("fast");
  }

  @Test
  void itStaysWhileItsBacklogShrinks() {
    List<String> owners =
        shed(Need.FULL, group(7, 46), _ -> true, node("slow", 46, 46, 1), node("fast", 22, 0.3));

    assertThat(owners).containsExactly("slow");
  }

  @Test
  void itStaysIfNoMachineIsFaster() {
    List<String> owners =
        shed(Need.LOSING, group(7, 46), _ -> true, node("own", 46, 46, 1), node("same", 23, 0.5));

    assertThat(owners).containsExactly("own");
  }

  @Test
  void theBucketsWhoseWritersAreNotWaitingMakeRoomTogether() {
    List<BucketLoad> buckets = group(7, 30, 5, 4, 3, 2);
    List<String> owners =
        shed(
            Need.LOSING,
            buckets,
            buckets.getFirst()::equals,
            node("own", 44, 30, 0.98),
            node("a", 20, 0.45),
            node("b", 20, 0.46));

    assertThat(owners).containsExactly("own", "a", "a", "a", "a");
  }

  @Test
  void nothingMovesAmongNodesThatAreAllFull() {
    List<String> owners =
        shed(
            Need.LOSING,
            group(7, 9, 8, 7, 6),
            _ -> false,
            node("own", 30, 9, 1),
            node("a", 30, 0.9));

    assertThat(owners).containsOnly("own");
  }

  private static List<String> shed(
      Need need, List<BucketLoad> own, Predicate<BucketLoad> behind, Capacity.Report... ownFirst) {
    List<Capacity> nodes = Capacity.of(List.of(ownFirst));
    List<Movable> movable = own.stream().map(b -> new Movable(b, behind.test(b), true)).toList();
    Shedding shedding = new Shedding(nodes, need, true);
    return owners(own, shedding.plan(movable), ownFirst[0].member().name());
  }
}
