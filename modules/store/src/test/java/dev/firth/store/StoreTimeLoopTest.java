package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.firth.runtime.ManualLoop;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StoreTimeLoopTest {
  private final ManualLoop machine = new ManualLoop(0);
  private long storeLeadMs;

  @ParameterizedTest
  @ValueSource(longs = {-86_400_007, -43, 43, 300_007})
  void theTimeIsTheStoresFromTheStart(long leadMs) {
    storeLeadMs = leadMs;

    assertThat(started(this::storeMs).wallMs()).isCloseTo(storeMs(), within(3L));
  }

  @Test
  void aNodeInUseFollowsAJumpOfTheStoresClock() {
    StoreTimeLoop loop = started(this::storeMs);
    use(loop, 60_000);

    storeLeadMs = -3_600_007;
    use(loop, 17_000);

    assertThat(loop.wallMs()).isCloseTo(storeMs(), within(3L));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 999})
  void aRightClockIsKeptWhicheverWayTheStoreRoundsToSeconds(long upMs) {
    StoreTimeLoop loop = started(() -> (storeMs() + upMs) / 1_000 * 1_000);
    use(loop, 60_000);

    assertThat(loop.wallMs()).isEqualTo(machine.wallMs());
  }

  @Test
  @ExpectedToFail(
      value = "Whole seconds that may be rounded either way do not show so small an error",
      withExceptions = AssertionError.class)
  void aSmallErrorIsMendedThoughTheStoreTellsOnlySeconds() {
    storeLeadMs = 700;
    StoreTimeLoop loop = started(() -> storeMs() / 1_000 * 1_000);
    use(loop, 60_000);

    assertThat(loop.wallMs()).isCloseTo(storeMs(), within(200L));
  }

  @Test
  @ExpectedToFail(
      value = "Each reading may come from another machine, and overrules the last",
      withExceptions = AssertionError.class)
  void theTimeIsSteadyThoughTheStoresMachinesDisagree() {
    StoreTimeLoop loop =
        started(() -> machine.wallMs() + 7 + (machine.random().nextBoolean() ? 5_000 : 0));
    long leadMs = loop.wallMs() - loop.nowMs();

    for (int second = 0; second < 600; second++) {
      use(loop, 1_000);
      assertThat(loop.wallMs() - loop.nowMs()).isCloseTo(leadMs, within(200L));
    }
  }

  private long storeMs() {
    return machine.wallMs() + storeLeadMs;
  }

  private StoreTimeLoop started(LongSupplier stamps) {
    StoreTimeLoop loop = new StoreTimeLoop(machine, new MemoryStore(stamps));
    machine.advance(1);
    machine.await(loop.start());
    return loop;
  }

  private void use(StoreTimeLoop loop, long ms) {
    for (long endMs = loop.nowMs() + ms; loop.nowMs() < endMs; machine.advance(100)) {
      var _ = loop.wallMs();
    }
  }
}
