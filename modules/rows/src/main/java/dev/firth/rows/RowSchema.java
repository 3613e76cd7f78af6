package dev.firth.rows;

import java.nio.ByteBuffer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;

/** One schema of a table, compiled. Immutable, and safe for any thread. */
public final class RowSchema {
  private RowSchema() {}

  /** Throws INVALID for an unknown schema ID, or a type or key that streams cannot carry. */
  public static RowSchema of(StreamLayout layout, int schemaId) {
    throw new UnsupportedOperationException();
  }

  /** The rows of a table that need not have a bucket key, as imports write them. */
  public static RowSchema unkeyed(Schema schema, PartitionSpec spec) {
    throw new UnsupportedOperationException();
  }

  public int schemaId() {
    throw new UnsupportedOperationException();
  }

  /** Throws INVALID unless the bytes from position to limit are such rows, all in the bucket. */
  public void check(ByteBuffer rows, int rowCount, int bucket) {
    throw new UnsupportedOperationException();
  }

  /** Whether every row's key is the one that the text spells. The rows need not be checked yet. */
  public boolean allKeysEqual(ByteBuffer rows, int rowCount, String key) {
    throw new UnsupportedOperationException();
  }
}
