package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.ThreadMXBean;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many readers of large tables and views cost a node about as much memory as one. */
final class CatalogMemoryTest {
  private static final int BYTES = 900_000;
  private static final int READERS = 100;

  private final TestCluster cluster = new TestCluster(1, 1);

  @BeforeEach
  void createNamespace() {
    cluster.node(0).call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet")));
  }

  @Test
  void loadsThatEachGetATokenShareTheirMetadata() {
    Object creation = TestCluster.creation("t", Map.of("note", "x".repeat(BYTES)));
    cluster.node(0).call("POST", "v1/namespaces/fleet/tables", creation);
    Map<String, String> headers =
        Map.of("x-client-version", "Apache Iceberg 1.10", "authorization", "Bearer any");
    ApiRequest load = get("tables/t", Map.of("snapshots", "all"), headers);

    List<ApiResponse> answers = assertShared(load);

    assertThat(answers.stream().limit(3).map(one -> json(one).at("/config/token").asText()))
        .doesNotHaveDuplicates()
        .allMatch(token -> !token.isEmpty());
  }

  @Test
  void soDoLoadsOfAView() {
    createView("v", 1, "-- " + "é".repeat(BYTES / 2));

    List<ApiResponse> answers = assertShared(get("views/v", Map.of(), Map.of()));

    assertThat(json(answers.getLast()).at("/metadata/versions/0/representations/0/sql").asText())
        .isEqualTo("-- " + "é".repeat(BYTES / 2));
  }

  @Test
  void aWideViewIsReadWithoutATreeOfItsColumns() {
    createView("warm", 1, "select 1");
    createView("wide", 14_000, "select 1");
    TestNode fresh = new TestNode(cluster, 0);
    fresh.handle(get("views/warm", Map.of(), Map.of()));

    long before = allocatedBytes();
    fresh.handle(get("tables", Map.of(), Map.of()));

    assertThat(allocatedBytes() - before).isLessThan(6L * BYTES);
  }

  @Test
  void listsTakeTurnsToReadLargeHeads() {
    IntStream.range(0, 20).forEach(n -> createView("v" + n, 1, "-- " + "x".repeat(BYTES)));
    cluster.memoryBytes = 8 * BYTES;
    TestNode fresh = new TestNode(cluster, 0);
    cluster.store.mostBytesBeingRead = 0;

    List<ApiResponse> lists = together(fresh, get("views", Map.of(), Map.of()), 4);

    assertThat(lists).allMatch(list -> json(list).path("identifiers").size() == 20);
    assertThat(cluster.store.mostBytesBeingRead).isBetween((long) BYTES, 4L * BYTES);
  }

  private List<ApiResponse> assertShared(ApiRequest load) {
    together(cluster.node(0), load, 2);
    long before = allocatedBytes();

    List<ApiResponse> answers = together(cluster.node(0), load, READERS);

    assertThat(allocatedBytes() - before).isLessThan(READERS * (long) BYTES / 4);
    assertThat(answers).allMatch(answer -> answer.status() == 200);
    return answers;
  }

  private List<ApiResponse> together(TestNode node, ApiRequest request, int callers) {
    return cluster.loop.await(
        Futures.map(
            IntStream.range(0, callers).boxed().toList(),
            _ -> node.tables.catalog().handle(request)));
  }

  private void createView(String name, int columns, String sql) {
    List<?> fields =
        IntStream.rangeClosed(1, columns)
            .mapToObj(id -> Map.of("id", id, "name", "c" + id, "type", "int", "required", false))
            .toList();
    Map<String, Object> version =
        Map.of(
            "version-id",
            1,
            "timestamp-ms",
            0,
            "schema-id",
            0,
            "summary",
            Map.of(),
            "default-namespace",
            List.of("fleet"),
            "representations",
            List.of(Map.of("type", "sql", "sql", sql, "dialect", "spark")));
    Object schema = Map.of("type", "struct", "schema-id", 0, "fields", fields);
    Object view = Map.of("name", name, "schema", schema, "view-version", version);
    assertThat(cluster.node(0).call("POST", "v1/namespaces/fleet/views", view).status())
        .isEqualTo(200);
  }

  private static ApiRequest get(
      String path, Map<String, String> query, Map<String, String> headers) {
    List<String> parts = List.of(("v1/namespaces/fleet/" + path).split("/", -1));
    return new ApiRequest("GET", parts, query, headers, new byte[0], Access.OPEN);
  }

  private static JsonNode json(ApiResponse answer) {
    return Json.read(answer.body(), JsonNode.class);
  }

  /** The test's loop runs everything on this thread. */
  private static long allocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
  }
}
