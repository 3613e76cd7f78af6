package dev.firth.tables;

import static dev.firth.tables.TestCluster.EVENTS;
import static dev.firth.tables.TestCluster.creation;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class CatalogTest {
  private static final String TABLES = "v1/namespaces/fleet/tables";

  private final TestCluster cluster = new TestCluster(1, 2);
  private final TestNode node = cluster.node(1);

  @Test
  void aCommitOfUnknownOutcomeGetsTheStatusThatNoClientRetriesOrCleansUpAfter() {
    cluster.create(1);
    cluster.store.refuse = key -> key.startsWith("catalog/");
    Object update = Map.of("action", "set-properties", "updates", Map.of("a", "b"));

    ApiResponse answer =
        node.call(
            "POST",
            TABLES + "/events",
            Map.of("requirements", List.of(), "updates", List.of(update)));

    assertThat(answer.status()).isEqualTo(500);
    assertThat(new String(answer.body(), UTF_8)).contains("CommitStateUnknownException");
  }

  @Test
  void aLoadOnAnyNodeSeesEveryCommitBeforeIt() {
    StreamTable table = cluster.create(1);
    String etag = node.load(Map.of()).headers().get("ETag");
    assertThat(cluster.node(0).load(Map.of("if-none-match", etag)).status()).isEqualTo(304);

    cluster.commit(0, table, cluster.flush(table, 0, 0, 1));

    JsonNode loaded = json(node.load(Map.of("if-none-match", etag)));
    assertThat(loaded.at("/metadata/last-sequence-number").asLong()).isEqualTo(1);
    assertThat(loaded.get("config")).as("it would override a reader's own settings").isEmpty();
    assertThat(json(node.call("GET", "v1/config", "")).at("/defaults/s3.region").asText())
        .isEqualTo("here");
  }

  @Test
  void aReaderThatDeclinesTheMetadataFileCostsNoPutAndIsNamedNone() {
    StreamTable table = cluster.create(1);
    for (int version = 1; version <= 5; version++) {
      cluster.trickle(table, 1);
      JsonNode loaded = json(node.load(Map.of("prefer", "no-metadata-file")));
      assertThat(loaded.at("/metadata/last-sequence-number").asLong()).isEqualTo(version);
      assertThat(loaded.get("metadata-location").isNull()).isTrue();
    }
    assertThat(cluster.store.keys("tables/")).filteredOn(key -> key.endsWith(".json")).hasSize(1);

    String etag = node.load(Map.of("prefer", "no-metadata-file")).headers().get("ETag");
    assertThat(node.load(Map.of("if-none-match", etag)).status()).isEqualTo(200);
    assertThat(cluster.read().snapshots()).hasSize(5);
  }

  @Test
  void anOccasionalReaderCostsOneMetadataFileForEachLoad() {
    StreamTable table = cluster.create(1);
    for (int i = 0; i < 3; i++) {
      cluster.trickle(table, 3);
      node.load(Map.of());
    }
    assertThat(cluster.store.keys("tables/")).filteredOn(key -> key.endsWith(".json")).hasSize(4);
  }

  @Test
  void aNodeWithNoRoomToCacheTablesKeepsTheirHistory() {
    cluster.memoryBytes = 0;
    cluster.nodes.set(0, new TestNode(cluster, 0));
    StreamTable table = cluster.create(1);
    node.call("POST", TABLES, creation("other", Map.of()));

    for (int i = 0; i < 70; i++) {
      cluster.trickle(table, 1);
      assertThat(cluster.node(0).call("GET", TABLES + "/other", "").status()).isEqualTo(200);
    }

    assertThat(cluster.read().snapshots()).hasSize(70);
    assertThat(TestCluster.files(cluster.read().newScan())).hasSize(70);
  }

  @Test
  void aNameIsReusedOnlyOnceTheOldBucketsAreClosed() {
    StreamTable old = cluster.create(1);
    cluster.closeFails = true;
    assertThat(node.call("DELETE", TABLES + "/events", "").status()).isEqualTo(503);
    assertThat(node.load(Map.of()).status()).isEqualTo(404);
    assertThat(node.call("POST", TABLES, creation("events", Map.of())).status()).isEqualTo(503);

    cluster.closeFails = false;
    assertThat(cluster.create(1).ref()).isNotEqualTo(old.ref());
    assertThat(cluster.closed).containsExactly(old.ref());
  }

  @Test
  void oneOfTwoRacingCreatesWins() {
    node.call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet")));
    ApiRequest create =
        new ApiRequest(
            "POST",
            List.of(TABLES.split("/")),
            Map.of(),
            Map.of(),
            Json.write(creation("events", Map.of())),
            Access.OPEN);

    List<ApiResponse> answers =
        cluster.loop.await(
            Futures.map(cluster.nodes, each -> each.tables.catalog().handle(create)));

    assertThat(answers).extracting(ApiResponse::status).containsExactlyInAnyOrder(200, 409);
  }

  @Test
  void anyTextCanBeANameAndStaysInsideItsKey() {
    cluster.create(1);
    for (String name : List.of("a/b", "~2f", "größe 1+1%", "events/x")) {
      assertThat(node.call("POST", TABLES, creation(name, Map.of())).status()).isEqualTo(200);
      assertThat(cluster.loop.await(node.tables.list())).contains(new TableName("fleet", name));
    }
    for (String name : List.of("", "..", "../../roster", "a.b", "new\nline", "x".repeat(256))) {
      assertThat(node.call("POST", TABLES, creation(name, Map.of())).status()).isEqualTo(400);
    }

    assertThat(cluster.store.keys("catalog/tables/"))
        .hasSize(5)
        .allMatch(key -> key.matches("catalog/tables/fleet/[\\w~]+"));
  }

  @Test
  void badSettingsAreRefusedByName() {
    cluster.create(1);
    Map<Map<String, String>, String> cases =
        Map.of(
            Map.of("firth.bucket-key", "nope"),
            "not 'nope'",
            Map.of("firth.bucket-key", "_offset"),
            "not '_offset'",
            Map.of("firth.bucket-key", "robot", "firth.buckets", "1025"),
            "from 1 to 1024",
            Map.of("firth.bucket-key", "robot", "firth.buckets", "0"),
            "from 1 to 1024",
            Map.of("firth.buckets", "2"),
            "needs firth.bucket-key",
            Map.of("format-version", "1"),
            "format 2",
            Map.of("encryption.key-id", "k1"),
            "encryption.key-id",
            Map.of("write.data.path", "s3://other/x"),
            "write.data.path");

    cases.forEach(
        (properties, message) -> {
          JsonNode error = json(node.call("POST", TABLES, creation("t", properties))).get("error");
          assertThat(error.get("code").asInt()).isEqualTo(400);
          assertThat(error.get("message").asText()).contains(message);
        });
    assertThat(node.call("POST", TABLES, "not an object").status()).isEqualTo(400);
    assertThat(node.call("POST", TABLES + "/events", Map.of("updates", 3)).status()).isEqualTo(400);
  }

  @Test
  void aStagedTableCannotTakeAnothersUuid() {
    UUID taken = cluster.create(1).ref().uuid();
    List<Map<String, Object>> updates =
        List.of(
            Map.of("action", "assign-uuid", "uuid", taken),
            Map.of("action", "add-schema", "schema", creation("", Map.of()).get("schema")),
            Map.of("action", "set-current-schema", "schema-id", -1),
            Map.of("action", "add-spec", "spec", Map.of("spec-id", 0, "fields", List.of())),
            Map.of("action", "set-default-spec", "spec-id", -1),
            Map.of(
                "action",
                "add-sort-order",
                "sort-order",
                Map.of("order-id", 0, "fields", List.of())),
            Map.of("action", "set-default-sort-order", "sort-order-id", -1),
            Map.of("action", "set-location", "location", cluster.store.root() + "tables/" + taken));

    ApiResponse answer =
        node.call(
            "POST",
            TABLES + "/twin",
            Map.of("requirements", List.of(Map.of("type", "assert-create")), "updates", updates));

    assertThat(json(answer).at("/error/message").asText()).contains("not staged as fleet.twin");
  }

  @Test
  void aSnapshotWhoseListCannotBeReadIsRefused() {
    StreamTable table = cluster.create(1);
    String folder = "tables/" + table.ref().uuid() + "/metadata/";
    cluster.store.putNow(folder + "junk.avro", new byte[50]);
    for (String key :
        List.of(
            folder + "junk.avro", folder + "missing.avro", "roster", folder + "../../../roster")) {
      Map<String, Object> snapshot =
          Map.of(
              "snapshot-id",
              1,
              "sequence-number",
              1,
              "timestamp-ms",
              1,
              "manifest-list",
              cluster.store.root() + key);
      Map<String, Object> commit =
          Map.of(
              "requirements",
              List.of(),
              "updates",
              List.of(Map.of("action", "add-snapshot", "snapshot", snapshot)));

      JsonNode error = json(node.call("POST", TABLES + "/events", commit)).get("error");

      assertThat(error.get("code").asInt()).isEqualTo(400);
      assertThat(error.get("message").asText()).contains(key);
    }
  }

  @Test
  void eachCallNeedsItsScope() {
    cluster.create(1);
    node.call("POST", TABLES, creation("secret", Map.of()));
    Access reader =
        new Access() {
          @Override
          public boolean allows(Scope scope, @Nullable TableName table) {
            return scope == Scope.READ && EVENTS.equals(table);
          }

          @Override
          public boolean sees(String namespace) {
            return namespace.equals(EVENTS.namespace());
          }
        };

    assertThat(node.call("GET", TABLES + "/events", "", reader).status()).isEqualTo(200);
    assertThat(json(node.call("GET", TABLES, "", reader)).findValuesAsText("name"))
        .containsExactly("events");
    assertThat(
            List.of(
                node.call("GET", TABLES + "/secret", "", reader),
                node.call("HEAD", TABLES + "/secret", "", reader),
                node.call("DELETE", TABLES + "/events", "", reader),
                node.call("POST", TABLES + "/events", Map.of(), reader),
                node.call("POST", TABLES, creation("new", Map.of()), reader),
                node.call("POST", "v1/namespaces", Map.of(), reader),
                node.call("POST", "v1/namespaces/fleet/properties", Map.of(), reader),
                node.call("DELETE", "v1/namespaces/fleet", "", reader)))
        .allMatch(answer -> answer.status() == 403);
  }

  private static JsonNode json(ApiResponse response) {
    return Json.read(response.body(), JsonNode.class);
  }
}
