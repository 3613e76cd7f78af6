package dev.firth.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Loop;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.MemoryUse;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Calls that wait for a stuck table leave room for those about other tables. */
class JsonRoomTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final HeapBudget heap = new HeapBudget(480 << 20, loop::nowMs);
  private final Loop withHeap =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(),
              new Class<?>[] {Loop.class},
              (_, method, arguments) ->
                  method.getName().equals("heap") ? heap : method.invoke(loop, arguments));
  private final JsonBodies bodies = new JsonBodies(withHeap, 64 << 20);
  private final CompletableFuture<Void> repair = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(ints = {4_000, 300_000, 2_000_000})
  void anotherTablesCallDoesNotWait(int bytes) {
    List<CompletableFuture<Void>> stuck = new ArrayList<>();
    for (int i = 0; i < Math.min(2_000, 40_000_000 / bytes); i++) {
      stuck.add(call("stuck", bytes, repair));
    }

    assertThat(call("well", bytes, Futures.done())).isCompleted();

    repair.complete(null);
    loop.advance(1);
    assertThat(stuck).allMatch(CompletableFuture::isDone);
  }

  @Test
  void aLargeCallDoesNotWaitForAStuckOneOfNearlyTheLimit() {
    var _ = call("stuck", 21_000_000, repair);

    assertThat(call("well", 2_000_000, Futures.done())).isCompleted();
  }

  @Test
  void aVeryLargeCallDoesNotWaitForAStuckOneOfNearlyTheLimit() {
    var _ = call("stuck", 21_000_000, repair);

    assertThat(call("well", 4_000_000, Futures.done())).isCompleted();
  }

  @Test
  @ExpectedToFail(
      value = "The stuck call keeps its memory, and the heap has no more",
      withExceptions = AssertionError.class)
  void norDoesItOnANodeWhoseHeapIsShort() {
    var _ = call("stuck", 21_000_000, repair);
    var _ = call("also stuck", 2_000_000, repair);
    heap.open(MemoryUse.TABLES).force(200 << 20);

    CompletableFuture<Void> well = call("well", 4_000_000, Futures.done());
    loop.advance(60_000);
    assertThat(well).isCompleted();
  }

  private CompletableFuture<Void> call(String table, int bytes, CompletableFuture<Void> work) {
    byte[] body = ('"' + "x".repeat(bytes) + '"').getBytes(UTF_8);
    CompletableFuture<Void> call = bodies.parsing(List.of(table), body, 1, () -> work);
    loop.advance(1);
    return call;
  }
}
