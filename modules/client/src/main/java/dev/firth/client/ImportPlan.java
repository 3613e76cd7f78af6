package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;

/** What a bulk import is to be. Immutable: each {@code with} method returns a new plan. */
public final class ImportPlan {
  private final ObjectNode body;

  private ImportPlan(ObjectNode body) {
    this.body = body;
  }

  /** An import into a table that exists. */
  public static ImportPlan into(String table, int parts) {
    return new ImportPlan(
        JsonNodeFactory.instance.objectNode().put("table", table).put("parts", parts));
  }

  /** An import whose commit creates the table. The schema is in Iceberg's JSON. */
  public static ImportPlan creating(String table, int parts, String schema) {
    return into(table, parts).with("schema", Api.parse(schema));
  }

  /** Partitions a new table. The spec is in Iceberg's JSON. */
  public ImportPlan withPartitionSpec(String spec) {
    return with("partition_spec", Api.parse(spec));
  }

  /** Sets a new table's properties. With {@code firth.bucket-key} it takes streams afterwards. */
  public ImportPlan withProperties(Map<String, String> properties) {
    ObjectNode object = body.objectNode();
    properties.forEach(object::put);
    return with("properties", object);
  }

  /** Refuses the commit unless the parts have exactly this many rows. */
  public ImportPlan withExpectedRows(long rows) {
    return with("expected_rows", body.numberNode(rows));
  }

  /**
   * Refuses the commit if by then the table has been loaded: if an import made it or added to it,
   * or it has rows and takes no streams. So a job that is run again does not double its rows.
   */
  public ImportPlan withoutAppend() {
    return with("append", body.booleanNode(false));
  }

  /** Lets the commit add to a table that an import made, and add files that the table has had. */
  public ImportPlan withAppend() {
    return with("append", body.booleanNode(true));
  }

  /**
   * Lets the commit add to any table, unless that has had one of the files in the plan's inputs.
   * {@link FirthClient#loadedFiles} tells which to leave out.
   */
  public ImportPlan withNewFiles() {
    return with("new_files", body.booleanNode(true));
  }

  /** Has the commit take the place of all the table's rows. It needs the scope {@code admin}. */
  public ImportPlan replacingTable() {
    return with("replace", body.textNode("table"));
  }

  /** As {@link #replacingTable}, for only the partitions that the import has rows in. */
  public ImportPlan replacingPartitions() {
    return with("replace", body.textNode("partitions"));
  }

  /**
   * Names the exact rows of the job. Another import into the table with the same fingerprint is
   * taken for a repeat, whatever its parts, and is refused unless it appends.
   */
  public ImportPlan withFingerprint(String fingerprint) {
    return with("fingerprint", body.textNode(fingerprint));
  }

  /**
   * Pins one value for each part, which every attempt at that part is handed. The table remembers
   * the files that they name: as a URI, an array of URIs, or objects with a {@code uri} and perhaps
   * an {@code etag}, or a {@code size} and {@code modified_ms}.
   */
  public ImportPlan withInputs(List<? extends JsonNode> inputs) {
    return with("inputs", body.arrayNode().addAll(inputs));
  }

  /** Stores a value that every worker finds in the status. */
  public ImportPlan withOptions(JsonNode options) {
    return with("options", options);
  }

  ObjectNode body() {
    return body;
  }

  private ImportPlan with(String field, JsonNode value) {
    ObjectNode copy = body.objectNode().setAll(body);
    return new ImportPlan(copy.set(field, value));
  }
}
