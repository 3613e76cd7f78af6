package dev.firth.rows.arrow;

import static java.util.Objects.requireNonNullElse;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.JsonText;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.UnknownFields;
import dev.firth.rows.arrow.Vector.Copier;
import dev.firth.rows.arrow.Vector.Layout;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.FixedSizeBinary;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/**
 * Binds Arrow fields without a table: to print their values as JSON, which is how a rescued field
 * or row is kept, and to say which column would hold them.
 */
final class JsonBinder {
  /** The message leads this walk, and may loop back on itself. */
  private static final int MOST_FIELDS = 20_000;

  private static final int UUID_BYTES = 16;
  private static final int MOST_DEPTH = 50;
  private static final int MOST_NAME_CHARS = 1 << 20;

  /**
   * A field whose copier prints JSON.
   *
   * @param type null if the field can hold only nulls
   */
  record Bound(Vector vector, org.apache.iceberg.types.@Nullable Type type) {
    void print(Array array, int index, Bytes out) {
      if (vector.isPresent(array, Objects.checkIndex(index, array.length()))) {
        vector.copier().copy(array, index, out);
      } else {
        JsonText.put("null", out);
      }
    }

    UnknownFields.Value valueAt(Array array, int index) {
      return new UnknownFields.Value() {
        @Override
        public void writeJson(Bytes out) {
          print(array, index, out);
        }

        @Override
        public void describe(UnknownFields.Parts parts) {
          if (type != null) {
            parts.accept(List.of(), type);
          }
        }
      };
    }
  }

  private interface Spelling {
    Object of(Array array, int index);
  }

  private final List<Dictionary> dictionaries;
  private int fieldCount;
  private long nameChars;
  private int depth;

  /** Adds the dictionaries that it meets to the list. */
  JsonBinder(List<Dictionary> dictionaries) {
    this.dictionaries = dictionaries;
  }

  Bound bind(ArrowField field) {
    nameChars += field.name().length();
    if (++fieldCount > MOST_FIELDS || ++depth > MOST_DEPTH || nameChars > MOST_NAME_CHARS) {
      throw Messages.malformed("its schema is too large or too deep");
    }
    Bound values = values(field);
    depth--;
    return new Bound(
        Dictionary.bind(field, field.name(), values.vector, dictionaries), values.type);
  }

