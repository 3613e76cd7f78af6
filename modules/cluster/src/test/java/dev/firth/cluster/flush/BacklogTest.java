package dev.firth.cluster.flush;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.log.LogWriter;
import dev.firth.cluster.log.Section;
import dev.firth.ids.Digest;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final long MB = 1 << 20;
  private static final Share TINY =
      new Share(TABLE, 0, "robot:1", Place.ALONE, 0, 1, ByteBuffer.allocate(1));

  private final ManualLoop loop = new ManualLoop(1);
  private final HoldingStore store = new HoldingStore(loop);
  private final Context context = Fixtures.context(loop, store, "writer");
  private final LogWriter log = new LogWriter(context, () -> true, Section::release);
  private final Backlog backlog = new Backlog(context, log, () -> {});
  private final Backlog.Account flooded = backlog.openAccount();
  private final Backlog.Account quiet = backlog.openAccount();

  @Test
  void aNodeMayOweWhatItHasLatelyPaidAndABurst() {
    assertThat(backlog.room()).isEqualTo(64 * MB);
    flush(flooded, 64 * MB).complete(null);
    assertThat(backlog.room()).isEqualTo(128 * MB);
    flooded.owe(100 * MB);
    assertThat(backlog.room()).isEqualTo(28 * MB);

    pass(FlowLimits.DEBT_MS + 100);

    assertThat(backlog.room()).isEqualTo(-36 * MB);
  }

  @Test
  void slowFlushesHoldBackOnlyWhatWasNotPaidAndNeverTheQuietTable() {
    CompletableFuture<Void> slow = flush(flooded, 50 * MB);
    quiet.owe(10_000);
    pass(3_000);
    assertThat(backlog.room()).isEqualTo(14 * MB - 10_000);

    flooded.owe(14 * MB);
    assertThat(backlog.room()).isNegative();
    assertThat(flooded.withinShare()).isFalse();
    assertThat(quiet.withinShare()).isTrue();

    slow.complete(null);
    assertThat(backlog.room()).isEqualTo(100 * MB - 10_000);
  }

  @Test
  void oneSmallFlushThatIsStuckHoldsNobodyBack() {
    var _ = flush(quiet, MB);
    for (int i = 0; i < 50; i++) {
      flush(flooded, 5 * MB).complete(null);
      pass(200);
      assertThat(backlog.behind()).isFalse();
    }
  }

  @Test
  void twoLargeFlushesThatAreStuckHoldNoOtherBack() {
    flush(flooded, 200 * MB).complete(null);
    var _ = flush(flooded, 32 * MB);
    var _ = flush(flooded, 32 * MB);
    flooded.owe(32 * MB);

    assertThat(flooded.pay(32 * MB, loop.nowMs(), Futures::done)).isDone();
  }

  @Test
  void lateReadingLetsLittleBeGrantedButWhatHasBeenReadIsTaken() {
    flooded.reserve(20 * MB);
    assertThat(backlog.hasRoomInTransit()).isTrue();

    backlog.review(2 * FlowLimits.LOG_MS);

    assertThat(backlog.hasRoomInTransit()).isFalse();
    assertThat(backlog.room()).isEqualTo(44 * MB);
  }

  @Test
  void aLateLogShrinksTheWindowInProportion() {
    store.hold("logs/");
    log.append(TABLE, TINY, 1, 0, Digest.NONE, 0);
    pass(2 * FlowLimits.LOG_MS);
    assertThat(backlog.room()).isBetween(31 * MB, 33 * MB);

    store.release();
    pass(500);
    assertThat(backlog.room()).as("it opens gradually").isBetween(33 * MB, 40 * MB);
    pass(2_000);
    assertThat(backlog.room()).isEqualTo(64 * MB);
  }

  @Test
  void aVeryLateLogShrinksItFaster() {
    store.hold("logs/");
    log.append(TABLE, TINY, 1, 0, Digest.NONE, 0);
    pass(3 * FlowLimits.LOG_MS);

    assertThat(backlog.room()).isBetween(10 * MB, 12 * MB);
  }

  @Test
  void flushesThatMustWaitStartOldestFirst() {
    FlushQueue queue = new FlushQueue(loop, () -> 60 * MB);
    CompletableFuture<Void> first = new CompletableFuture<>();
    Futures.logFailure(queue.run(200 * MB, loop.nowMs(), () -> first), "A flush");
    Map<Integer, CompletableFuture<Void>> startedByAgeMs = new LinkedHashMap<>();
    for (int ageMs : List.of(100, 400, 200, 300)) {
      var _ =
          queue.run(
              30 * MB,
              loop.nowMs() - ageMs,
              () -> startedByAgeMs.computeIfAbsent(ageMs, _ -> new CompletableFuture<>()));
    }
    assertThat(startedByAgeMs).isEmpty();

    first.complete(null);
    loop.advance(1);
    assertThat(startedByAgeMs.keySet()).containsExactly(400, 300);
    startedByAgeMs.get(400).complete(null);
    loop.advance(1);
    assertThat(startedByAgeMs.keySet()).containsExactly(400, 300, 200);
  }

  @Test
  void onAFullLinkTheLogGetsNoRoomAndALesserFloodIsHeldBackToo() {
    var _ = flush(flooded, 200 * MB);
    Backlog.Account lesser = backlog.openAccount();
    lesser.owe(5 * MB);
    quiet.owe(MB);
    pass(3_000);

    assertThat(backlog.room()).isNegative();
    assertThat(lesser.withinShare()).isFalse();
    assertThat(quiet.withinShare()).isTrue();
  }

  /** Reviews stop with the incarnation, and only its upload releases a flush's rows. */
  @Test
  void aFlushWaitsForAStuckUploadOnlyUntilItsOwnRowsAreOldThoughNothingReviewsTheBacklog() {
    CompletableFuture<Void> stuck = flush(flooded, 200 * MB);
    loop.advance(3_000);
    CompletableFuture<Void> first = quiet.pay(8 * MB, loop.nowMs(), Futures::done);
    loop.advance(2_000);
    CompletableFuture<Void> second = quiet.pay(8 * MB, loop.nowMs(), Futures::done);
    loop.advance(3_900);
    assertThat(first).isNotDone();

    loop.advance(200);
    assertThat(first).isDone();
    assertThat(second).isNotDone();
    stuck.completeExceptionally(new IllegalStateException("The incarnation has ended"));
    loop.advance(1);
    assertThat(second).isDone();
  }

  @Test
  void tinyWritesUseUpTheRoomByTheirNumberUntilTheirIdsAreStored() {
    long taken = 0;
    while (backlog.room() > 0) {
      for (int i = 0; i < 20_000; i++, taken++) {
        flooded.hold(log.append(TABLE, TINY, 1, 0, Digest.NONE, 0).memoryBytes());
      }
      pass(100);
      backlog.measureReplay(0);
    }
    assertThat(taken).isBetween(1_500_000L, 2_000_000L);
    assertThat(backlog.bytes()).isLessThan(context.bufferBytes() / 10);
    assertThat(quiet.stopReason()).isNull();

    backlog.measureReplay(log.openSlot());
    assertThat(backlog.room()).isPositive();
  }

  @Test
  void aFillingWindowCutsFlushesSmallerBeforeItHoldsAnythingBack() {
    assertThat(backlog.flushEarly(31 * MB, 31 * MB, 100, 1_000)).isFalse();
    assertThat(backlog.flushEarly(32 * MB, 32 * MB, 100, 1_000)).isTrue();

    flooded.owe(50 * MB);

    assertThat(backlog.flushEarly(2 * MB, 2 * MB, 100, 1_000)).isTrue();
    assertThat(backlog.flushEarly(MB, MB, 100, 1_000)).isFalse();
    assertThat(backlog.room()).isPositive();
  }

  @Test
  void aShortageOfMemoryCutsFlushesByTheirBytesAndNotByTheirCost() {
    flooded.hold(context.bufferBytes() / 2 + 1);

    assertThat(backlog.flushEarly(MB, 8 * MB, 100, 1_000)).isFalse();
    assertThat(backlog.flushEarly(3 * MB, 3 * MB, 100, 1_000)).isTrue();
  }

  @Test
  void aTicksRowsLeaveNoScrapWhateverTheirRate() {
    for (long tickMb = 1; tickMb <= 200; tickMb++) {
      List<Long> flushes = flushesOfATick(tickMb * MB);

      assertThat(flushes).allMatch(bytes -> bytes <= 36 * MB);
      if (tickMb <= 26) {
        assertThat(flushes).hasSize(1);
      } else {
        assertThat(flushes).as("of %d MB", tickMb).allMatch(bytes -> bytes >= 10 * MB);
      }
    }
  }

  /** The sizes of the flushes that rows are cut into, if they come steadily in 60 segments. */
  private List<Long> flushesOfATick(long tickBytes) {
    List<Long> flushes = new ArrayList<>();
    long bytes = 0;
    long ageMs = 0;
    for (long leftMs = 1_785; leftMs > 0; leftMs -= 30) {
      bytes += tickBytes / 60;
      if (leftMs < 30 || backlog.flushEarly(bytes, bytes, ageMs, leftMs)) {
        flushes.add(bytes);
        bytes = 0;
      }
      ageMs = bytes == 0 ? 0 : ageMs + 30;
    }
    return flushes;
  }

  /** Starts a flush, which ends when the result is completed. */
  private CompletableFuture<Void> flush(Backlog.Account account, long cost) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    account.owe(cost);
    Futures.logFailure(account.pay(cost, loop.nowMs(), () -> end), "A flush");
    return end;
  }

  private void pass(long ms) {
    for (long left = ms; left > 0; left -= 100) {
      loop.advance(Math.min(left, 100));
      backlog.review(0);
    }
  }
}
