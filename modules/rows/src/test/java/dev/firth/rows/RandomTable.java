package dev.firth.rows;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.DateTimeUtil;

/** A streaming table of random shape, and rows for it, all from one seed. */
final class RandomTable {
  static final int KEY_ID = 1;

  private static final List<Type> KEY_TYPES =
      List.of(
          Types.StringType.get(),
          Types.IntegerType.get(),
          Types.LongType.get(),
          Types.DateType.get(),
          Types.TimeType.get(),
          Types.TimestampType.withZone(),
          Types.TimestampType.withoutZone(),
          Types.BinaryType.get(),
          Types.UUIDType.get(),
          Types.FixedType.ofLength(5),
          Types.FixedType.ofLength(90),
          Types.DecimalType.of(7, 2),
          Types.DecimalType.of(15, 0),
          Types.DecimalType.of(30, 10));
  private static final List<Type> OTHER_TYPES =
      List.of(Types.BooleanType.get(), Types.FloatType.get(), Types.DoubleType.get());
  private static final double[] ODD_DOUBLES = {
    0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
  };
  private static final int[] CODE_POINTS = {
    'a', '"', '\n', 0, 0xE9, 0xD7FF, 0xFFFF, 0x1F916, 0x10FFFF
  };

  /** How one field's values are spread. */
  private record Habit(double nulls, int leadingNulls, int distinct, int longest) {}

  final Random random;
  final Schema schema;
  final int buckets;

  private final Map<Integer, Habit> habits = new HashMap<>();
  private int lastId = 3;
  private int rowNumber;

  RandomTable(long seed) {
    this.random = new Random(new Random(seed).nextLong());
    this.buckets = 1 + random.nextInt(9);
    List<NestedField> columns = new ArrayList<>(fields(1 + random.nextInt(12), 0));
    columns.add(random.nextInt(columns.size()), optional(KEY_ID, "key", pick(KEY_TYPES)));
    columns.add(optional(2, StreamLayout.BUCKET_COLUMN, Types.IntegerType.get()));
    columns.add(optional(3, StreamLayout.OFFSET_COLUMN, Types.LongType.get()));
    this.schema = new Schema(0, columns);
  }

  StreamLayout layout() {
    return new StreamLayout(Map.of(0, schema), 0, PartitionSpec.unpartitioned(), KEY_ID, buckets);
  }

  /** A row whose {@code _bucket} and {@code _offset} are null. */
  Record row(Schema in) {
    rowNumber++;
    Record row = GenericRecord.create(in);
    for (NestedField column : RowSchema.writtenColumns(in)) {
      row.setField(column.name(), field(column));
    }
    return row;
  }

  /** The schema with fields added, dropped, renamed, widened and moved, at every depth. */
  Schema evolved() {
    return new Schema(1, evolve(schema.asStruct()).asStructType().fields());
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Type evolve(Type type) {
    return switch (type) {
      case Types.StructType struct -> {
        List<NestedField> fields = new ArrayList<>();
        for (NestedField field : struct.fields()) {
          if (field.fieldId() <= 3) {
            fields.add(field);
          } else if (random.nextInt(5) > 0) {
            NestedField.Builder next = NestedField.from(field).ofType(evolve(field.type()));
            next.withName(random.nextBoolean() ? field.name() : field.name() + "_renamed");
            fields.add(
                random.nextInt(fields.size() + 1),
                (random.nextBoolean() ? next : next.asOptional()).build());
          }
        }
        int id = ++lastId;
        fields.add(random.nextInt(fields.size() + 1), optional(id, "added" + id, type(2)));
        yield Types.StructType.of(fields);
      }
      case Types.ListType list ->
          Types.ListType.ofOptional(list.elementId(), evolve(list.elementType()));
      case Types.MapType map ->
          Types.MapType.ofOptional(
              map.keyId(), map.valueId(), map.keyType(), evolve(map.valueType()));
      case Types.IntegerType _ -> Types.LongType.get();
      case Types.FloatType _ -> Types.DoubleType.get();
      case Types.DecimalType decimal ->
          Types.DecimalType.of(decimal.precision() + 8, decimal.scale());
      default -> type;
    };
  }

  private List<NestedField> fields(int count, int depth) {
    List<NestedField> fields = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int id = ++lastId;
      Type type = type(depth);
      fields.add(
          random.nextInt(3) == 0 ? required(id, "c" + id, type) : optional(id, "c" + id, type));
    }
    return fields;
  }

