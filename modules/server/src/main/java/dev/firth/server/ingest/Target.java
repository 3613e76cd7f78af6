package dev.firth.server.ingest;

import dev.firth.rows.RowSchema;
import dev.firth.tables.StreamTable;
import java.util.stream.Stream;

/** A table, and the schema that writes to it are converted to. Safe for any thread. */
public record Target(StreamTable table, RowSchema schema, Compiled compiled) {
  /** A repeat is compared in at most so many of the {@link #earlier} schemas. */
  public static final int MOST_EARLIER = 16;

  public Target(StreamTable table, RowSchema schema) {
    this(table, schema, new Compiled(table, schema));
  }

  public int revision() {
    return table.layout().revision();
  }

  /**
   * The same table with earlier schemas or specs, latest first. Between them they take the writes
   * that it once took and no longer does, or now stores as other values.
   */
  public Stream<Target> earlier() {
    return compiled.earlier().stream().map(other -> new Target(table, other, compiled));
  }
}
