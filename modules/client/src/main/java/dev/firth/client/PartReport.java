package dev.firth.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a worker says of a part. Immutable: each {@code with} method returns a new report. */
public final class PartReport {
  private final Map<String, Object> fields;

  private PartReport(Map<String, Object> fields) {
    this.fields = fields;
  }

  /** The Parquet files, by URI, that hold all of the part's rows. */
  public static PartReport of(List<String> files) {
    return new PartReport(Map.of("files", List.copyOf(files)));
  }

  /**
   * Gives partition values by file and then by partition field. They are needed only where a file's
   * statistics cannot show them, as for {@code bucket}.
   */
  public PartReport withPartitions(Map<String, ? extends Map<String, ?>> partitions) {
    return with("partitions", partitions);
  }

  /**
   * Makes the report fail with INVALID unless the part has exactly so many rows. Take that number
   * from the source: an input that ends early with no error, as that of a stopped Spark task does,
   * would otherwise pass for the whole part.
   */
  public PartReport withExpectedRows(long rows) {
    return with("expected_rows", rows);
  }

  /**
   * Does without a count of rows, for a worker that knows in another way that its part is whole.
   */
  public PartReport uncounted() {
    return with("uncounted", true);
  }

  /** Says which of the table's schemas the files' field IDs are of, if not the current one. */
  public PartReport withSchemaId(int schemaId) {
    return with("schema_id", schemaId);
  }

  /**
   * Spares the node from decoding the files that Firth itself has just written. It still decodes
   * any others.
   */
  public PartReport withoutPageCheck() {
    return with("check_pages", false);
  }

  /** Counts the rows that were given to {@link BulkImport#setAside}. */
  public PartReport withBadRows(long count) {
    return with("bad_rows", count);
  }

  Map<String, Object> body(BulkImport.Attempt attempt) {
    PartReport named = with("attempt", attempt.id());
    Integer input = attempt.inputChecksum();
    return (input == null ? named : named.with("input_checksum", input)).fields;
  }

  private PartReport with(String field, Object value) {
    Map<String, Object> copy = new HashMap<>(fields);
    copy.put(field, value);
    return new PartReport(copy);
  }
}
