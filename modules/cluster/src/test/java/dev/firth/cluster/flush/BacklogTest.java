package dev.firth.cluster.flush;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.cluster.log.Entry;
import dev.firth.cluster.log.LogWriter;
import dev.firth.cluster.log.Section;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final int MB = 1 << 20;

  private final ManualLoop loop = new ManualLoop(1);
  private final HoldingStore store = new HoldingStore(loop);
  private final Context context = Fixtures.context(loop, store, "writer");
  private final LogWriter log = new LogWriter(context, () -> true, Section::release);
  private final Backlog backlog = new Backlog(context, log);
  private final TableFlusher flooded = new TableFlusher(context, null, backlog);
  private final TableFlusher quiet = new TableFlusher(context, null, backlog);

  @Test
  void lateUploadsRefuseTheFloodedTableAndNotTheQuietOne() {
    flooded.charge(50 * MB);
    quiet.charge(10_000);
    CompletableFuture<Void> uploads = new CompletableFuture<>();
    var _ = backlog.uploads().start(1, loop.nowMs(), () -> uploads);
    pass(1_500);
    assertThat(backlog.objection(flooded)).as("one slow upload is only bad luck").isNull();

    var _ = backlog.uploads().start(1, loop.nowMs(), () -> uploads);
    pass(1_500);
    assertThat(backlog.objection(flooded)).contains("behind");
    assertThat(backlog.objection(quiet)).isNull();

    uploads.complete(null);
    pass(100);
    assertThat(backlog.objection(flooded)).isNull();
    assertThat(backlog.strained()).isTrue();
    pass(11_000);
    assertThat(backlog.strained()).isFalse();
  }

  @Test
  void aBurstIsTakenOnlyAsFastAsTheLogHasBeenStoring() {
    store.hold("logs/");
    int first = fill();
    store.release();
    pass(200);
    store.hold("logs/");
    int second = fill();
    store.release();
    pass(200);

    assertThat(first).isBetween(60, 70);
    assertThat(second).isBetween(2 * first - 2, 2 * first + 2);
  }

  @Test
  void aNodeStaysStrainedWhileItsWindowHoldsWritesBack() {
    CompletableFuture<Void> late = new CompletableFuture<>();
    var _ = backlog.uploads().start(1, loop.nowMs(), () -> late);
    pass(3_000);
    late.complete(null);
    pass(100);

    for (int round = 0; round < 16; round++) {
      store.hold("logs/");
      assertThat(fill()).isLessThan(20);
      pass(800);
      assertThat(backlog.behind()).isFalse();
      store.release();
      pass(150);
      pass(1_100);
    }
  }

  @Test
  void onAFullLinkALesserFloodIsRefusedToo() {
    flooded.charge(200 * MB);
    TableFlusher lesser = new TableFlusher(context, null, backlog);
    lesser.charge(5 * MB);
    quiet.charge(MB);
    var _ = backlog.uploads().start(1, loop.nowMs(), CompletableFuture::new);
    pass(3_000);

    assertThat(backlog.objection(lesser)).contains("behind");
    assertThat(backlog.objection(quiet)).isNull();
  }

  @Test
  void theLogYieldsTheLinkToLateUploads() {
    var _ = backlog.uploads().start(1, loop.nowMs(), CompletableFuture::new);
    pass(3_000);
    store.hold("logs/");
    for (int i = 0; i < 5; i++) {
      append();
      pass(70);
    }

    assertThat(log.openSlot()).isEqualTo(2);
    store.release();
    pass(200);
    assertThat(log.position()).isEqualTo(3);
  }

  @Test
  void aLargeFlushWaitsForLateUploadsUntilItsOwnRowsAreOld() {
    CompletableFuture<Void> late = new CompletableFuture<>();
    var _ = backlog.uploads().start(1, loop.nowMs(), () -> late);
    pass(3_000);
    CompletableFuture<Void> first = backlog.uploads().start(8 * MB, loop.nowMs(), Futures::done);
    assertThat(backlog.uploads().start(1_000, loop.nowMs(), Futures::done)).isDone();
    pass(2_000);
    CompletableFuture<Void> second = backlog.uploads().start(8 * MB, loop.nowMs(), Futures::done);
    pass(3_900);
    assertThat(first).isNotDone();

    pass(200);
    assertThat(first).isDone();
    assertThat(second).isNotDone();
    late.complete(null);
    pass(100);
    assertThat(second).isDone();
  }

  /** Reviews stop with the incarnation, and only its upload releases a flush's files. */
  @Test
  void aDeferredFlushLeavesThoughNothingReviewsTheBacklog() {
    var _ = backlog.uploads().start(1, loop.nowMs(), CompletableFuture::new);
    pass(3_000);
    CompletableFuture<Void> deferred = backlog.uploads().start(8 * MB, loop.nowMs(), Futures::done);
    assertThat(deferred).isNotDone();

    loop.advance(6_000);

    assertThat(deferred).isDone();
  }

  @Test
  void deferredFlushesLeaveOldestFirstAndTwoForEachThatEnds() {
    CompletableFuture<Void> late = new CompletableFuture<>();
    var _ = backlog.uploads().start(8 * MB, loop.nowMs(), () -> late);
    pass(3_000);
    Map<Integer, CompletableFuture<Void>> startedByAgeMs = new HashMap<>();
    for (int ageMs : List.of(100, 400, 200, 300)) {
      Supplier<CompletableFuture<Void>> upload =
          () -> startedByAgeMs.computeIfAbsent(ageMs, _ -> new CompletableFuture<>());
      var _ = backlog.uploads().start(8 * MB, loop.nowMs() - ageMs, upload);
    }

    late.complete(null);
    pass(100);
    assertThat(startedByAgeMs).containsOnlyKeys(400);
    startedByAgeMs.get(400).complete(null);
    assertThat(startedByAgeMs).containsOnlyKeys(400, 300, 200);
  }

  @Test
  void tinyWritesAreRefusedByTheirNumberUntilTheirIdsAreStored() {
    Entry tiny = new Entry(0, 1, 0, 1, 0, 1, 0, "robot:1");
    long taken = 0;
    while (backlog.objection(flooded) == null) {
      for (int i = 0; i < 20_000; i++, taken++) {
        flooded.charge(log.append(TABLE, tiny, ByteBuffer.allocate(1)));
      }
      pass(100);
      backlog.measureReplay(0);
    }
    assertThat(taken).isBetween(1_500_000L, 2_000_000L);
    assertThat(backlog.bytes()).isLessThan(context.bufferBytes() / 10);
    assertThat(backlog.objection(quiet)).isNull();

    backlog.measureReplay(log.openSlot());
    assertThat(backlog.objection(flooded)).isNull();
  }

  @Test
  void aFillingBufferCutsFlushesSmallerBeforeItRefuses() {
    assertThat(backlog.flushBytes()).isEqualTo(32 * MB);

    flooded.charge(context.bufferBytes() * 5 / 8);

    assertThat(backlog.flushBytes()).isEqualTo(8 * MB);
    assertThat(backlog.objection(flooded)).isNull();
  }

  /** Appends megabytes until they are refused, and counts them. */
  private int fill() {
    int taken = 0;
    for (; backlog.objection(flooded) == null; taken++) {
      append();
    }
    return taken;
  }

  private void append() {
    Entry entry = new Entry(0, 1, 0, 1, 0, MB, 0, "id");
    flooded.charge(log.append(TABLE, entry, ByteBuffer.allocate(MB)));
  }

  private void pass(long ms) {
    loop.advance(ms);
    backlog.review();
  }
}