  private Type type(int depth) {
    boolean optional = random.nextBoolean();
    int first = ++lastId;
    int second = ++lastId;
    return switch (random.nextInt(depth < 3 ? 12 : 9)) {
      case 0, 1, 2 -> pick(OTHER_TYPES);
      case 3 -> Types.StringType.get();
      case 9 -> Types.StructType.of(fields(1 + random.nextInt(depth == 0 ? 10 : 3), depth + 1));
      case 10 ->
          optional
              ? Types.ListType.ofOptional(first, type(depth + 1))
              : Types.ListType.ofRequired(first, type(depth + 1));
      case 11 ->
          optional
              ? Types.MapType.ofOptional(first, second, pick(KEY_TYPES), type(depth + 1))
              : Types.MapType.ofRequired(first, second, pick(KEY_TYPES), type(depth + 1));
      default -> pick(KEY_TYPES);
    };
  }

  private Object field(NestedField field) {
    Habit habit =
        habits.computeIfAbsent(
            field.fieldId(),
            _ ->
                new Habit(
                    pick(List.of(0.0, 0.0, 0.02, 0.5, 0.98, 1.0)),
                    pick(List.of(0, 0, 0, 0, 0, 22_000)),
                    pick(List.of(1, 3, 300, Integer.MAX_VALUE, Integer.MAX_VALUE)),
                    pick(List.of(4, 12, 12, 100, 700))));
    if (field.isOptional()
        && field.fieldId() != KEY_ID
        && (rowNumber < habit.leadingNulls || random.nextDouble() < habit.nulls)) {
      return null;
    }
    if (field.type().isPrimitiveType()) {
      Random source =
          new Random(random.nextInt(habit.distinct) * 0x9E3779B97F4A7C15L + field.fieldId());
      return primitive(field.type(), source, habit.longest);
    }
    return nested(field.type().asNestedType());
  }

  private Object nested(Type.NestedType type) {
    List<NestedField> fields = type.fields();
    if (type instanceof Types.StructType struct) {
      Record record = GenericRecord.create(struct);
      fields.forEach(field -> record.setField(field.name(), field(field)));
      return record;
    }
    List<Object> list = new ArrayList<>();
    Map<Object, Object> map = new LinkedHashMap<>();
    for (int i = random.nextInt(random.nextInt(10) == 0 ? 12 : 3); i > 0; i--) {
      if (type.isListType()) {
        list.add(field(fields.get(0)));
      } else {
        map.put(field(fields.get(0)), field(fields.get(1)));
      }
    }
    return type.isListType() ? list : map;
  }

  /** Binary and fixed values are both ByteBuffers here, so that equals works on them. */
  private static Object primitive(Type type, Random random, int longest) {
    long micros = random.nextLong(-2_000_000_000_000_000L, 4_000_000_000_000_000L);
    double real = random.nextInt(200) == 0 ? ODD_DOUBLES[random.nextInt(5)] : random.nextGaussian();
    return switch (type) {
      case Types.BooleanType _ -> random.nextBoolean();
      case Types.IntegerType _ -> random.nextInt() >> random.nextInt(32);
      case Types.LongType _ -> random.nextLong() >> random.nextInt(64);
      case Types.FloatType _ -> (float) real;
      case Types.DoubleType _ -> real;
      case Types.DateType _ -> LocalDate.ofEpochDay(random.nextInt(-50_000, 50_000));
      case Types.TimeType _ -> LocalTime.ofNanoOfDay(1000 * random.nextLong(86_400_000_000L));
      case Types.TimestampType timestamp ->
          timestamp.shouldAdjustToUTC()
              ? DateTimeUtil.timestamptzFromMicros(micros)
              : DateTimeUtil.timestampFromMicros(micros);
      case Types.UUIDType _ -> new UUID(random.nextLong(), random.nextLong());
      case Types.FixedType fixed -> bytes(random, fixed.length());
      case Types.BinaryType _ -> bytes(random, random.nextInt(longest));
      case Types.DecimalType decimal -> {
        BigInteger unscaled = new BigInteger(1 + random.nextInt(3 * decimal.precision()), random);
        yield new BigDecimal(random.nextBoolean() ? unscaled : unscaled.negate(), decimal.scale());
      }
      default -> text(random, longest);
    };
  }

  private static ByteBuffer bytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private static String text(Random random, int longest) {
    boolean ascii = random.nextBoolean();
    StringBuilder text = new StringBuilder();
    for (int i = random.nextInt(longest); i > 0; i--) {
      text.appendCodePoint(
          ascii ? 'a' + random.nextInt(4) : CODE_POINTS[random.nextInt(CODE_POINTS.length)]);
    }
    return text.toString();
  }
}
