package dev.firth.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.firth.runtime.Json;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg snapshot, kept as its JSON so that writing metadata is mostly copying.
 *
 * @param keeps what it is known to keep of its parent
 * @param own whether Firth made it, and not an engine
 * @param synthetic whether Firth made it to stand for versions that have expired
 */
public record Snap(
    long id,
    @Nullable Long parent,
    long sequence,
    long timestampMs,
    String operation,
    Keeps keeps,
    boolean own,
    boolean synthetic,
    String json) {
  /** The field of a synthetic snapshot's summary that says what it is for. */
  public static final String SYNTHETIC = "firth.synthetic";

  public static final String ROOT = "root";

  /** The field that marks a version in which an erasure has removed rows. */
  public static final String ERASURE = "firth.erasure";

  /** The field with the ID of the load through which an engine made a snapshot, if it had one. */
  public static final String LOAD = "firth.load";

  /** The field that names the parent which a version had before that expired. */
  private static final String FIRST_PARENT = "firth.first-parent-id";

  /** The field that says what a version did, once a root has taken that over. */
  private static final String FIRST_OPERATION = "firth.first-operation";

  /** The field that says when an engine expired a snapshot that is still here. */
  private static final String EXPIRED = "firth.expired-ms";

  /** What a snapshot keeps of its parent, each more than the last. */
  public enum Keeps {
    UNKNOWN,
    FILES,
    MANIFESTS
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Snap of(JsonNode node) {
    JsonNode parent = node.path("parent-snapshot-id");
    // Iceberg's Java library leaves out a sequence number of 0, and other readers require it.
    ((ObjectNode) node).putIfAbsent("sequence-number", IntNode.valueOf(0));
    return new Snap(
        node.required("snapshot-id").asLong(),
        parent.isNumber() ? parent.asLong() : null,
        node.path("sequence-number").asLong(),
        node.required("timestamp-ms").asLong(),
        node.path("summary").path("operation").asText().intern(),
        keeps(node),
        isOwn(node),
        isOwn(node) && node.path("summary").has(SYNTHETIC),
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

  /** For a snapshot that has not been committed, or that has been given a new list. */
  public Snap withTimestamp(long ms) {
    return of(tree().put("timestamp-ms", ms));
  }

  /** For the same snapshots as {@link #withTimestamp}. */
  public Snap withSchema(int schemaId) {
    return of(tree().put("schema-id", schemaId));
  }

  /**
   * With a copy of its manifest list, which it needs before its parent or its time changes. While
   * Iceberg's Java library expires snapshots, it takes a changed one for expired and deletes the
   * list that it had.
   */
  public Snap withList(String uri) {
    return of(tree().put("manifest-list", uri));
  }

  /** As the child of a synthetic snapshot, which has its parent's files in other manifests. */
  public Snap withParent(long newParent, String copiedList) {
    ObjectNode node = withList(copiedList).tree().put("parent-snapshot-id", newParent);
    node.withObjectProperty("summary")
        .putIfAbsent(FIRST_PARENT, TextNode.valueOf(String.valueOf(parent)));
    return of(node);
  }

  /** As the child of a root that already has all its rows, so that no changelog repeats them. */
  public Snap withoutChanges() {
    return changesRows()
        ? withSummary(Map.of("operation", DataOperations.REPLACE, FIRST_OPERATION, operation))
        : this;
  }

  /** Whether its parent is a root that has taken over its changes. */
  public boolean isTakenOver() {
    return summary().has(FIRST_OPERATION);
  }

  /** As one that an engine has expired, and that stays a moment for its child's sake. */
  public Snap expiredAt(long ms) {
    return withSummary(Map.of(EXPIRED, Long.toString(ms)));
  }

  public OptionalLong expiredMs() {
    return json.contains(EXPIRED) && summary().has(EXPIRED)
        ? OptionalLong.of(summary().path(EXPIRED).asLong())
        : OptionalLong.empty();
  }

  /** Whether it may take rows away. An append only adds, and a compaction changes no row. */
  public boolean changesRows() {
    return !appends() && !operation.equals(DataOperations.REPLACE);
  }

  public boolean erases() {
    return own && changesRows() && summary().has(ERASURE);
  }

  /** Whether it stands for all the versions before the oldest that is retained. */
  public boolean isRoot() {
    return synthetic && summary().path(SYNTHETIC).asText().equals(ROOT);
  }

  public boolean appends() {
    return operation.equals(DataOperations.APPEND);
  }

  private ObjectNode tree() {
    return Json.read(json.getBytes(UTF_8), ObjectNode.class);
  }

  /** Only the summaries of Firth's own snapshots are trusted. */
  private static boolean isOwn(JsonNode node) {
    return Keys.isOwnList(node.path("manifest-list").asText());
  }

  private static Keeps keeps(JsonNode node) {
    JsonNode summary = node.path("summary");
    if (!isOwn(node) || !summary.path("operation").asText().equals(DataOperations.APPEND)) {
      return Keeps.UNKNOWN;
    }
    return summary.has(SnapshotSummary.REPLACED_MANIFESTS_COUNT)
            || summary.has(FIRST_PARENT)
            || summary.has(SYNTHETIC)
        ? Keeps.FILES
        : Keeps.MANIFESTS;
  }
}
