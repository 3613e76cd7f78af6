package dev.firth.server;

import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Encodes a row and throws the file away. A process's first file loads Parquet and zstd, which on a
 * busy machine takes long enough for a node to think itself overloaded, or to delay a takeover.
 */
final class Rehearsal {
  private Rehearsal() {}

  static void run(ByteBufAllocator allocator) {
    Schema schema =
        new Schema(
            NestedField.required(1, "text", Types.StringType.get()),
            NestedField.optional(2, "number", Types.DoubleType.get()));
    TextRows rows = new TextRows(RowSchema.unkeyed(schema, PartitionSpec.unpartitioned()));
    rows.addCells(List.of("text", "number"), List.of("compressible ".repeat(100), "1"), 1);
    rows.encode(allocator).forEach(file -> file.bytes().release());
  }
}
