package dev.firth.cluster.placement;

import static dev.firth.cluster.placement.Surveys.group;
import static dev.firth.cluster.placement.Surveys.node;
import static dev.firth.cluster.placement.Surveys.owners;
import static dev.firth.cluster.placement.Surveys.spare;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SuccessorsTest {
  @Test
  void aHotBucketGoesToTheFastMachineThoughASlowOneHasLessLoad() {
    assertThat(place(group(7, 49), node("slow", 18, 0.7), node("fast", 22, 0.35)))
        .containsExactly("fast");
  }

  @Test
  void aHotBucketThatFitsNowhereDisplacesTheLightOnesOfAFastMachine() {
    assertThat(place(group(7, 49), node("slow", 4, 0.15), node("fast", 45, 0.6)))
        .containsExactly("fast");
  }

  @Test
  void aRobotsBucketsStayTogetherWhereTheyFit() {
    assertThat(place(group(7, 5, 4, 3, 2), node("a", 20, 0.2), node("b", 21, 0.25)))
        .containsOnly("a");
  }

  @Test
  void theyAreSpreadWhereNoNodeHasRoomForThemAndTheirBacklog() {
    assertThat(
            place(
                group(7, 5, 4, 3, 2), node("a", 30, 0.6), node("b", 30, 0.6), node("full", 30, 1)))
        .containsExactly("a", "b", "b", "b");
  }

  @Test
  void aSpareIsUsedOnlyWhenNoOwnerHasRoom() {
    assertThat(place(group(7, 5, 4), node("owner", 20, 0.3), spare("spare"))).containsOnly("owner");
    assertThat(place(group(7, 5, 4), node("owner", 40, 0.6), spare("spare"))).containsOnly("spare");
  }

  private static List<String> place(List<BucketLoad> buckets, Capacity.Report... nodes) {
    return owners(buckets, Successors.pack(buckets, Capacity.of(List.of(nodes)), true), "nobody");
  }
}
