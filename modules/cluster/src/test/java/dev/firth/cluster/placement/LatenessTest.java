package dev.firth.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cell of eight that has been on time, in which every node sends rows to every other. */
class LatenessTest {
  private static final int NODES = 8;
  private static final long LOAD = 20_000_000;
  private static final long PROMPT_MS = 300;
  private static final long LONG_MS = 1_800;

  private final List<String> urls = IntStream.range(0, NODES).mapToObj(n -> "n" + n).toList();
  private final Plan plan = Plan.NONE.fitted(urls);
  private final Lateness lateness = new Lateness(1_000_000);
  private final long[] loads = new long[NODES];
  private final long[] waitsMs = new long[NODES];
  private final long[][] callsMs = new long[NODES][NODES];
  private final boolean[] silent = new boolean[NODES];
  private final boolean[] onProbation = new boolean[NODES];
  private final boolean[] catchingUp = new boolean[NODES];
  private double busy = 0.4;
  private long nowMs;

  @BeforeEach
  void workCalmly() {
    Arrays.fill(loads, LOAD);
    Arrays.stream(callsMs).forEach(from -> Arrays.fill(from, PROMPT_MS));
    assertThat(slowWithin(20_000)).isEmpty();
  }

  @Test
  void aNodeWhoseOwnWorkWaitsIsSlow() {
    slowDown(0);

    assertThat(slowWithin(1_500)).containsExactly("n0");
  }

  @Test
  void soIsOneForWhichMostOthersWaitThoughItSaysNothing() {
    loads[0] = LOAD / 2;
    slowWithin(500);
    silent[0] = true;
    Arrays.stream(callsMs).forEach(from -> from[0] = LONG_MS);

    assertThat(slowWithin(1_500)).containsExactly("n0");
  }

  @Test
  void soIsOneWhoseRowsAreSlowToReachTheOthers() {
    Arrays.fill(loads, LOAD / 2);
    Arrays.fill(callsMs[0], LONG_MS);

    assertThat(slowWithin(1_500)).containsExactly("n0");
  }

  @Test
  void aSlowLinkBetweenTwoNodesCountsAgainstNeither() {
    Arrays.fill(loads, LOAD / 2);
    callsMs[0][1] = LONG_MS;
    callsMs[1][0] = LONG_MS;

    assertThat(slowWithin(20_000)).isEmpty();
  }

  @Test
  void oneLongWaitIsNotEnough() {
    slowDown(0);
    waitsMs[0] = 10 * LONG_MS;
    assertThat(slowWithin(Pace.SAMPLE_MS)).isEmpty();

    waitsMs[0] = 0;
    assertThat(slowWithin(20_000)).isEmpty();
  }

  @Test
  void aNodeThatIsALittleBehindMayStayWhileItTakesAsMuchAsEver() {
    Arrays.fill(loads, 1, NODES, 3 * LOAD);
    slowWithin(20_000);
    waitsMs[0] = 1_200;
    assertThat(slowWithin(20_000)).isEmpty();

    waitsMs[0] = LONG_MS;
    assertThat(slowWithin(1_000)).containsExactly("n0");
  }

  @Test
  void aNodeIsNotSlowForTakingLessThanTheHotBucketsOwnerDid() {
    loads[1] = 3 * LOAD;
    slowWithin(20_000);
    silent[1] = true;
    loads[0] = 2 * LOAD;
    waitsMs[0] = LONG_MS;

    assertThat(slowWithin(20_000)).isEmpty();
    assertThat(lateness.isLate("n0")).isTrue();
  }

  @Test
  void aHotBucketsHeirGivesWayOnlyOnceItHasHadTimeToCatchUp() {
    slowDown(0);
    catchingUp[0] = true;
    assertThat(slowWithin(6_000)).isEmpty();
    assertThat(lateness.isLate("n0")).isTrue();

    catchingUp[0] = false;
    assertThat(slowWithin(1_000)).containsExactly("n0");
  }

  @Test
  void theNextNodeOfTheCellGetsLonger() {
    slowDown(0);
    assertThat(slowWithin(1_500)).containsExactly("n0");
    silent[0] = true;
    slowWithin(5_000);

    slowDown(1);
    assertThat(slowWithin(4_000)).isEmpty();
    assertThat(slowWithin(2_000)).containsExactly("n1");
  }

  @Test
  void theBusiestNodeIsLateButNotSlow() {
    loads[0] = 2 * LOAD;
    waitsMs[0] = LONG_MS;

    assertThat(slowWithin(60_000)).isEmpty();
    assertThat(lateness.isLate("n0")).isTrue();
  }

  @Test
  void norIsOneThatTakesAFloodInBursts() {
    for (int burst = 0; burst < 10; burst++) {
      loads[0] = 5 * LOAD;
      waitsMs[0] = 0;
      assertThat(slowWithin(2_500)).isEmpty();
      slowDown(0);
      assertThat(slowWithin(3_000)).isEmpty();
    }
  }

  @Test
  void whenAllAreBehindNoneIsLateNorIsTheLastToRecover() {
    IntStream.range(0, NODES).forEach(this::slowDown);
    assertThat(slowWithin(20_000)).isEmpty();

    Arrays.fill(waitsMs, 1, NODES, 0);
    assertThat(slowWithin(2_000)).isEmpty();
    assertThat(urls).noneMatch(lateness::avoids);
  }

  @Test
  void idleNodesAreNoProofThatOthersWouldDoBetter() {
    Arrays.fill(loads, 1, NODES, 0);
    slowWithin(60_000);
    slowDown(0);

    assertThat(slowWithin(20_000)).isEmpty();
  }

  @Test
  void aNodeStaysIfTheOthersLackRoom() {
    busy = 0.7;
    slowWithin(30_000);
    slowDown(0);

    assertThat(slowWithin(20_000)).isEmpty();
    assertThat(lateness.isLate("n0")).isTrue();
  }

  @Test
  void aLateNodeIsAvoidedForAWhile() {
    slowDown(0);
    slowWithin(2_000);
    waitsMs[0] = 0;

    slowWithin(20_000);
    assertThat(urls).filteredOn(lateness::avoids).containsExactly("n0");
    slowWithin(20_000);
    assertThat(urls).noneMatch(lateness::avoids);
  }

  @Test
  void aNodeIsAvoidedForAsLongAsItIsOnProbation() {
    onProbation[0] = true;
    slowWithin(100_000);

    assertThat(urls).filteredOn(lateness::avoids).containsExactly("n0");
  }

  private void slowDown(int node) {
    loads[node] = LOAD / 2;
    waitsMs[node] = LONG_MS;
  }

  private Set<String> slowWithin(long ms) {
    Set<String> slow = new TreeSet<>();
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs += Pace.SAMPLE_MS) {
      IntStream.range(0, NODES).filter(n -> !silent[n]).forEach(this::report);
      lateness.judge(plan, nowMs).stream().map(Member::url).forEach(slow::add);
    }
    return slow;
  }

  private void report(int node) {
    Map<String, Long> calls = new HashMap<>();
    IntStream.range(0, NODES)
        .filter(other -> other != node)
        .forEach(other -> calls.put(urls.get(other), callsMs[node][other]));
    Usage usage = new Usage(loads[node], busy);
    Member from = Model.member(urls.get(node));
    lateness.add(
        new Pace(from, usage, waitsMs[node], calls, onProbation[node], catchingUp[node]), nowMs);
  }
}
