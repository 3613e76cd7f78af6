package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeNamespacesTest {
  private static final int NAMESPACES = 20;
  private static final int LISTS = 4;

  @Test
  void listsReadOnlyAFewLargeRecordsAtOnce() {
    TestCluster cluster = new TestCluster(1, 1);
    TestNode node = cluster.node(0);
    Map<String, String> properties = Map.of("note", "x".repeat(900_000));
    for (int n = 0; n < NAMESPACES; n++) {
      node.call(
          "POST", "v1/namespaces", Map.of("namespace", List.of("n" + n), "properties", properties));
    }
    ApiRequest list =
        new ApiRequest(
            "GET", List.of("v1", "namespaces"), Map.of(), Map.of(), new byte[0], Access.OPEN);

    List<CompletableFuture<ApiResponse>> lists =
        Stream.generate(() -> node.tables.catalog().handle(list)).limit(LISTS).toList();

    // No read is over in less than 50 ms, so those that begin in such a span are all under way.
    while (!lists.stream().allMatch(CompletableFuture::isDone)) {
      long before = cluster.store.gets;
      cluster.loop.advance(49);
      assertThat(cluster.store.gets - before).isLessThan(NAMESPACES / 2);
    }
    for (CompletableFuture<ApiResponse> answer : lists) {
      assertThat(new String(answer.join().body(), UTF_8).split("\"n\\d+\"", -1))
          .hasSize(NAMESPACES + 1);
    }
  }
}
