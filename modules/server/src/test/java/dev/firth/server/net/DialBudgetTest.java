package dev.firth.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.server.peer.NettyPeers;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DialBudgetTest {
  private final ManualLoop loop = new ManualLoop(0);
  private final List<String> dialled = new ArrayList<>();
  private final NettyPeers peers =
      new NettyPeers(
          loop,
          (url, _, _) -> {
            dialled.add(url);
            return url.startsWith("dead")
                ? CompletableFuture.failedFuture(new IOException("Connection refused"))
                : CompletableFuture.completedFuture(new EmbeddedChannel());
          },
          new EmbeddedChannel().eventLoop());

  @Test
  void manyDeadNodesShareOneBudgetAndHoldUpNoLiveOne() {
    callTheDead(300, 10);
    dialled.clear();
    callTheDead(300, 2_000);

    assertThat(dialled).hasSizeLessThanOrEqualTo(2 * 200 + 1);
    assertThat(dialled.stream().distinct()).hasSize(300);
    assertThat(peers.canForward("live")).isCompletedWithValue(true);
  }

  @Test
  void oneDeadNodeIsDialledAFewTimesASecond() {
    callTheDead(1, 2_000);

    assertThat(dialled).hasSizeBetween(8, 10);
  }

  private void callTheDead(int nodes, long forMs) {
    for (long ms = 0; ms < forMs; ms += 10) {
      for (int node = 0; node < nodes; node++) {
        Futures.on(peers.call("dead-" + node, "probe", new byte[0], 100), _ -> {}, _ -> {});
      }
      loop.advance(10);
    }
  }
}
