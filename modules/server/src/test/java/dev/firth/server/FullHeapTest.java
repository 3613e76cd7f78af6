package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.MemoryUse;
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

  private static String path(int table) {
    return "/iceberg/v1/namespaces/a/tables/t" + table;
  }
}
