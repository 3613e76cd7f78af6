package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeLoadsTest {
  private static final int TABLES = 12;
  private static final int BYTES = 2 << 20;

  private final TestCluster cluster = new TestCluster(1, 1);

  /** A node that has read none of the large tables, nor one that has these properties. */
  private TestNode freshNode(Map<String, String> ofSmall) {
    cluster.node(0).call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet")));
    Map<String, String> properties = Map.of("note", "x".repeat(BYTES));
    for (int n = 0; n < TABLES; n++) {
      cluster
          .node(0)
          .call("POST", "v1/namespaces/fleet/tables", TestCluster.creation("t" + n, properties));
    }
    cluster
        .node(0)
        .call("POST", "v1/namespaces/fleet/tables", TestCluster.creation("small", ofSmall));
    cluster.memoryBytes = BYTES;
    return new TestNode(cluster, 0);
  }

  @Test
  void aWritersLookupWaitsForNoLoadsOfOtherTables() {
    TestNode fresh = freshNode(Map.of("firth.bucket-key", "robot", "notes", "x".repeat(100_000)));
    List<CompletableFuture<ApiResponse>> loads =
        IntStream.range(0, TABLES).mapToObj(n -> load(fresh, "t" + n)).toList();
    cluster.loop.advance(700);

    cluster.loop.await(fresh.tables.streams().load(new TableName("fleet", "small")));

    assertThat(loads).filteredOn(CompletableFuture::isDone).hasSizeLessThan(TABLES - 1);
  }

  @Test
  void loadsOfManyLargeTablesTakeTurns() {
    TestNode fresh = freshNode(Map.of());

    List<CompletableFuture<ApiResponse>> loads =
        IntStream.range(0, TABLES).mapToObj(n -> load(fresh, "t" + n)).toList();
    // This is time enough for a head and a file, but not for all the files one after another.
    cluster.loop.advance(700);

    assertThat(loads).filteredOn(CompletableFuture::isDone).hasSizeLessThan(TABLES);
    assertThat(cluster.loop.await(load(fresh, "small")).status()).isEqualTo(200);
    assertThat(loads).as("the small table did not wait").anyMatch(load -> !load.isDone());
    for (CompletableFuture<ApiResponse> load : loads) {
      assertThat(cluster.loop.await(load).body().length).isGreaterThan(BYTES);
    }
  }

  private static CompletableFuture<ApiResponse> load(TestNode node, String table) {
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", table);
    return node.tables
        .catalog()
        .handle(new ApiRequest("GET", path, Map.of(), Map.of(), new byte[0], Access.OPEN));
  }
}
