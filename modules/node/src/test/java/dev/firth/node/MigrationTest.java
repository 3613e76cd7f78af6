package dev.firth.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the kept stores lack is made by this code, and then put in the form of release 0.4.0. */
final class MigrationTest {
  private static final String TABLES = "namespaces/fleet/tables";
  private static final String HEAD = "catalog/tables/fleet/history";

  private final ManualLoop loop = new ManualLoop(1, 1_700_000_000_000L);
  private MemoryStore store = new MemoryStore(loop::wallMs);
  private LoneNode node = new LoneNode("old", loop, store);

  MigrationTest() {
    node.catalog("POST namespaces", "{'namespace': ['fleet']}");
    create("{}");
    load("monday", 1);
  }

  @ParameterizedTest(name = "head damaged at the upgrade: {0}")
  @ValueSource(booleans = {false, true})
  void recordsLeaveTheTablesFolder(boolean damaged) {
    node.erasures("PUT fleet.history/e", "{'where': ['n=7']}");
    awaitErasure("erased");
    long version = node.load("history").currentSnapshot().snapshotId();
    node.catalog("PUT " + TABLES + "/history/consumers/billing?snapshot_id=" + version, "");
    stopAsAnEarlierRelease();
    byte[] head = bytes(HEAD);
    assertThat(keys("tables/.*/_(loaded|erasures|consumers)/.*")).hasSizeGreaterThanOrEqualTo(4);
    put(HEAD, damaged ? new byte[10] : head);

    node = new LoneNode("new", loop, store);
    if (damaged) {
      put(HEAD, head);
      loop.advance(LoneNode.GRACE_MS);
    }

    assertThat(keys("tables/.*/_(loaded|erasures|consumers)/.*")).isEmpty();
    assertThat(node.erasures("GET fleet.history/e", "").path("state").asText()).isEqualTo("erased");
    assertThat(node.catalog("GET " + TABLES + "/history/consumers", "").toString())
        .contains("billing");
    assertThat(
            node.imports("POST fleet.history/loaded-files", "{'files': ['/x', '/monday']}")
                .path("loaded"))
        .hasToString("[1]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureThatWasExpiringSparesLaterRowsUnlessItSawARollback(boolean rolledBack) {
    node.catalog(
        "POST " + TABLES + "/history",
        "{'requirements': [], 'updates': [{'action': 'set-snapshot-ref', 'ref-name': 'audit', 'type': 'tag', 'snapshot-id': %d}]}"
            .formatted(node.load("history").currentSnapshot().snapshotId()));
    node.erasures("PUT fleet.history/e", "{'where': ['n=1']}");
    awaitErasure("expiring");
    loop.advance(LoneNode.GRACE_MS);
    load("tuesday", 1);
    stopAsAnEarlierRelease();
    edit(
        keys(".*/_erasures/e").getFirst(), it -> it.withObject("/stage/clean").put("rollbacks", 0));
    edit(
        HEAD,
        head ->
            head.withObject("/table/erasures/e")
                .put("rollbacks", rolledBack ? 1 : 0)
                .remove(List.of("sealed", "arrivals")));

    node = new LoneNode("new", loop, store);
    node.erasures("PUT fleet.history/e", "{'force': true}");
    awaitErasure("erased");

    Table table = node.load("history");
    assertThat(LoneNode.rows(table, table.currentSnapshot().snapshotId()))
        .hasSize(rolledBack ? 0 : 1);
  }

  /** The collector of release 0.1.0 set a due time once it had seen the table gone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurgeIsCarriedOutOnlyIfItWasDue(boolean due) {
    String uuid = read(HEAD).at("/table/uuid").asText();
    node.catalog("DELETE " + TABLES + "/history", "");
    stopAsAnEarlierRelease();
    Map<String, Object> purge = new HashMap<>(Map.of("format", 1, "deadline", 1));
    purge.put("table", new TableRef(UUID.fromString(uuid), new TableName("fleet", "history")));
    purge.put("due_ms", due ? loop.wallMs() : null);
    put("catalog/purges/earlier", Json.write(purge));

    node = new LoneNode("new", loop, store);
    loop.advance(10 * LoneNode.GRACE_MS);

    assertThat(keys("tables/.*parquet").isEmpty()).isEqualTo(due);
    assertThat(keys("catalog/purges/.*")).isEmpty();
  }

  @Test
  void aStreamingTableThatWasDroppedWithoutANextOriginIsStillFollowedFromAbove() {
    String streams = "{'firth.bucket-key': 'n', 'firth.buckets': '1'}";
    node.catalog("DELETE " + TABLES + "/history", "");
    create(streams);
    node.catalog("DELETE " + TABLES + "/history", "");
    stopAsAnEarlierRelease();
    edit(HEAD, head -> head.withObject("/dropped").remove("next_origin"));

    node = new LoneNode("new", loop, store);
    create(streams);

    assertThat(node.write("history", "w:1", "{'n': 1}").offset()).isEqualTo(10_000_000_000L);
  }

  private void create(String properties) {
    node.catalog(
        "POST " + TABLES,
        """
        {'name': 'history', 'properties': %s, 'schema': {'type': 'struct', 'fields':
          [{'id': 1, 'name': 'n', 'type': 'long', 'required': true}]}}"""
            .formatted(properties));
  }

  private void load(String id, long n) {
    node.imports(
        "PUT " + id,
        "{'table': 'fleet.history', 'parts': 1, 'append': true, 'inputs': ['/%s']}".formatted(id));
    assertThat(node.work(id, 0, n)).isTrue();
    node.imports("POST " + id + "/commit", "");
  }

  private void awaitErasure(String state) {
    long endMs = loop.nowMs() + 60 * LoneNode.GRACE_MS;
    while (!node.erasures("GET fleet.history/e", "").path("state").asText().equals(state)) {
      assertThat(loop.nowMs()).as("the erasure is " + state).isLessThan(endMs);
      loop.advance(5_000);
    }
  }

  private void stopAsAnEarlierRelease() {
    node.drain();
    store = StoreDump.of(store).restore(loop::wallMs);
    for (String key : keys("records/.*/_(loaded|erasures|consumers)/.*")) {
      put(key.replaceFirst("records/", "tables/"), bytes(key));
      store.delete(List.of(key)).join();
    }
    store.delete(List.of("at-least/level")).join();
    edit("roster", roster -> roster.put("format", 4));
    edit(
        HEAD,
        head -> {
          head.put("format", 4);
          if (head.at("/table/imported/loaded_files").textValue() instanceof String key) {
            head.withObject("/table/imported")
                .put("loaded_files", key.replaceFirst("records/", "tables/"));
          }
        });
  }

  private void edit(String key, Consumer<ObjectNode> change) {
    ObjectNode json = read(key);
    json.remove("crc32c");
    change.accept(json);
    put(key, Json.write(json));
  }

  private ObjectNode read(String key) {
    return Json.read(bytes(key), ObjectNode.class);
  }

  private byte[] bytes(String key) {
    return store.get(key).join().orElseThrow().bytes();
  }

  private void put(String key, byte[] bytes) {
    store.put(key, Unpooled.wrappedBuffer(bytes)).join();
  }

  private List<String> keys(String pattern) {
    return store.list("", "").join().stream()
        .map(Listed::key)
        .filter(key -> key.matches(pattern))
        .toList();
  }
}
