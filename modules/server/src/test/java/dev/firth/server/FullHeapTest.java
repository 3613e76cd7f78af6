package dev.firth.server;

import static dev.firth.runtime.MemoryUse.BUNDLED_WRITES;
import static dev.firth.runtime.MemoryUse.CONNECTIONS;
import static dev.firth.runtime.MemoryUse.FOLLOWED_ROWS;
import static dev.firth.runtime.MemoryUse.KAFKA_ANSWERS;
import static dev.firth.runtime.MemoryUse.SCHEMAS;
import static dev.firth.runtime.MemoryUse.WRITE_IDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.TableWriter;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.MemoryUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FullHeapTest {
  /** An eighth of what a test's node may cache of its tables. */
  private static final long LEAST_BYTES = 2 << 20;

  @Test
  void cachedTablesMakeWayForOtherStateAndAreReadAgain() throws Exception {
    String note = "n".repeat(100_000);
    try (TestCluster cluster = new TestCluster(1, null)) {
      HeapBudget heap = cluster.services().loop().heap();
      int tables = 0;
      for (; heap.used(MemoryUse.TABLES) < 2 * LEAST_BYTES; tables++) {
        cluster.createTable("a.t" + tables, 1);
        cluster.set("a", "t" + tables, "note", note);
      }

      heap.open(MemoryUse.CONNECTIONS).force(heap.heapBytes() / 100 * 60);
      while (heap.used(MemoryUse.TABLES) > LEAST_BYTES) {
        Thread.sleep(20);
      }

      for (int n = 0; n < tables; n++) {
        assertThat(cluster.send(0, "GET", path(n), "").text()).contains(note);
      }
      assertThat(cluster.write(0, "a.t0", "r:1", TestCluster.row("r", 1)).status()).isEqualTo(200);
    }
  }

  /** Each use is within its own limit. */
  @Test
  void smallWritesAndNewClientsAreRefusedWhileAllUsesTogetherFillTheHeap() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.createTable("a.t", 1);
      NodeServices node = cluster.services();
      HeapBudget heap = node.loop().heap();
      Map<MemoryUse, Integer> percents =
          Map.of(
              CONNECTIONS,
              19,
              SCHEMAS,
              25,
              WRITE_IDS,
              14,
              FOLLOWED_ROWS,
              5,
              BUNDLED_WRITES,
              20,
              KAFKA_ANSWERS,
              10);
      ClientSettings settings =
          ClientSettings.of(cluster.url(0)).withGiveUpAfter(Duration.ofSeconds(60));
      try (FirthClient client = FirthClient.connect(settings)) {
        TableWriter writer = client.table("a.t");
        writer.write("r:1", List.of(Map.of("robot", "r"))).join();
        List<HeapBudget.Claim> claims = new ArrayList<>();
        percents.forEach(
            (use, percent) -> {
              claims.add(heap.open(use));
              claims.getLast().force(heap.heapBytes() / 100 * percent);
            });
        // The node may have added up the uses amid these claims.
        while (heap.admitsSmall(MemoryUse.Kind.WRITING) || heap.admitsSmall(MemoryUse.Kind.STATE)) {
          Thread.sleep(5);
        }

        assertThatThrownBy(() -> node.intake().budget().open().grow(100))
            .hasMessageContaining("memory");
        assertThatThrownBy(() -> node.connections().seatCall(100, () -> {}))
            .hasMessageContaining("as many");
        var write = writer.write("r:2", List.of(Map.of("robot", "r")));
        while (!write.isDone() && !node.intake().stats().refusals().toString().contains("memory")) {
          Thread.sleep(20);
        }
        assertThat(write).isNotDone();

        claims.forEach(HeapBudget.Claim::release);
        assertThat(write.join().duplicateRows()).isZero();
      }
    }
  }

  private static String path(int table) {
    return "/iceberg/v1/namespaces/a/tables/t" + table;
  }
}
