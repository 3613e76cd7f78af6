package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.view.ViewMetadataParser;
import org.apache.iceberg.view.ViewVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What renames and views do with the catalog's other features. */
class RenamesAndViewsTest {
  private static final Map<String, String> STREAMS = Map.of("firth.bucket-key", "robot");

  private final TestCluster cluster = TestCluster.inRealTime(2);
  private final TestNode node = cluster.node(0);

  @BeforeEach
  void createNamespace() {
    node.call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet")));
  }

  @Test
  void aStreamingTableIsNeitherRenamedNorReplaced() {
    create("events", STREAMS);
    create("night", Map.of());

    assertThat(text(rename("events", "other", Map.of()))).contains("400", "takes streams");
    assertThat(text(replace("night", "events"))).contains("400", "takes streams");
  }

  @Test
  void aRenamedTableTakesNoStreamsEvenUnderItsFirstName() {
    create("night", Map.of());
    rename("night", "current", Map.of());
    assertThat(text(set("current", STREAMS))).contains("400", "has been renamed");

    rename("current", "night", Map.of());

    assertThat(text(set("night", STREAMS))).contains("400", "has been renamed");
  }

  @Test
  void aTableWithAnErasureUnderWayIsNeitherRenamedNorReplaced() {
    UUID uuid = create("night", Map.of());
    create("other", Map.of());
    cluster.loop.await(node.tables.erasures().open(new TableRef(uuid, name("night")), "e"));

    assertThat(text(rename("night", "current", Map.of()))).contains("400", "erasures [e]");
    assertThat(text(replace("other", "night"))).contains("400", "erasures [e]");
  }

  @Test
  void aReplacedTablesFilesStayForTheGracePeriodUnlessTheyMayNotBeDeleted() {
    UUID old = create("current", Map.of("gc.enabled", "false"));
    UUID fresh = create("night", Map.of());
    assertThat(text(replace("night", "current"))).contains("400", "gc.enabled");
    set("current", Map.of("gc.enabled", "true"));
    node.tables.start();

    assertThat(replace("night", "current").status()).isEqualTo(204);

    cluster.loop.advance(TestCluster.GRACE_MS - 1_000);
    assertThat(cluster.store.keys(Keys.table(old))).isNotEmpty();
    cluster.loop.advance(2 * TestCluster.GRACE_MS);
    assertThat(cluster.store.keys(Keys.table(old))).isEmpty();
    assertThat(uuid(cluster.node(1), "current")).isEqualTo(fresh.toString());
  }

  /** The new name's head is far behind the old one's, whose counters the files' names hold. */
  @Test
  void aRenamedTableKeepsItsHistoryTakesChangesAndIsCollected() throws IOException {
    UUID uuid = create("night", Map.of());
    try (CatalogServer server = new CatalogServer(cluster, 1);
        RESTCatalog catalog = server.connect("firth", Map.of())) {
      Table night = catalog.loadTable(TableIdentifier.of("fleet", "night"));
      DataFile file = cluster.file(night.spec(), Keys.table(uuid) + "data/", 3).build();
      night.newAppend().appendFile(file).commit();
      for (int i = 0; i < 20; i++) {
        set("night", Map.of("round", "" + i));
      }
      create("current", Map.of("mine", "yes"));
      set("current", Map.of());

      replace("night", "current");
      Table current = catalog.loadTable(TableIdentifier.of("fleet", "current"));
      current.updateSchema().addColumn("label", Types.StringType.get()).commit();
      node.tables.start();
      cluster.loop.advance(3 * TestCluster.GRACE_MS);

      current.refresh();
      assertThat(current.properties()).containsEntry("round", "19").doesNotContainKey("mine");
      assertThat(current.schema().findField("label")).isNotNull();
      assertThat(TestCluster.uris(TestCluster.files(current.newScan())))
          .containsExactly(file.location());
      assertThat(cluster.store.keys(Keys.meta(uuid)))
          .filteredOn(key -> key.endsWith(Keys.METADATA))
          .map(Keys::deadline)
          .as("the 8 of the metadata log and the current one, of 23")
          .hasSize(9)
          .anyMatch(deadline -> deadline > 22);
    }
  }

