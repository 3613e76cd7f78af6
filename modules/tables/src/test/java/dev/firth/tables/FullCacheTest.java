package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node whose cache holds only the table that it used last. */
final class FullCacheTest {
  @Test
  void aRescueThatWaitsForAnotherBucketOutlastsItsCachedHead() {
    TestCluster cluster = new TestCluster(1, 1);
    StreamTable table = cluster.create(2);
    Map<String, String> keyed = Map.of("firth.bucket-key", "robot");
    cluster.node(0).call("POST", "v1/namespaces/fleet/tables", TestCluster.creation("b", keyed));
    cluster.commit(0, table, cluster.flush(table, 0, 0, 1));
    cluster.node(0).paused = true;
    cluster.memoryBytes = 1;
    cluster.unoffered.put(1, cluster.loop.wallMs() - 1);
    TestNode heir = new TestNode(cluster, 1);
    cluster.nodes.add(heir);

    // The store's clock has been set back since the dead node dated its rows.
    Flush rows = cluster.flush(table, 0, 1, 2, cluster.loop.wallMs() + 3_600_000);
    var rescued =
        heir.tables.streams().rescue(table.ref(), List.of(rows), "node-0", BucketLogs.Ends.NONE);
    long endMs = cluster.loop.nowMs() + 6_000;
    while (cluster.loop.nowMs() < endMs) {
      if (endMs - cluster.loop.nowMs() < 2_500 && cluster.unoffered.remove(1) != null) {
        assertThat(rescued).isNotDone();
      }
      cluster.loop.advance(500);
      cluster.loop.await(heir.tables.streams().load(new TableName("fleet", "b")));
    }

    assertThat(rescued).isCompleted();
    assertThat(rescued.join().orElseThrow().committed()).containsExactly(2L, 0L);
  }
}
