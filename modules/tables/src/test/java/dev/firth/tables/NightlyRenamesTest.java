package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each night, a table that was made under a dated name replaces {@code fleet.current}. */
final class NightlyRenamesTest {
  private static final String TABLES = "namespaces/fleet/tables";

  private final TestCluster cluster = new TestCluster(1, 3);

  @BeforeEach
  void createTheNamespace() {
    call(0, "POST", "namespaces", Map.of("namespace", List.of("fleet")));
  }

  @Test
  @ExpectedToFail(
      value = "Each name keeps a head and a mark for ever, and every list reads both",
      withExceptions = AssertionError.class)
  void aListReadsNothingForNamesThatHaveLongBeenEmpty() {
    int nights = 100;
    for (int night = 0; night < nights; night++) {
      replaceOn(0, "night" + night);
    }
    call(0, "GET", TABLES, "");
    long before = cluster.store.gets;

    call(0, "GET", TABLES, "");

    assertThat(cluster.store.gets - before).as("reads for one table").isLessThan(nights / 2);
  }

  @Test
  @ExpectedToFail(
      value = "A rename does not tell the committer, which goes on saying that there is no news",
      withExceptions = AssertionError.class)
  void aWaitingLoadIsAnsweredSoonAfterAnotherNodeHasReplacedItsTable() {
    replaceOn(0, "first");
    Object change = Map.of("action", "set-properties", "updates", Map.of("checked", "yes"));
    for (int node = 0; node < 3; node++) {
      // A commit gives the table a committer, which a wait then asks.
      call(
          0,
          "POST",
          TABLES + "/current",
          Map.of("requirements", List.of(), "updates", List.of(change)));
      call(0, "POST", TABLES, TestCluster.creation("night" + node, Map.of()));
      String etag = call(2, "GET", TABLES + "/current", "").headers().get("ETag");
      Map<String, String> wait = Map.of("if-none-match", etag, "prefer", "wait=30");
      List<CompletableFuture<ApiResponse>> loads = new ArrayList<>();
      for (int reader = 0; reader < 10; reader++, cluster.loop.advance(500)) {
        loads.add(send(2, "GET", TABLES + "/current", wait, ""));
      }

      rename(node, "night" + node);
      cluster.loop.advance(1_000);

      assertThat(loads.stream().filter(load -> !load.isDone()).count())
          .as("loads that still wait after a rename on node %d", node)
          .isZero();
    }
  }

  private void replaceOn(int node, String dated) {
    call(node, "POST", TABLES, TestCluster.creation(dated, Map.of()));
    rename(node, dated);
  }

  private void rename(int node, String dated) {
    call(
        node,
        "POST",
        "tables/rename",
        Map.of("source", table(dated), "destination", table("current")));
  }

  private static Object table(String name) {
    return Map.of("namespace", List.of("fleet"), "name", name);
  }

  /** A refusal is no failed assertion, as those are expected. */
  private ApiResponse call(int node, String method, String path, Object body) {
    ApiResponse answer = cluster.loop.await(send(node, method, path, Map.of(), body));
    if (answer.status() >= 300) {
      throw new IllegalStateException(new String(answer.body(), UTF_8));
    }
    return answer;
  }

  private CompletableFuture<ApiResponse> send(
      int node, String method, String path, Map<String, String> headers, Object body) {
    Map<String, String> query = path.endsWith("rename") ? Map.of("replace", "true") : Map.of();
    List<String> segments = List.of(("v1/" + path).split("/"));
    ApiRequest request =
        new ApiRequest(method, segments, query, headers, Json.write(body), Access.OPEN);
    return cluster.node(node).tables.catalog().handle(request);
  }
}
