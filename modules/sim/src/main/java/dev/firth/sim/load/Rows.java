package dev.firth.sim.load;

import dev.firth.rows.KafkaColumns;
import dev.firth.rows.StreamLayout;
import dev.firth.sim.check.Write;
import dev.firth.wire.RowWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The rows of every simulated table. {@code check} is the complement of {@code value}. */
final class Rows {
  static final String SCHEMA =
      """
      {"type": "struct", "fields": [
        {"id": 1, "name": "key", "type": "long", "required": true},
        {"id": 2, "name": "value", "type": "long", "required": true},
        {"id": 3, "name": "check", "type": "int", "required": true}]}""";

  private Rows() {}

  /** One row of any key that no client has sent. */
  static ByteBuffer stranger(StreamLayout layout, long key) {
    List<Types.NestedField> columns =
        layout.schema().columns().stream().filter(c -> !StreamLayout.isPosition(c)).toList();
    RowWriter out = new RowWriter(32);
    int bitmap = out.putBitmap(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      if (KafkaColumns.ALL.contains(columns.get(i).name())) {
        continue;
      }
      out.setPresent(bitmap, i);
      if (columns.get(i).type().typeId() == Type.TypeID.INTEGER) {
        out.putInt(0);
      } else {
        out.putLong(key);
      }
    }
    return out.bytes();
  }

  /** A retry carries the same rows, so a column added since the {@code first} try stays null. */
  static ByteBuffer encode(StreamLayout layout, Schema first, Write write) {
    List<Types.NestedField> columns =
        layout.schema().columns().stream().filter(c -> !StreamLayout.isPosition(c)).toList();

    RowWriter out = new RowWriter(32 * write.rowCount());
    for (int row = 0; row < write.rowCount(); row++) {
      int bitmap = out.putBitmap(columns.size());
      for (int i = 0; i < columns.size(); i++) {
        if (first.findField(columns.get(i).fieldId()) == null
            || KafkaColumns.ALL.contains(columns.get(i).name())) {
          continue;
        }
        long cell =
            switch (columns.get(i).name()) {
              case "key" -> write.key(row);
              case "check" -> ~write.value(row);
              default -> write.value(row);
            };
        out.setPresent(bitmap, i);
        if (columns.get(i).type().typeId() == Type.TypeID.INTEGER) {
          out.putInt((int) cell);
        } else {
          out.putLong(cell);
        }
      }
    }
    return out.bytes();
  }
}
