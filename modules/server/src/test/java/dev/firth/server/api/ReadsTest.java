package dev.firth.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.server.auth.Caller;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ReadsTest {
  private static final long STORE_MS = 160;

  private final ManualLoop loop = new ManualLoop(1);
  private final Reads reads = new Reads(loop, 16 << 20);
  private int started;

  @ParameterizedTest
  @EnumSource
  void readsOfAStuckTableHoldUpAnothersOnlyForAMoment(Reads.Kind kind) {
    CompletableFuture<Void> repair = new CompletableFuture<>();
    List<CompletableFuture<Void>> stuck = many(1_000, _ -> read(kind, "stuck", () -> repair));

    CompletableFuture<Void> well = read(kind, "well", Futures::done);
    loop.advance(1_100);

    assertThat(well).isCompleted();
    repair.complete(null);
    loop.advance(1);
    assertThat(stuck).allSatisfy(load -> assertThat(load).isCompleted());
  }

  @Test
  void readsThatWaitForAVersionHoldUpNoOthers() {
    ApiRequest request =
        new ApiRequest("GET", List.of("idle"), Map.of(), Map.of(), new byte[0], Caller.NOBODY);
    for (int i = 0; i < 1_000; i++) {
      var _ =
          reads.run(
              Reads.Kind.LOAD,
              request.path(),
              request,
              endTurn -> {
                endTurn.run();
                return new CompletableFuture<>();
              });
    }
    CompletableFuture<Void> plain = read(Reads.Kind.LOAD, "idle", Futures::done);
    loop.advance(1);

    assertThat(plain).isCompleted();
  }

  @Test
  void aStuckTableCannotTakeAllTheMemory() {
    for (int i = 0; i < 20_000; i++) {
      var _ = read(Reads.Kind.LOAD, "stuck", CompletableFuture::new);
      loop.advance(1);
    }
    CompletableFuture<Void> well = read(Reads.Kind.LOAD, "well", Futures::done);
    loop.advance(1);
    assertThat(well).isCompleted();
  }

  @Test
  void aFewLoadsWaitOutALongStallOfTheirTable() {
    CompletableFuture<Void> repair = new CompletableFuture<>();
    List<CompletableFuture<Void>> loads = many(30, _ -> read(Reads.Kind.LOAD, "t", () -> repair));
    loop.advance(14_000);
    repair.complete(null);
    loop.advance(1);
    assertThat(loads).allSatisfy(load -> assertThat(load).isCompleted());
  }

  @Test
  void aBurstWaitsAndIsAnsweredWhole() {
    List<CompletableFuture<Void>> loads =
        many(5_000, i -> read(Reads.Kind.LOAD, "t" + i, () -> loop.sleep(STORE_MS)));
    loop.advance(4_000);
    assertThat(loads).allSatisfy(load -> assertThat(load).isCompleted());
  }

  @Test
  void nothingIsStartedForASenderThatHasHungUp() {
    CompletableFuture<Void> load = read(Reads.Kind.LOAD, "t", () -> true, Futures::done);
    loop.advance(1);
    assertThat(load).isCompletedExceptionally();
    assertThat(started).isZero();
  }

  /** Senders give up after a second. The last column is 95% of what the slots allow. */
  @ParameterizedTest
  @CsvSource({"LOAD, 3000, 1520", "LOAD, 1, 1520", "OTHER, 3000, 380", "OTHER, 1, 380"})
  void overloadDoesNotLowerGoodput(Reads.Kind kind, int tables, int leastPerS) {
    int[] inTime = {0};
    for (int i = 0; i < 5 * 12_000; i++) {
      long giveUpMs = loop.nowMs() + 1_000;
      boolean counted = i >= 5 * 7_000;
      BooleanSupplier gone = () -> loop.nowMs() > giveUpMs;
      var _ =
          read(kind, "t" + i % tables, gone, () -> loop.sleep(STORE_MS))
              .thenRun(() -> inTime[0] += counted && !gone.getAsBoolean() ? 1 : 0);
      if (i % 5 == 4) {
        loop.advance(1);
      }
    }
    loop.advance(1_000);
    assertThat(inTime[0] / 5).isGreaterThanOrEqualTo(leastPerS);
  }

  @Test
  void aStoreThatStallsGetsFewMoreReads() {
    for (int i = 0; i < 5_000; i++) {
      var _ = read(Reads.Kind.LOAD, "t" + i, CompletableFuture::new);
      loop.advance(1);
    }
    assertThat(started).isBetween(400, 520);
  }

  private static List<CompletableFuture<Void>> many(
      int count, IntFunction<CompletableFuture<Void>> read) {
    return IntStream.range(0, count).mapToObj(read).toList();
  }

  private CompletableFuture<Void> read(
      Reads.Kind kind, String table, Supplier<CompletableFuture<Void>> work) {
    return read(kind, table, () -> false, work);
  }

  private CompletableFuture<Void> read(
      Reads.Kind kind, String table, BooleanSupplier gone, Supplier<CompletableFuture<Void>> work) {
    ApiRequest request =
        new ApiRequest("GET", List.of(table), Map.of(), Map.of(), new byte[0], Caller.NOBODY, gone);
    return reads.run(
        kind,
        request.path(),
        request,
        _ -> {
          started++;
          return work.get();
        });
  }
}
