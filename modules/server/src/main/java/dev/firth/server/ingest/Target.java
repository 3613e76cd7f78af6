package dev.firth.server.ingest;

import dev.firth.rows.RowSchema;
import dev.firth.tables.StreamTable;

/** A table, and the schema that writes to it are converted to. */
public record Target(StreamTable table, RowSchema schema) {
  public boolean hasSchemaOf(StreamTable other) {
    return table.ref().equals(other.ref())
        && table.layout().schemaId() == other.layout().schemaId()
        && table.layout().buckets() == other.layout().buckets()
        && table.layout().spec().equals(other.layout().spec());
  }
}
