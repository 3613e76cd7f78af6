package dev.firth.rows;

import dev.firth.wire.RowWriter;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.DateTimeUtil;

/**
 * What rows should become, worked out the slow way, with the client's writer and Iceberg itself.
 */
final class Reference {
  private Reference() {}

  static ByteBuffer encode(Schema schema, List<Record> rows) {
    RowWriter out = new RowWriter(64);
    rows.forEach(row -> struct(RowSchema.writtenColumns(schema), row, out));
    return out.bytes();
  }

  static int bucket(Schema schema, Record row, int buckets) {
    Type type = schema.findType(RandomTable.KEY_ID);
    return Transforms.bucket(buckets).bind(type).apply(internal(row.getField("key")));
  }

  /** A value in the form that Iceberg's transforms, expressions and bounds use. */
  static Object internal(Object value) {
    return switch (value) {
      case LocalDate date -> DateTimeUtil.daysFromDate(date);
      case LocalTime time -> DateTimeUtil.microsFromTime(time);
      case LocalDateTime local -> DateTimeUtil.microsFromTimestamp(local);
      case OffsetDateTime zoned -> DateTimeUtil.microsFromTimestamptz(zoned);
      case null, default -> value;
    };
  }

  static List<Record> read(Schema schema, EncodedFile file) {
    return read(schema, ByteBufUtil.getBytes(file.bytes()), Expressions.alwaysTrue());
  }

  /** The rows of the row groups that Iceberg cannot rule out. */
  static List<Record> read(Schema schema, byte[] file, Expression filter) {
    try (CloseableIterable<Record> records =
        Parquet.read(new InMemoryInputFile(file))
            .project(schema)
            .filter(filter)
            .createReaderFunc(type -> GenericParquetReaders.buildReader(schema, type))
            .build()) {
      List<Record> rows = new ArrayList<>();
      records.forEach(row -> rows.add((Record) project(row, schema.asStruct())));
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A value as a later version of its type shows it. */
  static Object project(Object value, Type to) {
    return switch (value) {
      case Record from -> {
        Record record = GenericRecord.create(to.asStructType());
        for (NestedField field : to.asStructType().fields()) {
          NestedField old = from.struct().field(field.fieldId());
          Object had = old == null ? null : from.getField(old.name());
          record.setField(field.name(), project(had, field.type()));
        }
        yield record;
      }
      case List<?> list ->
          list.stream().map(e -> project(e, to.asListType().elementType())).toList();
      case Map<?, ?> map -> {
        Map<Object, Object> projected = new LinkedHashMap<>();
        Types.MapType type = to.asMapType();
        map.forEach(
            (k, v) -> projected.put(project(k, type.keyType()), project(v, type.valueType())));
        yield projected;
      }
      case Integer narrow when to instanceof Types.LongType -> narrow.longValue();
      case Float narrow when to instanceof Types.DoubleType -> narrow.doubleValue();
      case byte[] fixed -> ByteBuffer.wrap(fixed);
      case null, default -> value;
    };
  }

  private static void struct(List<NestedField> fields, Record record, RowWriter out) {
    int bitmap = out.putBitmap(fields.size());
    for (int i = 0; i < fields.size(); i++) {
      Object value = record.getField(fields.get(i).name());
      if (value != null) {
        out.setPresent(bitmap, i);
        value(fields.get(i).type(), value, out);
      }
    }
  }

  private static void value(Type type, Object value, RowWriter out) {
    switch (internal(value)) {
      case Boolean truth -> out.putBoolean(truth);
      case Integer number -> out.putInt(number);
      case Long number -> out.putLong(number);
      case Float number -> out.putFloat(number);
      case Double number -> out.putDouble(number);
      case BigDecimal decimal -> out.putDecimal(decimal.unscaledValue());
      case UUID uuid -> out.putUuid(uuid);
      case String text -> out.putString(text);
      case ByteBuffer bytes -> {
        if (type instanceof Types.BinaryType) {
          out.putCount(bytes.remaining());
        }
        out.putRaw(bytes, 0, bytes.remaining());
      }
      case List<?> list -> {
        out.putCount(list.size());
        items(type.asNestedType().fields().get(0), list, out);
      }
      case Map<?, ?> map -> {
        out.putCount(map.size());
        items(type.asNestedType().fields().get(0), map.keySet(), out);
        items(type.asNestedType().fields().get(1), map.values(), out);
      }
      default -> struct(type.asStructType().fields(), (Record) value, out);
    }
  }

  private static void items(NestedField item, Collection<?> values, RowWriter out) {
    int bitmap = out.putBitmap(item.isOptional() ? values.size() : 0);
    int index = 0;
    for (Object value : values) {
      if (value != null) {
        if (item.isOptional()) {
          out.setPresent(bitmap, index);
        }
        value(item.type(), value, out);
      }
      index++;
    }
  }
}
