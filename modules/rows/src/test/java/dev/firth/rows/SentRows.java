package dev.firth.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.iceberg.types.Types.NestedField.optional;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.DateTimeUtil;

/**
 * Random nested rows in their sender's types, and a table of the same shape. Some of its columns
 * have other types, and some of the sender's fields have no column.
 */
final class SentRows {
  static final List<Type> PROTOBUF_TYPES =
      types("boolean int long float double string binary timestamptz decimal(20,0)");
  static final List<Type> ALL_TYPES =
      Stream.concat(
              PROTOBUF_TYPES.stream(),
              types("date time timestamp uuid fixed[8] decimal(38,4)").stream())
          .toList();

  private static final List<Type> KEY_TYPES = types("boolean int long string decimal(20,0)");
  private static final List<Type> NUMBERS =
      types("int long float double decimal(20,0) decimal(38,4)");
  private static final List<Type> BYTES = types("string binary uuid fixed[8]");
  private static final long DAY_MICROS = 86_400_000_000L;
  private static final List<Double> DOUBLES =
      List.of(
          0.0, -0.0, 17.0, 0.1, 71.5, 0x1p60, 1e-60, 1e300, Double.NaN, Double.NEGATIVE_INFINITY);
  private static final List<String> TEXTS =
      List.of(
          "",
          "17",
          "1234",
          "007",
          "1.5",
          "true",
          "AB12CD34",
          "robot-17",
          "sixteen letters.",
          "Müller",
          "\"\\\n\0😀",
          "2027-01-05",
          "f79c3e09-677c-4bbd-a479-3f349cb785e7");

  private record Pair(Type sent, Type column) {}

  /** Protobuf has fewer types, no null items, and no collection directly in another. */
  final boolean suitsProtobuf;

  final RowSchema sender;
  final RowSchema table;
  final List<Record> rows = new ArrayList<>();

  private final Random random;
  private int lastId = 1;

  SentRows(long seed) {
    random = new Random(new Random(seed).nextLong());
    suitsProtobuf = seed % 2 == 0;
    Pair row = struct(0);
    sender = Layouts.of(row.sent.asStructType().fields().toArray(NestedField[]::new));
    table = Layouts.of(row.column.asStructType().fields().toArray(NestedField[]::new));
    for (int i = 0; i < 20; i++) {
      rows.add((Record) value(sender.schema().asStruct()));
      rows.getLast().setField("key", "k");
    }
  }

  private static List<Type> types(String names) {
    return Stream.of(names.split(" ")).<Type>map(Types::fromPrimitiveString).toList();
  }

  private Pair struct(int depth) {
    List<NestedField> sent = new ArrayList<>();
    List<NestedField> columns = new ArrayList<>();
    for (int i = random.nextInt(depth == 0 ? 8 : 3); i >= 0; i--) {
      int id = ++lastId;
      Pair field = type(depth + 1, true);
      sent.add(optional(id, "c" + id, field.sent));
      columns.add(random.nextInt(columns.size() + 1), optional(id, "c" + id, field.column));
    }
    if (random.nextBoolean()) {
      int id = ++lastId;
      sent.add(optional(id, "new" + id, pick(suitsProtobuf ? PROTOBUF_TYPES : ALL_TYPES)));
    }
    return new Pair(Types.StructType.of(sent), Types.StructType.of(columns));
  }

  private Pair type(int depth, boolean mayRepeat) {
    int shape = depth > 3 ? 9 : random.nextInt(7);
    if (shape > 2) {
      return primitive(suitsProtobuf ? PROTOBUF_TYPES : ALL_TYPES);
    } else if (shape == 2 || !mayRepeat) {
      return struct(depth);
    }
    int id = ++lastId;
    Pair item = type(depth + 1, !suitsProtobuf);
    if (shape == 1) {
      return new Pair(
          Types.ListType.ofOptional(id, item.sent), Types.ListType.ofOptional(id, item.column));
    }
    int keyId = ++lastId;
    Pair key = primitive(KEY_TYPES);
    return new Pair(
        Types.MapType.ofOptional(keyId, id, key.sent, item.sent),
        Types.MapType.ofOptional(keyId, id, key.column, item.column));
  }

  private Pair primitive(List<Type> types) {
    Type sent = pick(types);
    List<Type> alike = NUMBERS.contains(sent) ? NUMBERS : BYTES.contains(sent) ? BYTES : ALL_TYPES;
    return new Pair(sent, pick(List.of(sent, sent, sent, pick(alike), pick(ALL_TYPES))));
  }

  private Object value(Type type) {
    long micros = random.nextLong(-2_000_000_000_000_000L, 4_000_000_000_000_000L);
    micros -= random.nextBoolean() ? 0 : micros % DAY_MICROS;
    double real = random.nextBoolean() ? pick(DOUBLES) : random.nextGaussian();
    long whole = random.nextLong() >> pick(List.of(0, 8, 36, 50, 62));
    return switch (type) {
      case Types.StructType struct -> {
        Record record = GenericRecord.create(struct);
        struct.fields().forEach(field -> record.setField(field.name(), orNull(field.type(), true)));
        yield record;
      }
      case Types.ListType list ->
          Stream.generate(() -> orNull(list.elementType(), !suitsProtobuf))
              .limit(random.nextInt(4))
              .toList();
      case Types.MapType map -> {
        Map<Object, Object> entries = new LinkedHashMap<>();
        for (int i = random.nextInt(4); i > 0; i--) {
          entries.put(value(map.keyType()), orNull(map.valueType(), !suitsProtobuf));
        }
        yield entries;
      }
      case Types.BooleanType _ -> random.nextBoolean();
      case Types.IntegerType _ -> (int) whole;
      case Types.LongType _ -> whole;
      case Types.FloatType _ -> (float) real;
      case Types.DoubleType _ -> real;
      case Types.DecimalType decimal ->
          decimal.scale() == 0
              ? new BigDecimal(Long.toUnsignedString(whole))
              : BigDecimal.valueOf(whole, random.nextInt(2) * 4).setScale(4);
      case Types.DateType _ -> LocalDate.ofEpochDay(micros / DAY_MICROS);
      case Types.TimeType _ -> LocalTime.ofNanoOfDay(1000 * Math.floorMod(micros, DAY_MICROS));
      case Types.TimestampType timestamp ->
          timestamp.shouldAdjustToUTC()
              ? DateTimeUtil.timestamptzFromMicros(micros)
              : DateTimeUtil.timestampFromMicros(micros);
      case Types.UUIDType _ -> new UUID(random.nextLong(), random.nextLong());
      case Types.FixedType _ -> ByteBuffer.allocate(8).putLong(0, whole);
      case Types.BinaryType _ -> ByteBuffer.wrap(pick(TEXTS).getBytes(ISO_8859_1));
      default -> pick(TEXTS);
    };
  }

  private Object orNull(Type type, boolean mayBeNull) {
    return mayBeNull && random.nextInt(4) == 0 ? null : value(type);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
