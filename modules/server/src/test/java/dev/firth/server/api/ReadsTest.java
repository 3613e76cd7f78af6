package dev.firth.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadsTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final Reads reads = new Reads(loop);

  @Test
  void loadsOfAStuckTableHoldUpAnothersOnlyForAMoment() {
    CompletableFuture<Void> repair = new CompletableFuture<>();
    List<CompletableFuture<Void>> stuck =
        IntStream.range(0, 1_000).mapToObj(_ -> reads.run(List.of("stuck"), () -> repair)).toList();

    CompletableFuture<Void> well = reads.run(List.of("well"), Futures::done);
    loop.advance(1_100);

    assertThat(well).isCompleted();
    repair.complete(null);
    loop.advance(1);
    assertThat(stuck).allSatisfy(load -> assertThat(load).isCompleted());
  }
}
