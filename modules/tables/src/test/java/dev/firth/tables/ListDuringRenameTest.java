package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Lists begin at every moment of a rename, in a namespace whose heads take a while to read. */
final class ListDuringRenameTest {
  private static final String TABLES = "v1/namespaces/fleet/tables";

  private final TestCluster cluster = new TestCluster(1, 2);

  @Test
  void aListShowsATableUnderExactlyOneName() {
    cluster.node(0).call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet")));
    for (int i = 0; i < 100; i++) {
      cluster.node(0).call("POST", TABLES, TestCluster.creation("m" + i, Map.of()));
    }
    cluster.node(0).call("POST", TABLES, TestCluster.creation("a", Map.of()));
    List<String> names = List.of("a", "z", "a", "y", "b", "z", "a");

    for (int i = 1; i < names.size(); i++) {
      var rename =
          send(
              0,
              "POST",
              "v1/tables/rename",
              Map.of("source", table(names.get(i - 1)), "destination", table(names.get(i))));
      List<CompletableFuture<ApiResponse>> lists = new ArrayList<>();
      while (!rename.isDone()) {
        lists.add(send(1, "GET", TABLES, ""));
        cluster.loop.advance(100);
      }

      assertThat(rename.join().status()).isEqualTo(204);
      for (CompletableFuture<ApiResponse> list : lists) {
        assertThat(
                Json.read(cluster.loop.await(list).body(), JsonNode.class).findValuesAsText("name"))
            .filteredOn(names::contains)
            .hasSize(1);
      }
    }
  }

  private static Object table(String name) {
    return Map.of("namespace", List.of("fleet"), "name", name);
  }

  private CompletableFuture<ApiResponse> send(int node, String method, String path, Object body) {
    ApiRequest request =
        new ApiRequest(
            method, List.of(path.split("/")), Map.of(), Map.of(), Json.write(body), Access.OPEN);
    return cluster.node(node).tables.catalog().handle(request);
  }
}
