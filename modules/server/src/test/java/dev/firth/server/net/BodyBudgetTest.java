package dev.firth.server.net;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.MemoryUse;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BodyBudgetTest {
  private static final int MB = 1 << 20;

  private long nowMs;
  private final BodyBudget budget = new BodyBudget(160L * MB, () -> nowMs);
  private final List<String> hungUp = new ArrayList<>();

  @Test
  void claimsOfAnySizeLeaveRoomForMuchSmallerOnes() {
    for (int size : List.of(30 * MB, MB, 32 << 10)) {
      assertThat(fillWith(size)).as("claims of %d bytes", size).isPositive();
    }
    budget.open().grow(1_000);
  }

  @Test
  void memoryIsTakenBackOnlyWhenShortAndOnlyFromClientsThatAreBehind() {
    BodyBudget.Claim dribbling = hold("dribbling", 30 * MB);
    BodyBudget.Claim steady = hold("steady", 30 * MB);
    hold("waiting for the node", 30 * MB).awaitClient(false);
    hold("small and silent", 1_000);
    for (int second = 0; second < 10; second++) {
      nowMs += 1_000;
      dribbling.moved(1_000);
      steady.moved(2 * MB);
    }
    budget.open().grow(MB);
    assertThat(hungUp).isEmpty();

    budget.open().grow(30 * MB);

    assertThat(hungUp).containsExactly("dribbling");
    assertThatThrownBy(() -> dribbling.grow(1)).isInstanceOf(FirthException.class);
    dribbling.release();
    assertThat(budget.used()).isEqualTo(91L * MB + 1_000);
  }

  @Test
  void aLoneClaimCanGrowToAnySizeWhileCachesFillTheHeap() {
    HeapBudget heap = new HeapBudget(480L * MB, () -> nowMs);
    heap.watch(MemoryUse.TABLES, () -> 300L * MB);
    BodyBudget shared = new BodyBudget(96L * MB, () -> nowMs, heap, MemoryUse.REQUESTS);
    BodyBudget.Claim claim = shared.open();

    for (int size = 1; size <= 70; size++) {
      claim.resize((long) size * MB);
    }

    assertThat(shared.used()).isEqualTo(70L * MB);
    assertThatThrownBy(() -> shared.open().grow(2 * MB)).isInstanceOf(FirthException.class);
  }

  /** Each sender starts again at once when it is refused, evicted or done. */
  @ParameterizedTest
  @CsvSource({"true, 20", "true, 60", "false, 20", "false, 60"})
  void uploadsKeepEndingHoweverManyArriveAtOnce(boolean announced, int seconds) {
    int atOnce = 128 / 4;
    for (int senders : List.of(50, 150, 400)) {
      assertThat(uploadsEnded(senders, announced, seconds))
          .as("of %d senders in five rounds", senders)
          .isGreaterThan(3 * atOnce);
      assertThat(budget.used()).isZero();
    }
  }

  private int uploadsEnded(int senders, boolean announced, int seconds) {
    int step = 4 * MB / seconds;
    BodyBudget.Claim[] claims = new BodyBudget.Claim[senders];
    int[] steps = new int[senders];
    int ended = 0;
    for (int second = 0; second <= 5 * seconds; second++, nowMs += 1_000) {
      for (int n = 0; n < senders; n++) {
        try {
          if (steps[n]++ == 0) {
            claims[n] = budget.openFor(() -> {});
            claims[n].expect(announced ? (long) step * seconds : -1);
          }
          if (announced) {
            claims[n].grow(step);
          } else {
            claims[n].growOpenEnded(step);
          }
          claims[n].moved(step);
          if (steps[n] < seconds) {
            continue;
          }
          ended++;
        } catch (FirthException _) {
          // It starts again.
        }
        claims[n].release();
        steps[n] = 0;
      }
    }
    Arrays.stream(claims).forEach(BodyBudget.Claim::release);
    return ended;
  }

  @Test
  void aPromiseHoldsBackOnlyLargeUploadsAndOnlyWhileItsSenderKeepsUp() {
    BodyBudget.Claim dribbling = promise("dribbling", 30 * MB);
    BodyBudget.Claim slow = promise("slow", 30 * MB);
    promise("silent", 30 * MB);
    promise("also silent", 29 * MB);
    assertThatThrownBy(() -> promise("fifth", 32 * MB)).isInstanceOf(FirthException.class);
    assertThat(budget.hasRoomToWait()).isTrue();
    budget.during(100L * MB, () -> completedFuture(null)).join();
    for (int second = 0; second < 10; second++) {
      nowMs += 1_000;
      dribbling.moved(1_000);
      slow.moved(200_000);
    }

    for (int n = 0; n < 3; n++, nowMs += 200) {
      promise("new", 30 * MB).awaitClient(false);
    }

    assertThat(hungUp).containsExactlyInAnyOrder("dribbling", "silent", "also silent");
  }

  @ParameterizedTest
  @CsvSource({"100000, true", "2000000, true", "2000000, false", "20000000, true"})
  void slowUploadsLeaveRoomForQuickOnesAndForExpanding(int slowBytes, boolean announced) {
    List<BodyBudget.Claim> slow = fillWithSlowUploads(slowBytes);

    for (int megabytes : List.of(1, 2, 4, 25)) {
      BodyBudget.Claim quick = budget.openFor(() -> hungUp.add("quick"));
      quick.expect(announced ? (long) megabytes * MB : -1);
      for (int step = 0; step < 4; step++, nowMs += 10) {
        if (announced) {
          quick.grow((long) megabytes * MB / 4);
        } else {
          quick.growOpenEnded((long) megabytes * MB / 4);
        }
      }
      quick.release();
      budget.during((long) megabytes * MB, () -> completedFuture(null)).join();
    }

    assertThat(hungUp).isEmpty();
    slow.forEach(BodyBudget.Claim::release);
    assertThat(budget.used()).isZero();
  }

  @Test
  void anUploadWithoutAPromiseIsRefusedAsSoonAsItProvesSlow() {
    List<BodyBudget.Claim> slow = fillWithSlowUploads(2 * MB);
    BodyBudget.Claim refused = promise("refused", 2 * MB);
    BodyBudget.Claim lucky = promise("lucky", 2 * MB);
    refused.grow(50_000);
    lucky.grow(50_000);
    nowMs += 1_000;

    assertThatThrownBy(() -> refused.grow(50_000)).isInstanceOf(FirthException.class);

    slow.getFirst().release();
    refused.release();
    lucky.grow(50_000);
    nowMs += 60_000;
    lucky.grow(2 * MB - 100_000);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing tells an upload of over four minutes from a sender that only holds memory",
      withExceptions = AssertionError.class)
  void anUploadOfTenMinutesKeepsItsRoomWhileOthersWantIt() {
    BodyBudget.Claim steady = promise("steady", 30 * MB);
    budget.open().grow(80 * MB);
    for (int second = 0; second < 600; second++, nowMs += 1_000) {
      steady.moved(30 * MB / 600);
      var _ = catchThrowable(() -> budget.open().expect(60 * MB));
    }

    assertThat(hungUp).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Slow uploads leave a quarter of the budget, which is too little on a small node",
      withExceptions = FirthException.class)
  void theLargestWriteFitsBesideSlowUploads() {
    fillWithSlowUploads(2 * MB);

    promise("largest", Limits.WRITE_BYTES).grow(Limits.WRITE_BYTES);

    assertThat(hungUp).isEmpty();
  }

  /** Each has all of its buffer, and is not yet behind. */
  private List<BodyBudget.Claim> fillWithSlowUploads(int bytes) {
    List<BodyBudget.Claim> begun = new ArrayList<>();
    for (int n = 0; n < budget.limit() / bytes; n++) {
      var _ = catchThrowable(() -> begun.add(promise("slow", bytes)));
    }
    nowMs += 1_000;
    begun.removeIf(claim -> catchThrowable(() -> claim.grow(bytes)) != null);
    return begun;
  }

  @Test
  @ExpectedToFail(
      value = "An upload that needs over four minutes is taken for one that dribbles",
      withExceptions = AssertionError.class)
  void someUploadsEndThoughEachTakesTenMinutes() {
    assertThat(uploadsEnded(150, true, 600)).as("uploads that ended").isPositive();
  }

  @Test
  void theLeastBudgetTakesTheLargestWriteCompressedAndExpanded() {
    BodyBudget least = new BodyBudget(BodyBudget.LEAST_BYTES, () -> nowMs);

    least.open().grow(Limits.WRITE_BYTES + MB);

    assertThatCode(() -> least.open().grow(Limits.WRITE_BYTES + MB)).doesNotThrowAnyException();
  }

  private BodyBudget.Claim promise(String name, int bytes) {
    BodyBudget.Claim claim = budget.openFor(() -> hungUp.add(name));
    claim.expect(bytes);
    return claim;
  }

  private BodyBudget.Claim hold(String name, int bytes) {
    BodyBudget.Claim claim = budget.openFor(() -> hungUp.add(name));
    claim.grow(bytes);
    return claim;
  }

  private int fillWith(int bytes) {
    for (int count = 0; ; count++) {
      try {
        budget.open().grow(bytes);
      } catch (FirthException _) {
        return count;
      }
    }
  }
}
