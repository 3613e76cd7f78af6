package dev.firth.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;

/**
 * Writes a store with something of every kind in it. One node drains, and the next dies just after
 * an acknowledgement. Stores that earlier releases wrote are kept, so what it writes must not
 * change.
 */
final class SampleStore {
  /** Writes numbered below this were committed before the tag. */
  static final int TAGGED = 6;

  /** From here on, writes have the column {@code added}, and went to the second node. */
  static final int WIDENED = 12;

  /** From here on, rows and write IDs are only in the log. */
  static final int LOGGED = 18;

  static final int WRITES = 22;

  private static final String TABLES = "namespaces/fleet/tables";
  private static final String COLUMNS =
      """
      {'id': 1, 'name': 'robot', 'type': 'string', 'required': true},
      {'id': 2, 'name': 'n', 'type': 'long', 'required': true},
      {'id': 3, 'name': 'ts', 'type': 'timestamptz', 'required': true},
      {'id': 4, 'name': 'price', 'type': 'decimal(9, 2)', 'required': false},
      {'id': 5, 'name': 'path', 'required': false, 'type':
        {'type': 'list', 'element-id': 6, 'element': 'double', 'element-required': false}}""";
  private static final String HISTORY =
      "{'type': 'struct', 'fields': [{'id': 1, 'name': 'n', 'type': 'long', 'required': true}]}";

  /** Iceberg's library refuses metadata from the future, so the time is well in the past. */
  private final ManualLoop loop = new ManualLoop(1, 1_700_000_000_000L);

  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private LoneNode node = new LoneNode("first", loop, store);

  private SampleStore() {}

  static StoreDump write() {
    return new SampleStore().run();
  }

  /** Both kinds of ID: a writer's numbered ones, and free-form ones. */
  static String id(int n) {
    return n % 2 == 0 ? "writer:" + n : "event-" + n;
  }

  static String row(int n) {
    return "{'robot': 'r%d', 'n': %d, 'ts': '2023-11-1%dT12:00:00Z', 'price': '%d.25', 'path': [%d.5, null]%s}"
        .formatted(n % 5, n, n % 2, n, n, n < WIDENED ? "" : ", 'added': 'é" + n + "'");
  }

  private StoreDump run() {
    createEvents();
    stream(0, TAGGED);
    update(
        "{'action': 'set-snapshot-ref', 'ref-name': 'early', 'type': 'tag', 'snapshot-id': %d}"
            .formatted(node.load("events").currentSnapshot().snapshotId()));
    stream(TAGGED, WIDENED);
    importHistory();
    node.catalog("POST " + TABLES, "{'name': 'dropped', 'schema': " + HISTORY + "}");
    node.catalog("DELETE " + TABLES + "/dropped", "");
    node.drain();

    node = new LoneNode("second", loop, store);
    update(
        """
        {'action': 'add-schema', 'schema': {'type': 'struct', 'schema-id': 1, 'fields': %s}},
        {'action': 'set-current-schema', 'schema-id': -1}"""
            .formatted(widened()));
    stream(WIDENED, LOGGED - 1);
    node.write("events", id(LOGGED - 1), row(LOGGED - 1));
    while (committedRows() < LOGGED) {
      loop.advance(50);
    }
    // A whole number of flush ticks later, so that the last writes lie between two of them.
    loop.advance(9_000);
    for (int n = LOGGED; n < WRITES; n++) {
      node.write("events", id(n), row(n));
    }
    return StoreDump.of(store);
  }

  private int committedRows() {
    return Integer.parseInt(node.load("events").currentSnapshot().summary().get("total-records"));
  }

  private void createEvents() {
    node.catalog("POST namespaces", "{'namespace': ['fleet'], 'properties': {'owner': 'depot'}}");
    node.catalog(
        "POST " + TABLES,
        """
        {'name': 'events', 'schema': {'type': 'struct', 'fields': [%s]},
         'partition-spec': {'spec-id': 0, 'fields':
           [{'source-id': 3, 'field-id': 1000, 'name': 'day', 'transform': 'day'}]},
         'properties': {'firth.bucket-key': 'robot', 'firth.buckets': '3'}}"""
            .formatted(COLUMNS));
  }

  private void importHistory() {
    node.imports("PUT done", "{'table': 'fleet.history', 'parts': 1, 'schema': " + HISTORY + "}");
    assertThat(node.work("done", 0, 100)).isTrue();
    node.imports("POST done/commit", "");
    node.imports(
        "PUT open", "{'table': 'fleet.history', 'parts': 2, 'append': true, 'inputs': ['a', 'b']}");
    assertThat(node.work("open", 0, 101)).isTrue();
  }

  /** Makes a version of every two writes. */
  private void stream(int from, int to) {
    for (int n = from; n < to; n++) {
      node.write("events", id(n), row(n));
      loop.advance(n % 2 * 2_000L);
    }
  }

  private void update(String updates) {
    node.catalog(
        "POST " + TABLES + "/events", "{'requirements': [], 'updates': [" + updates + "]}");
  }

  private String widened() {
    JsonNode metadata = node.catalog("GET " + TABLES + "/events", "").path("metadata");
    JsonNode schemas = metadata.path("schemas");
    String fields = schemas.path(schemas.size() - 1).path("fields").toString();
    return "%s, {'id': %d, 'name': 'added', 'type': 'string', 'required': false}]"
        .formatted(
            fields.substring(0, fields.length() - 1), metadata.path("last-column-id").asInt() + 1);
  }
}
