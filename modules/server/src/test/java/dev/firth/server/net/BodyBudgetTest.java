package dev.firth.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.MemoryUse;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
