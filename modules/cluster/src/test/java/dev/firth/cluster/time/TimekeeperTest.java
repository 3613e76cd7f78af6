package dev.firth.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import io.netty.buffer.Unpooled;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimekeeperTest {
  private final ManualLoop machine = new ManualLoop(0);
  private long storeLeadMs;

  @ParameterizedTest
  @ValueSource(longs = {-86_400_007, -43, 43, 300_007})
  void theTimeIsTheStoresFromTheStart(long leadMs) {
    storeLeadMs = leadMs;

    assertThat(started(this::storeMs, true).wallMs()).isCloseTo(storeMs(), within(3L));
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_007, 43, 3_600_007})
  void theKeeperFollowsAJumpOfTheStoresClock(long leadMs) {
    ClusterClock clock = started(this::storeMs, true);
    machine.advance(60_000);

    storeLeadMs = leadMs;
    machine.advance(16_000 + 2_000 + ClusterClock.NOTICE_MS);

    assertThat(clock.wallMs()).isCloseTo(storeMs(), within(3L));
  }

  @Test
  void aFewSecondsAreLostWithoutGoingBack() {
    ClusterClock clock = started(this::storeMs, true);
    storeLeadMs = -5_007;

    for (int step = 0; step < 90_000; step++) {
      long beforeMs = clock.wallMs();
      machine.advance(1);
      assertThat(clock.wallMs()).isGreaterThanOrEqualTo(beforeMs);
    }

    assertThat(clock.wallMs()).isCloseTo(storeMs(), within(3L));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 999})
  void aRightClockIsKeptWhicheverWayTheStoreRoundsToSeconds(long upMs) {
    ClusterClock clock = started(() -> (storeMs() + upMs) / 1_000 * 1_000, true);
    machine.advance(60_000);

    assertThat(clock.wallMs()).isEqualTo(machine.wallMs());
  }

  @Test
  void theTimeIsSteadyThoughTheStoresMachinesDisagree() {
    int[] stamps = {0};
    ClusterClock clock = started(() -> storeMs() + 7 + (stamps[0]++ % 7 < 3 ? 0 : 5_000), true);
    long leadMs = clock.wallMs() - machine.nowMs();

    for (int second = 0; second < 600; second++) {
      machine.advance(1_000);
      assertThat(clock.wallMs() - machine.nowMs()).isEqualTo(leadMs);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void theTimeIsSteadyThoughEachStampComesFromEitherMachineAtRandom(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ClusterClock clock = started(() -> storeMs() + 7 + (random.nextBoolean() ? 5_000 : 0), true);
    long leadMs = clock.wallMs() - machine.nowMs();

    for (int second = 0; second < 3_600; second++) {
      machine.advance(1_000);
      assertThat(clock.wallMs() - machine.nowMs()).isEqualTo(leadMs);
    }
  }

  @Test
  void theKeeperFollowsAStoreWhoseMachinesAgreeAgain() {
    boolean[] divided = {true};
    ClusterClock clock =
        started(() -> storeMs() + (divided[0] && machine.random().nextBoolean() ? 5_000 : 0), true);
    machine.advance(600_000);

    divided[0] = false;
    storeLeadMs = 60_007;
    machine.advance(60_000);

    assertThat(clock.wallMs()).isCloseTo(storeMs(), within(3L));
  }

  @ParameterizedTest
  @ValueSource(longs = {-5_007, -703, 703, 5_007})
  void aNewcomerTakesTheClustersTimeAndDoesNotMoveIt(long errorMs) {
    ClusterClock cluster = started(this::storeMs, true);
    machine.advance(10_000);
    ClusterClock newcomer = started(() -> storeMs() + errorMs, false);

    cluster.hear(newcomer.time());
    newcomer.hear(cluster.time(), machine.nowMs());

    assertThat(cluster.wallMs()).isEqualTo(storeMs());
    assertThat(newcomer.wallMs()).isCloseTo(storeMs(), within(1L));
  }

  @Test
  void aNodeThatHasKeptItsOwnTimeYieldsToAnOlderCluster() {
    ClusterClock cluster = started(this::storeMs, true);
    machine.advance(10_000);
    ClusterClock loner = started(() -> storeMs() + 5_007, true);
    machine.advance(10_000);

    cluster.hear(loner.time(), machine.nowMs());
    loner.hear(cluster.time(), machine.nowMs());

    assertThat(cluster.wallMs()).isEqualTo(storeMs());
    assertThat(loner.wallMs()).isCloseTo(storeMs(), within(1L));
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 300})
  void aNewcomerFarFromItsPeersTakesTheirTimeToo(long tripMs) {
    ClusterClock cluster = started(this::storeMs, true);
    machine.advance(10_000);
    ClusterClock newcomer = started(() -> storeMs() + 5_007, false);

    for (int probe = 0; probe < 30; probe++) {
      long askedMs = machine.nowMs();
      machine.advance(tripMs / 2);
      ClusterClock.Time told = cluster.time();
      machine.advance(tripMs / 2);
      newcomer.hear(told, askedMs);
    }

    assertThat(newcomer.wallMs()).isCloseTo(cluster.wallMs(), within(tripMs / 2));
  }

  @Test
  void nodesThatHaveHeardOfASettingFollowItAtOneMoment() {
    ClusterClock keeper = started(this::storeMs, true);
    ClusterClock other = started(this::storeMs, false);
    machine.advance(10_000);
    storeLeadMs = 60_007;

    for (int step = 0; step < 30_000; step++) {
      if (step % 2_000 == 0) {
        other.hear(keeper.time(), machine.nowMs());
      }
      long beforeMs = keeper.wallMs();
      machine.advance(1);
      assertThat(other.wallMs()).isBetween(beforeMs, keeper.wallMs());
    }

    assertThat(other.wallMs()).isCloseTo(storeMs(), within(3L));
  }

  @Test
  void aTimeThatWasLongOnItsWaySetsNothingBack() {
    ClusterClock keeper = started(this::storeMs, true);
    ClusterClock other = started(this::storeMs, false);
    machine.advance(10_000);
    ClusterClock.Time told = keeper.time();
    long askedMs = machine.nowMs();
    machine.advance(5_000);

    other.hear(told);
    other.hear(told, askedMs);
    assertThat(other.wallMs()).isEqualTo(keeper.wallMs());
    other.hear(keeper.time(), machine.nowMs());
    other.hear(told, askedMs);

    assertThat(other.wallMs()).isCloseTo(keeper.wallMs(), within(1L));
  }

  @Test
  void aSlowFirstReadingDoesNotVouchForAMachineThatIsAhead() {
    storeLeadMs = -1_507;
    long stalledUntilMs = machine.nowMs() + 2_500;
    Store memory = new MemoryStore(this::storeMs);
    InvocationHandler stalling =
        (_, method, args) ->
            method.getName().equals("putIf")
                ? machine
                    .sleep(Math.max(0, stalledUntilMs - machine.nowMs()))
                    .thenCompose(_ -> memory.putIf((String) args[0], null, Unpooled.EMPTY_BUFFER))
                : method.invoke(memory, args);
    Store store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, stalling);
    ClusterClock clock = new ClusterClock(machine);

    machine.await(new Timekeeper(machine, new Storage(machine, store), clock, () -> true).start());

    assertThat(clock.wallMs()).isCloseTo(storeMs(), within(400L));
  }

  private long storeMs() {
    return machine.wallMs() + storeLeadMs;
  }

  private ClusterClock started(LongSupplier stamps, boolean keeps) {
    ClusterClock clock = new ClusterClock(machine);
    Storage storage = new Storage(machine, new MemoryStore(stamps));
    machine.advance(1);
    machine.await(new Timekeeper(machine, storage, clock, () -> keeps).start());
    return clock;
  }
}
