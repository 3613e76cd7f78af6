package dev.firth.client;

import static dev.firth.client.FakeCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OtherFormsTest {
  private static final int REPEATS = 100;

  @Test
  void refusalsThatWaitTogetherShareALookup() throws Exception {
    ThreadPoolExecutor lookups = (ThreadPoolExecutor) TableCache.REFRESHER;
    CompletableFuture<Void> busy = new CompletableFuture<>();
    try (FakeCluster cluster = new FakeCluster(1)) {
      FirthClient client = FirthClient.connect(cluster.settings());
      TableWriter table = client.table(TABLE);
      cluster.refusals = share -> ErrorCode.CONFLICT;
      try {
        for (int n = 0; n < lookups.getMaximumPoolSize(); n++) {
          lookups.execute(busy::join);
        }
        for (int n = 0; n < REPEATS; n++) {
          CompletableFuture<?> unused = table.write("w:" + n, List.of(Map.of("robot", "r")));
        }
        while (lookups.getQueue().size() < REPEATS) {
          Thread.sleep(10);
        }
      } finally {
        busy.complete(null);
      }

      assertThatThrownBy(client::close).hasMessageContaining(REPEATS + " writes failed");
      assertThat(cluster.nodes.get(0).requests)
          .filteredOn(request -> request.contains("earlier"))
          .hasSizeBetween(1, REPEATS / 10);
    }
  }
}