  Bound struct(int count, IntFunction<org.apache.arrow.flatbuf.Field> fields) {
    List<String> names = new ArrayList<>();
    List<Bound> children = new ArrayList<>();
    List<NestedField> columns = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      ArrowField field = new ArrowField(fields.apply(i));
      children.add(bind(field));
      names.add(field.name());
      if (children.getLast().type instanceof org.apache.iceberg.types.Type type) {
        columns.add(NestedField.optional(0, field.name(), type));
      }
    }
    Copier copier =
        (array, index, out) -> {
          out.putByte('{');
          for (int i = 0; i < count; i++) {
            JsonText.put(i == 0 ? "" : ",", out);
            JsonText.quote(names.get(i), out);
            out.putByte(':');
            children.get(i).print(array.children()[i], index, out);
          }
          out.putByte('}');
        };
    Vector[] vectors = children.stream().map(Bound::vector).toArray(Vector[]::new);
    return new Bound(
        new Vector(Layout.NO_BUFFER, vectors, copier, null),
        columns.isEmpty() ? null : Types.StructType.of(columns));
  }

  private Bound values(ArrowField field) {
    return switch (field.type()) {
      case Type.Null -> new Bound(Vector.of(Layout.NULLS, (_, _, _) -> {}), null);
      case Type.RunEndEncoded -> {
        Bound values = bind(field.child(1));
        yield new Bound(Runs.bind(field.child(0), values.vector), values.type);
      }
      case Type.Struct_ -> struct(field.table().childrenLength(), field.table()::children);
      case Type.List,
          Type.LargeList,
          Type.ListView,
          Type.LargeListView,
          Type.FixedSizeList,
          Type.Map ->
          collection(field);
      case Type.Utf8, Type.LargeUtf8 ->
          new Bound(
              Scalars.offsets(JsonBinder::text, field.type() == Type.LargeUtf8),
              Types.StringType.get());
      case Type.Binary, Type.LargeBinary ->
          new Bound(
              Scalars.offsets(JsonBinder::base64, field.type() == Type.LargeBinary),
              Types.BinaryType.get());
      case Type.Utf8View -> new Bound(Scalars.views(JsonBinder::text), Types.StringType.get());
      case Type.BinaryView -> new Bound(Scalars.views(JsonBinder::base64), Types.BinaryType.get());
      case Type.FixedSizeBinary -> {
        int width = field.details(new FixedSizeBinary()).byteWidth();
        if (width == UUID_BYTES && field.isUuid()) {
          yield scalar(Types.UUIDType.get(), JsonBinder::uuid);
        }
        Copier copier =
            (array, i, out) -> base64(array.buffers()[0], Math.multiplyExact(i, width), width, out);
        yield new Bound(Vector.of(Layout.ONE_BUFFER, copier), Types.BinaryType.get());
      }
      case Type.Bool ->
          scalar(Types.BooleanType.get(), (array, i) -> RowBytes.bit(array.buffers()[0], 0, i));
      case Type.Int -> integers(field.details(new Int()));
      // A long column would lose the unit.
      case Type.Duration ->
          scalar(Types.UnknownType.get(), (array, i) -> array.integer(0, i, 8, true));
      case Type.FloatingPoint -> floats(field.details(new FloatingPoint()));
      case Type.Decimal -> decimals(field.details(new Decimal()));
      case Type.Date, Type.Time, Type.Timestamp -> times(field);
      default ->
          throw new BadValue(field.name(), "no column takes Arrow's " + Type.name(field.type()));
    };
  }

  /** A map is printed as its entries, since its keys need not be text. */
  private Bound collection(ArrowField field) {
    Bound items = bind(field.child(0));
    Vector vector =
        Binder.ranges(
            field,
            items.vector,
            (array, from, count, out) -> {
              out.putByte('[');
              for (int i = 0; i < count; i++) {
                JsonText.put(i == 0 ? "" : ",", out);
                items.print(array, from + i, out);
              }
              out.putByte(']');
            });
    if (field.type() == Type.Map
        && items.type instanceof Types.StructType entry
        && entry.fields().size() == 2) {
      return new Bound(
          vector,
          Types.MapType.ofOptional(
              0, 1, entry.fields().get(0).type(), entry.fields().get(1).type()));
    }
    return new Bound(vector, items.type == null ? null : Types.ListType.ofOptional(0, items.type));
  }

  private static Bound integers(Int type) {
    int bytes = Scalars.integerBytes(type.bitWidth());
    boolean signed = type.isSigned();
    if (bytes == Long.BYTES && !signed) {
      return scalar(
          Types.DecimalType.of(20, 0),
          (array, i) -> Long.toUnsignedString(array.integer(0, i, bytes, false)));
    }
    boolean fitsInt = bytes < Integer.BYTES || (bytes == Integer.BYTES && signed);
    return scalar(
        fitsInt ? Types.IntegerType.get() : Types.LongType.get(),
        (array, i) -> array.integer(0, i, bytes, signed));
  }

  private static Bound floats(FloatingPoint type) {
    return switch (type.precision()) {
      case Precision.HALF ->
          scalar(
              Types.FloatType.get(),
              (array, i) -> number(Float.float16ToFloat(array.buffers()[0].getShort(2 * i))));
      case Precision.SINGLE ->
          scalar(Types.FloatType.get(), (array, i) -> number(array.buffers()[0].getFloat(4 * i)));
      default ->
          scalar(Types.DoubleType.get(), (array, i) -> number(array.buffers()[0].getDouble(8 * i)));
    };
  }

  /** JSON has no number for NaN or infinity. */
  private static String number(Number value) {
    return Double.isFinite(value.doubleValue()) ? value.toString() : "\"" + value + "\"";
  }

  private static Bound decimals(Decimal type) {
    int bits = type.bitWidth();
    int scale = type.scale();
    if (!List.of(32, 64, 128, 256).contains(bits)) {
      throw Messages.malformed("a decimal has " + bits + " bits");
    }
    return scalar(
        Types.DecimalType.of(38, Math.clamp(scale, 0, 38)),
        (array, i) -> Scalars.decimal(array, i, bits, scale));
  }

  private static Bound times(ArrowField field) {
    if (field.type() == Type.Date) {
      boolean days = field.details(new Date()).unit() == DateUnit.DAY;
      return times(
          Types.DateType.get(),
          days ? TimeUnit.DAYS : TimeUnit.MILLISECONDS,
          days ? 4 : 8,
          DateTimeFormatter.ISO_LOCAL_DATE);
    } else if (field.type() == Type.Time) {
      Time time = field.details(new Time());
      return times(
          Types.TimeType.get(),
          Scalars.UNITS.get(time.unit()),
          Scalars.integerBytes(time.bitWidth()),
          DateTimeFormatter.ISO_LOCAL_TIME);
    }
    Timestamp stamp = field.details(new Timestamp());
    TimeUnit unit = Scalars.UNITS.get(stamp.unit());
    return requireNonNullElse(stamp.timezone(), "").isEmpty()
        ? times(Types.TimestampType.withoutZone(), unit, 8, DateTimeFormatter.ISO_LOCAL_DATE_TIME)
        : times(Types.TimestampType.withZone(), unit, 8, DateTimeFormatter.ISO_OFFSET_DATE_TIME);
  }

  private static Bound times(
      org.apache.iceberg.types.Type type, TimeUnit unit, int bytes, DateTimeFormatter form) {
    return scalar(
        type,
        (array, i) -> {
          long count = array.integer(0, i, bytes, true);
          if (!isSpelledWhole(type, unit, count)) {
            return count;
          }
          try {
            return '"'
                + form.format(
                    Instant.EPOCH.plus(count, unit.toChronoUnit()).atOffset(ZoneOffset.UTC))
                + '"';
          } catch (DateTimeException beyondAnyYear) {
            return count;
          }
        });
  }

  /** A date's text leaves out the time of day, and a time's text the days. */
  private static boolean isSpelledWhole(
      org.apache.iceberg.types.Type type, TimeUnit unit, long count) {
    long day = unit.convert(Duration.ofDays(1));
    return switch (type.typeId()) {
      case DATE -> count % day == 0;
      case TIME -> count >= 0 && count < day;
      default -> true;
    };
  }

  private static Bound scalar(org.apache.iceberg.types.Type type, Spelling spelling) {
    Copier copier = (array, i, out) -> JsonText.put(spelling.of(array, i).toString(), out);
    return new Bound(Vector.of(Layout.ONE_BUFFER, copier), type);
  }

  private static String uuid(Array array, int index) {
    ByteBuffer bytes = array.buffers()[0].slice(Math.multiplyExact(index, UUID_BYTES), UUID_BYTES);
    return "\"" + UUIDUtil.convert(bytes) + "\"";
  }

  private static void text(ByteBuffer source, int from, int length, Bytes out) {
    JsonText.quote(source.slice(from, length), out);
  }

  private static void base64(ByteBuffer source, int from, int length, Bytes out) {
    JsonText.quote(Base64.getEncoder().encode(source.slice(from, length)), out);
  }
}
