package dev.firth.tables.head;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.firth.runtime.Json;
import java.util.Map;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg snapshot, kept as its JSON so that writing metadata is mostly copying.
 *
 * @param keeps what it is known to keep of its parent
 */
public record Snap(
    long id, @Nullable Long parent, long sequence, long timestampMs, Keeps keeps, String json) {

  /** What a snapshot keeps of its parent, each more than the last. */
  public enum Keeps {
    UNKNOWN,
    FILES,
    MANIFESTS
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Snap of(JsonNode node) {
    JsonNode parent = node.path("parent-snapshot-id");
    return new Snap(
        node.required("snapshot-id").asLong(),
        parent.isNumber() ? parent.asLong() : null,
        node.path("sequence-number").asLong(),
        node.required("timestamp-ms").asLong(),
        keeps(node),
        node.toString());
  }

  @JsonValue
  RawValue raw() {
    return new RawValue(json);
  }

  public String manifestList() {
    return tree().required("manifest-list").asText();
  }

  public JsonNode summary() {
    return tree().path("summary");
  }

  public Snap withSummary(Map<String, String> more) {
    ObjectNode node = tree();
    more.forEach(node.withObjectProperty("summary")::put);
    return of(node);
  }

  private ObjectNode tree() {
    return Json.read(json.getBytes(UTF_8), ObjectNode.class);
  }

  /** Only the summaries of Firth's own snapshots are trusted. */
  private static Keeps keeps(JsonNode node) {
    JsonNode summary = node.path("summary");
    if (!Keys.isMeta(node.path("manifest-list").asText())
        || !summary.path("operation").asText().equals(DataOperations.APPEND)) {
      return Keeps.UNKNOWN;
    }
    return summary.has(SnapshotSummary.REPLACED_MANIFESTS_COUNT) ? Keeps.FILES : Keeps.MANIFESTS;
  }
}
