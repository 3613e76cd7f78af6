package dev.firth.runtime;

import static dev.firth.runtime.MemoryUse.CALLS;
import static dev.firth.runtime.MemoryUse.CONVERSIONS;
import static dev.firth.runtime.MemoryUse.DECODING;
import static dev.firth.runtime.MemoryUse.MERGES;
import static dev.firth.runtime.MemoryUse.REQUESTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.MemoryUse.Kind;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
  private static final long MIB = 1 << 20;

  private final ManualLoop loop = new ManualLoop(1);

  /** That of a node of 1200m. Writes may fill 312 MiB of it, and others 240. */
  private final HeapBudget heap = new HeapBudget(480 * MIB, loop::nowMs);

  @ParameterizedTest
  @ValueSource(ints = {480, 819, 3_276, 24_576})
  void usesThatAllWantTheirLimitsFitInTheHeapTogether(int heapMib) {
    long heapBytes = heapMib * MIB;
    HeapBudget shared = new HeapBudget(heapBytes, loop::nowMs);
    shared.watch(MemoryUse.TABLES, () -> MemoryUse.TABLES.limit(heapBytes));
    List<MemoryUse> uses =
        Arrays.stream(MemoryUse.values())
            .filter(use -> use.kind() == Kind.WRITING || use.kind() == Kind.YIELDING)
            .toList();
    List<HeapBudget.Claim> claims = uses.stream().map(shared::open).toList();
    Random random = new Random(heapMib);
    long most = 0;
    for (int step = 0; step < 20_000; step++) {
      int next = random.nextInt(uses.size());
      long limit = Math.min(uses.get(next).limit(heapBytes), CALLS.limit(heapBytes));
      var _ = claims.get(next).tryResize(limit / 2 * random.nextInt(3));
      most = Math.max(most, Arrays.stream(MemoryUse.values()).mapToLong(shared::used).sum());
      loop.advance(500);
    }
    assertThat(most).isBetween(heapBytes / 100 * 60, heapBytes / 100 * 85);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cachesShrinkOnlyWhenAllStateTogetherIsTooLarge(boolean allAreFull) {
    Map<MemoryUse, Long> held = new EnumMap<>(MemoryUse.class);
    List<MemoryUse> caches = List.of(MemoryUse.TABLES, MemoryUse.FOLLOWED_FILES);
    List<MemoryUse> others = List.of(MemoryUse.CONNECTIONS, MemoryUse.SCHEMAS);
    for (MemoryUse use : MemoryUse.values()) {
      boolean full = caches.contains(use) || (allAreFull && others.contains(use));
      held.put(use, full ? use.limit(480 * MIB) : 0);
      heap.watch(use, () -> held.get(use));
    }
    HeapBudget.Shrinkable both =
        share -> caches.forEach(use -> held.put(use, (long) (share * use.limit(480 * MIB))));
    heap.add(both);

    try {
      heap.shrinkCaches();
    } finally {
      Reference.reachabilityFence(both);
    }

    assertThat(held.get(MemoryUse.TABLES))
        .isEqualTo(MemoryUse.TABLES.limit(480 * MIB) / (allAreFull ? 4 : 1));
  }

  @Test
  void theSharesOfDirectMemoryFit() {
    long direct = heap.heapBytes();
    // Large claims get three quarters of these two, and may lie in sockets' buffers.
    long network = (REQUESTS.limit(direct) + MemoryUse.KAFKA_ANSWERS.limit(direct)) / 4 * 3;

    assertThat(
            Arrays.stream(MemoryUse.values())
                .filter(use -> use.kind() == Kind.DIRECT)
                .mapToLong(use -> use.limit(direct))
                .sum())
        .isLessThan(direct - network);
  }

  @Test
  void readersAreRefusedBeforeWritesAndSmallWorkNever() {
    heap.watch(REQUESTS, () -> 200 * MIB);

    assertThat(heap.runOrRefuse(DECODING, 50 * MIB, Futures::done)).isCompletedExceptionally();
    assertThat(heap.open(CONVERSIONS).tryResize(111 * MIB)).isTrue();
    assertThat(heap.open(CONVERSIONS).tryResize(2 * MIB)).isFalse();
    assertThat(heap.runOrRefuse(DECODING, MIB, Futures::done)).isCompleted();
    assertThat(heap.used(DECODING)).isZero();
  }

  @Test
  void readersLeaveRoomForAWriteThatWasRefused() {
    heap.watch(DECODING, () -> 200 * MIB);
    assertThat(heap.hasRoom(DECODING, 10 * MIB)).isTrue();

    assertThat(heap.hasRoom(CONVERSIONS, 128 * MIB)).isFalse();

    assertThat(heap.hasRoom(DECODING, 10 * MIB)).isFalse();
    loop.advance(HeapBudget.RESEND_MS);
    assertThat(heap.hasRoom(DECODING, 10 * MIB)).isTrue();
  }

  @Test
  void fullCachesLetLargeWorkThroughOneAtATime() {
    heap.watch(MemoryUse.TABLES, () -> 250 * MIB);

    assertThat(heap.open(CONVERSIONS).tryResize(128 * MIB)).isTrue();
    assertThat(heap.open(CONVERSIONS).tryResize(2 * MIB)).isFalse();
  }

  @Test
  void workThatHasWaitedTurnsWritesAwayUntilItHasRoom() {
    HeapBudget.Claim writes = heap.open(CONVERSIONS);
    writes.force(250 * MIB);
    CompletableFuture<Void> merge = heap.runWhenRoom(loop, MERGES, 80 * MIB, Futures::done);
    assertThat(heap.hasRoom(REQUESTS, 10 * MIB)).isTrue();

    loop.advance(HeapBudget.YIELD_MS);
    assertThat(merge).isNotDone();
    assertThat(heap.hasRoom(REQUESTS, 10 * MIB)).isFalse();

    writes.force(200 * MIB);
    loop.advance(100);
    assertThat(merge).isCompleted();
    assertThat(heap.used(MERGES)).isZero();
  }

  /** Writes may be waiting for the very merge, as their table is paused until it is compacted. */
  @Test
  void workThatNeverGetsRoomStartsInTheEndOneAtATime() {
    heap.watch(MemoryUse.WAITING_WRITES, () -> 300 * MIB);

    CompletableFuture<Void> first = heap.runWhenRoom(loop, MERGES, 40 * MIB, Futures::done);
    CompletableFuture<Void> second = heap.runWhenRoom(loop, MERGES, 40 * MIB, Futures::done);

    loop.advance(HeapBudget.YIELD_MS + HeapBudget.RESERVE_MS);
    assertThat(first).isCompleted();
    assertThat(second).isNotDone();

    loop.advance(2 * HeapBudget.RESERVE_MS);
    assertThat(second).isCompleted();
  }
}
