package dev.firth.cli.table;

import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.Values;
import dev.firth.rows.JsonRowWriter;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;

/** Prints Iceberg's records. They go by way of the row format, so followers get the same JSON. */
final class JsonLines {
  private final Field row;
  private final int[] positions;
  private final Bytes encoded = new Bytes(256);
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
  private final JsonRowWriter json;

  /** For these columns of records of this schema. */
  JsonLines(Schema schema, List<String> columns) {
    List<Types.NestedField> fields = columns.stream().map(schema.asStruct()::field).toList();
    row = Field.row(fields, PartitionSpec.unpartitioned());
    positions = fields.stream().mapToInt(schema.columns()::indexOf).toArray();
    json = new JsonRowWriter(row, Set.of(), lines::write);
  }

  void add(Record record) {
    encoded.truncate(0);
    putStruct(row, record);
    json.writeRow(encoded.view(), 0);
    lines.write('\n');
  }

  int bytes() {
    return lines.size();
  }

  /** The lines so far, which are then forgotten. */
  byte[] take() {
    byte[] taken = lines.toByteArray();
    lines.reset();
    return taken;
  }

  private void putStruct(Field struct, Record record) {
    int bitmap = encoded.putZeros(RowBytes.bitmapBytes(struct.children.length));
    for (int i = 0; i < struct.children.length; i++) {
      Object value = record.get(struct == row ? positions[i] : i);
      if (value != null) {
        encoded.setBit(bitmap, i);
        put(struct.children[i], value);
      }
    }
  }

  private void put(Field field, Object value) {
    switch (field.typeId) {
      case BOOLEAN -> encoded.putByte((Boolean) value ? 1 : 0);
      case INTEGER -> encoded.putInt((Integer) value);
      case LONG -> encoded.putLong(((Number) value).longValue());
      case FLOAT -> encoded.putInt(Float.floatToRawIntBits((Float) value));
      case DOUBLE -> encoded.putLong(Double.doubleToRawLongBits(((Number) value).doubleValue()));
      case DECIMAL ->
          encoded.putInt128(
              ((BigDecimal) value)
                  .setScale(((Types.DecimalType) field.type).scale())
                  .unscaledValue());
      case DATE -> encoded.putInt((int) ((LocalDate) value).toEpochDay());
      case TIME -> encoded.putLong(((LocalTime) value).toNanoOfDay() / 1000);
      case TIMESTAMP -> encoded.putLong(micros(value));
      case STRUCT -> putStruct(field, (Record) value);
      case LIST -> {
        List<?> list = (List<?>) value;
        encoded.putVarint(list.size());
        putItems(field.children[0], list);
      }
      case MAP -> {
        Map<?, ?> map = (Map<?, ?>) value;
        encoded.putVarint(map.size());
        putItems(field.children[0], map.keySet());
        putItems(field.children[1], map.values());
      }
      default -> {
        byte[] bytes = bytesOf(value);
        Values.putLength(field, bytes.length, encoded);
        encoded.put(bytes);
      }
    }
  }

  private void putItems(Field item, Collection<?> values) {
    int bitmap = encoded.putZeros(item.required ? 0 : RowBytes.bitmapBytes(values.size()));
    int index = 0;
    for (Object value : values) {
      if (value == null && item.required) {
        throw new IllegalArgumentException(
            "A file has a null in '" + item.path + "', which is required");
      } else if (value != null) {
        if (!item.required) {
          encoded.setBit(bitmap, index);
        }
        put(item, value);
      }
      index++;
    }
  }

  /** The least timestamp overflows twice here, and so comes out right. */
  @SuppressWarnings("JavaLocalDateTimeGetNano")
  private static long micros(Object timestamp) {
    LocalDateTime time =
        timestamp instanceof OffsetDateTime zoned
            ? zoned.withOffsetSameInstant(ZoneOffset.UTC).toLocalDateTime()
            : (LocalDateTime) timestamp;
    return time.toEpochSecond(ZoneOffset.UTC) * 1_000_000 + time.getNano() / 1000;
  }

  private static byte[] bytesOf(Object value) {
    if (value instanceof String text) {
      return text.getBytes(StandardCharsets.UTF_8);
    } else if (value instanceof UUID id) {
      return UUIDUtil.convert(id);
    }
    return value instanceof ByteBuffer bytes ? ByteBuffers.toByteArray(bytes) : (byte[]) value;
  }
}
