package dev.firth.cluster.flush;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FlushQueueTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final FlushQueue queue = new FlushQueue(loop, () -> Long.MAX_VALUE);

  @Test
  void aFlushShowsThatItsNodeIsBehindUntilOneOfItsSizeOvertakesIt() {
    var _ = start(1_000);
    loop.advance(2_000);

    start(10).complete(null);
    assertThat(queue.waitMs()).isEqualTo(2_000);

    start(800).complete(null);
    assertThat(queue.waitMs()).isZero();
  }

  private CompletableFuture<Void> start(long cost) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    var _ = queue.run(cost, loop.nowMs(), () -> stored);
    return stored;
  }
}