  @Test
  void aDropThatNamesTheTableFindsItOnlyUnderItsNewName() {
    Map<String, String> that = Map.of("tableUuid", create("night", Map.of()).toString());
    rename("night", "current", Map.of());

    assertThat(call("DELETE", "namespaces/fleet/tables/night", that, "", Access.OPEN).status())
        .isEqualTo(404);
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(call("DELETE", "namespaces/fleet/tables/current", that, "", Access.OPEN).status())
          .isEqualTo(204);
    }
  }

  @Test
  void aLaterStreamingTableOfTheNameBeginsAboveTheLastOnesOffsets() {
    create("events", STREAMS);
    call(
        "DELETE",
        "namespaces/fleet/tables/events",
        Map.of("purgeRequested", "true"),
        "",
        Access.OPEN);
    create("night", Map.of());
    rename("night", "events", Map.of());
    rename("events", "night", Map.of());
    assertThat(createView("events", Access.OPEN).status()).isEqualTo(200);
    call("DELETE", "namespaces/fleet/views/events", Map.of(), "", Access.OPEN);

    create("events", STREAMS);

    assertThat(cluster.loop.await(node.tables.streams().load(TestCluster.EVENTS)).committed())
        .allMatch(offset -> offset >= 10_000_000_000L);
  }

  @Test
  void aRepeatedRenameDoesNotTakeTheNextTableOfTheName() {
    Map<String, String> once = Map.of("commitId", UUID.randomUUID().toString(), "replace", "true");
    UUID first = create("night", Map.of());
    rename("night", "current", once);
    UUID second = create("night", Map.of());

    assertThat(rename("night", "current", once).status()).isEqualTo(204);

    assertThat(uuid(node, "current")).isEqualTo(first.toString());
    assertThat(uuid(node, "night")).isEqualTo(second.toString());
  }

  @Test
  void aSourceThatGoesBackToBeforeItsRenameIsDamagedAndNoSecondCopy() {
    create("night", Map.of());
    String key = Keys.head(name("night"));
    byte[] before = cluster.store.memory.get(key).join().orElseThrow().bytes();
    rename("night", "current", Map.of());

    cluster.store.putNow(key, before);

    assertThat(text(cluster.node(1).call("GET", "v1/namespaces/fleet/tables/night", "")))
        .contains("has gone back");
  }

  @Test
  void tokensGoByNames() {
    create("night", Map.of());
    for (String only : List.of("night", "current")) {
      Access one = (_, table) -> name(only).equals(table);
      assertThat(call("POST", "tables/rename", Map.of(), names("night", "current"), one).status())
          .isEqualTo(403);
    }
    Access reader = (scope, _) -> scope == Access.Scope.READ;
    assertThat(createView("latest", reader).status()).isEqualTo(403);
    createView("latest", Access.OPEN);

    String view = "namespaces/fleet/views/latest";
    assertThat(call("GET", view, Map.of(), "", reader).status()).isEqualTo(200);
    assertThat(call("DELETE", view, Map.of(), "", reader).status()).isEqualTo(403);
    assertThat(call("POST", view, Map.of(), Map.of("updates", List.of()), reader).status())
        .isEqualTo(403);
    Access another = (_, table) -> table == null || name("night").equals(table);
    assertThat(call("GET", view, Map.of(), "", another).status()).isEqualTo(403);
    assertThat(text(call("GET", "namespaces/fleet/views", Map.of(), "", another)))
        .isEqualTo("{\"identifiers\":[]}");
  }

  @Test
  void aViewKeepsItsNamespaceAndIsNoTable() {
    createView("events", Access.OPEN);
    create("night", Map.of());

    assertThat(text(replace("night", "events"))).contains("409", "View already exists");
    assertThat(cluster.loop.await(node.tables.list())).containsExactly(name("night"));
    call("DELETE", "namespaces/fleet/tables/night", Map.of(), "", Access.OPEN);
    assertThat(text(node.call("DELETE", "v1/namespaces/fleet", ""))).contains("is not empty");
  }

  /** The second is the same again, as when two commands race. The third has other SQL. */
  @Test
  void aViewIsReplacedThoughItHasThatSchemaAlready() {
    createView("latest", Access.OPEN);
    String column = "{'id': 1, 'name': 'n', 'type': 'long', 'required': false}";

    assertThat(replaceView(column, "SELECT n")).containsExactly(2, 1);
    assertThat(replaceView(column, "SELECT n")).containsExactly(2, 1);
    assertThat(replaceView(column, "SELECT n + 1")).containsExactly(3, 1);
    assertThat(replaceView("", "SELECT 1")).containsExactly(1, 0);
  }

  /** Gives the IDs of the view's current version and of that version's schema. */
  private List<Integer> replaceView(String column, String sql) {
    String json =
        """
        {'requirements': [], 'updates': [
         {'action': 'add-schema', 'schema': {'type': 'struct', 'fields': [%s]}},
         {'action': 'add-view-version', 'view-version': {'version-id': 1, 'timestamp-ms': 1,
          'schema-id': -1, 'summary': {}, 'default-namespace': [],
          'representations': [{'type': 'sql', 'sql': '%s', 'dialect': 'trino'}]}},
         {'action': 'set-current-view-version', 'view-version-id': -1}]}"""
            .formatted(column, sql);
    JsonNode body = Json.read(json.replace('\'', '"').getBytes(UTF_8), JsonNode.class);
    ApiResponse answer = call("POST", "namespaces/fleet/views/latest", Map.of(), body, Access.OPEN);
    assertThat(answer.status()).as(text(answer)).isEqualTo(200);
    ViewVersion current =
        ViewMetadataParser.fromJson(Json.read(answer.body(), JsonNode.class).path("metadata"))
            .currentVersion();
    return List.of(current.versionId(), current.schemaId());
  }

  @Test
  void badRequestsAreRefusedByName() {
    create("night", Map.of());

    assertThat(text(rename("night", "a.b", Map.of()))).contains("400", "cannot be a name");
    assertThat(text(replace("night", "night"))).contains("409", "already exists");
    assertThat(node.call("POST", "v1/tables/rename", Map.of()).status()).isEqualTo(400);
    assertThat(node.call("POST", "v1/namespaces/fleet/views", Map.of()).status()).isEqualTo(400);
    assertThat(text(createView("a.b", Access.OPEN))).contains("400", "cannot be a name");
    assertThat(createView("x".repeat(1 << 20), Access.OPEN).status()).isEqualTo(413);
  }

  private UUID create(String table, Map<String, String> properties) {
    ApiResponse made =
        node.call("POST", "v1/namespaces/fleet/tables", TestCluster.creation(table, properties));
    assertThat(made.status()).as(text(made)).isEqualTo(200);
    return UUID.fromString(uuid(node, table));
  }

  private ApiResponse createView(String view, Access access) {
    String json =
        """
        {"name": "%s", "schema": {"type": "struct", "fields": []}, "properties": {},
         "view-version": {"version-id": 1, "timestamp-ms": 1, "schema-id": 0, "summary": {},
          "default-namespace": [], "representations": [{"type": "sql", "sql": "SELECT 1", "dialect": "trino"}]}}"""
            .formatted(view);
    JsonNode body = Json.read(json.getBytes(UTF_8), JsonNode.class);
    return call("POST", "namespaces/fleet/views", Map.of(), body, access);
  }

  private ApiResponse set(String table, Map<String, String> properties) {
    Map<String, Object> update = Map.of("action", "set-properties", "updates", properties);
    return node.call(
        "POST",
        "v1/namespaces/fleet/tables/" + table,
        Map.of("requirements", List.of(), "updates", List.of(update)));
  }

  private ApiResponse replace(String from, String to) {
    return rename(from, to, Map.of("replace", "true"));
  }

  private ApiResponse rename(String from, String to, Map<String, String> query) {
    return call("POST", "tables/rename", query, names(from, to), Access.OPEN);
  }

  private static Map<String, Object> names(String from, String to) {
    return Map.of(
        "source", Map.of("namespace", List.of("fleet"), "name", from),
        "destination", Map.of("namespace", List.of("fleet"), "name", to));
  }

  private ApiResponse call(
      String method, String path, Map<String, String> query, Object body, Access access) {
    List<String> segments = List.of(("v1/" + path).split("/"));
    return node.handle(new ApiRequest(method, segments, query, Map.of(), Json.write(body), access));
  }

  private static String uuid(TestNode through, String table) {
    byte[] loaded = through.call("GET", "v1/namespaces/fleet/tables/" + table, "").body();
    return Json.read(loaded, JsonNode.class).at("/metadata/table-uuid").asText();
  }

  private static TableName name(String table) {
    return new TableName("fleet", table);
  }

  private static String text(ApiResponse response) {
    return new String(response.body(), UTF_8);
  }
}
