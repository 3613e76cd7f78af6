package dev.firth.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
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
  private final JsonBodies bodies = new JsonBodies(loop, 64 << 20);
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
  @ExpectedToFail(
      value = "The stuck call keeps its room, and the spare room is too small",
      withExceptions = AssertionError.class)
  void aVeryLargeCallDoesNotWaitForAStuckOneOfNearlyTheLimit() {
    var _ = call("stuck", 21_000_000, repair);

    assertThat(call("well", 4_000_000, Futures.done())).isCompleted();
  }

  private CompletableFuture<Void> call(String table, int bytes, CompletableFuture<Void> work) {
    byte[] body = ('"' + "x".repeat(bytes) + '"').getBytes(UTF_8);
    CompletableFuture<Void> call = bodies.parsing(List.of(table), body, 1, () -> work);
    loop.advance(1);
    return call;
  }
}
