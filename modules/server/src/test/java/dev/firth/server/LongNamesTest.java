package dev.firth.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A small body whose names multiply when Iceberg's library indexes them. */
@Timeout(120)
class LongNamesTest {
  private static final String TABLES = "/iceberg/v1/namespaces/fleet/tables";

  @Test
  void aSchemaIsRefusedByEveryWayIn() throws Exception {
    String members =
        IntStream.range(10, 510)
            .mapToObj(id -> field(id, "c" + id, "\"int\""))
            .collect(joining(","));
    String schema = struct(field(1, "s".repeat(10_000), struct(members)));
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.createTable("fleet.old", 1);

      assertThat(
              List.of(
                  cluster.send(
                      0, "POST", TABLES, "{\"name\": \"new\", \"schema\": " + schema + "}"),
                  cluster.send(
                      0,
                      "POST",
                      TABLES + "/old",
                      "{\"requirements\": [], \"updates\": [{\"action\": \"add-schema\", \"schema\": "
                          + schema
                          + "}]}"),
                  cluster.send(
                      0,
                      "PUT",
                      "/api/imports/i",
                      "{\"table\": \"fleet.new\", \"parts\": 1, \"schema\": " + schema + "}")))
          .allSatisfy(reply -> assertThat(reply.text()).contains("full names"));
    }
  }

  @Test
  void soIsANameMappingWhosePathsMultiply() throws Exception {
    String mapping = "[]";
    for (int id = 100; id < 118; id++) {
      mapping =
          "[{\"field-id\": %d, \"names\": [\"a\", \"b\"], \"fields\": %s}]".formatted(id, mapping);
    }
    Object update =
        Map.of(
            "action", "set-properties", "updates", Map.of("schema.name-mapping.default", mapping));
    byte[] commit = Json.write(Map.of("requirements", List.of(), "updates", List.of(update)));
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.createTable("fleet.old", 1);

      assertThat(cluster.send(0, "POST", TABLES + "/old", commit).text()).contains("full names");
    }
  }

  private static String struct(String fields) {
    return "{\"type\": \"struct\", \"fields\": [" + fields + "]}";
  }

  private static String field(int id, String name, String type) {
    return "{\"id\": %d, \"name\": \"%s\", \"required\": false, \"type\": %s}"
        .formatted(id, name, type);
  }
}
