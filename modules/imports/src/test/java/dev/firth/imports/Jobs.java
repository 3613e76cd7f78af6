package dev.firth.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Small imports of one part into {@code fleet.history}, whose rows are a day and a number. */
final class Jobs {
  static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "day", Types.StringType.get()),
          Types.NestedField.optional(2, "n", Types.LongType.get()));

  final ManualLoop loop = new ManualLoop(0);
  final MemoryStore store = new MemoryStore(loop::wallMs);
  final TestNode node = new TestNode(loop, store);

  static JsonNode json(String text) {
    return Json.read(text.replace('\'', '"').getBytes(UTF_8), JsonNode.class);
  }

  static void refused(ThrowingCallable call, String reason) {
    assertThatThrownBy(call)
        .satisfies(error -> assertThat(Futures.cause(error)).hasMessageContaining(reason));
  }

  /** Makes the table through the catalog, with these further fields in the request. */
  void create(String more) {
    node.catalog("POST", "", json("{'namespace': ['fleet']}"));
    String table = "{'name': 'history', 'schema': " + SchemaParser.toJson(SCHEMA) + more + "}";
    assertThat(node.catalog("POST", "/fleet/tables", json(table)).get("error")).isNull();
  }

  /** Plans an import with these further fields, and does its part: one file for each day. */
  void prepare(String id, String fields, String... days) {
    String plan = "{'table': 'fleet.history', 'parts': 1" + (fields.isEmpty() ? "" : ", ") + fields;
    node.ask("PUT " + id, json(plan + "}"));
    work(id, 0, days);
  }

  JsonNode load(String id, String fields, String... days) {
    prepare(id, fields, days);
    return node.ask("POST " + id + "/commit");
  }

  void work(String id, int part, String... days) {
    work(node, id, part, days);
  }

  void work(TestNode through, String id, int part, String... days) {
    JsonNode attempt = through.ask("POST " + id + "/parts/" + part + "/attempts");
    List<String> files = new ArrayList<>();
    for (String day : days) {
      TextRows rows = new TextRows(RowSchema.unkeyed(SCHEMA, PartitionSpec.unpartitioned()));
      rows.addCells(List.of("day", "n"), List.of(day, "7"), 1);
      files.add(attempt.path("location").asText() + "/" + files.size() + ".parquet");
      store
          .put(
              key(files.getLast()),
              rows.encode(UnpooledByteBufAllocator.DEFAULT).getFirst().bytes())
          .join();
    }
    through.ask(
        "PUT " + id + "/parts/" + part,
        Map.of("attempt", attempt.path("attempt"), "files", files, "expected_rows", days.length));
  }

  /** The summary of the current version. */
  JsonNode summary() {
    JsonNode metadata = node.table("GET").path("metadata");
    return metadata
        .path("snapshots")
        .valueStream()
        .filter(one -> one.path("snapshot-id").equals(metadata.path("current-snapshot-id")))
        .findAny()
        .orElseThrow()
        .path("summary");
  }

  long rows() {
    return summary().path("total-records").asLong();
  }

  List<String> keys(String pattern) {
    return store.list("", "").join().stream()
        .map(Listed::key)
        .filter(k -> k.matches(pattern))
        .toList();
  }

  String key(String uri) {
    return uri.substring(store.root().length());
  }
}
