package dev.firth.importworker.schema;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Finds the narrowest type that holds the values seen so far. Every field is optional, since a
 * sample cannot show that one is never null, and has ID 0 until {@link #finish}.
 */
public final class Widening {
  /** The type of a column in which only nulls have been seen. */
  public static final Type NOTHING = Types.UnknownType.get();

  /** A long column with a value that a double would round. Known by its identity. */
  private static final Type LARGE_LONG = Types.DecimalType.of(19, 0);

  /** JSON's strings "NaN" and "Infinity", which are doubles unless other text is beside them. */
  public static final Type NOT_FINITE = Types.FixedType.ofLength(0);

  private static final Set<TypeID> NUMBERS =
      EnumSet.of(TypeID.INTEGER, TypeID.LONG, TypeID.FLOAT, TypeID.DOUBLE, TypeID.DECIMAL);
  private static final Set<TypeID> SPELLED =
      EnumSet.of(TypeID.STRING, TypeID.DATE, TypeID.TIME, TypeID.TIMESTAMP);
  private static final Set<TypeID> DATED = EnumSet.of(TypeID.DATE, TypeID.TIMESTAMP);

  private Widening() {}

  public static NestedField field(String name, Type type) {
    return NestedField.optional(0, name, type);
  }

  /** The names of a row's columns. A file with no rows may show none. */
  public static List<String> names(Type row) {
    return row.isStructType()
        ? row.asStructType().fields().stream().map(NestedField::name).toList()
        : List.of();
  }

  /** The type that an integer suggests. */
  public static Type integer(long value) {
    return value != Long.MAX_VALUE && (long) (double) value == value
        ? Types.LongType.get()
        : LARGE_LONG;
  }

  /** Stands for times that are finer than a microsecond, until {@link #finish}. */
  public static Type nanos(Types.TimestampType time) {
    return time.shouldAdjustToUTC()
        ? Types.TimestampNanoType.withZone()
        : Types.TimestampNanoType.withoutZone();
  }

  private static boolean isNanos(Type type) {
    return type.typeId() == TypeID.TIMESTAMP_NANO;
  }

  private static Type micros(Type type) {
    if (!(type instanceof Types.TimestampNanoType time)) {
      return type;
    }
    return time.shouldAdjustToUTC()
        ? Types.TimestampType.withZone()
        : Types.TimestampType.withoutZone();
  }

  public static Type list(Type element) {
    return Types.ListType.ofOptional(0, element);
  }

  public static Type map(Type key, Type value) {
    return Types.MapType.ofOptional(0, 0, key, value);
  }

  /**
   * A type for the values of both.
   *
   * @param text whether all values are text, as in CSV, so that a string holds any two
   */
  public static Type merge(Type a, Type b, String path, boolean text) {
    return merge(a, b, path, new Origin(text, false));
  }

  /** As the other, for the rows of files of which some are Parquet. */
  public static Type mergeBesideParquet(Type a, Type b, boolean text) {
    return merge(a, b, "", new Origin(text, true));
  }

  /** Parquet's times have no text that a string could keep. */
  private record Origin(boolean text, boolean parquet) {}

  private static Type merge(Type a, Type b, String path, Origin from) {
    if (a.equals(b) || b.equals(NOTHING)) {
      return a;
    } else if (a.equals(NOTHING)) {
      return b;
    } else if (a.equals(NOT_FINITE) || b.equals(NOT_FINITE)) {
      Type other = a.equals(NOT_FINITE) ? b : a;
      Type meant =
          NUMBERS.contains(other.typeId()) ? Types.DoubleType.get() : Types.StringType.get();
      return merge(other, meant, path, from);
    } else if (isNanos(a) || isNanos(b)) {
      Type merged = merge(micros(a), micros(b), path, from);
      return merged instanceof Types.TimestampType time ? nanos(time) : merged;
    } else if (a.isStructType() && b.isStructType()) {
      return mergeStructs(a.asStructType(), b.asStructType(), path, from);
    } else if (a.isListType() && b.isListType()) {
      return list(merge(a.asListType().elementType(), b.asListType().elementType(), path, from));
    } else if (a.isMapType() && b.isMapType()) {
      return map(
          merge(a.asMapType().keyType(), b.asMapType().keyType(), path, from),
          merge(a.asMapType().valueType(), b.asMapType().valueType(), path, from));
    }
    Type wider = covers(a, b) ? a : b;
    if (covers(wider, a) && covers(wider, b)) {
      return wider;
    } else if (NUMBERS.contains(a.typeId()) && NUMBERS.contains(b.typeId()) && !exact(a, b)) {
      return Types.DoubleType.get();
    } else if (from.parquet() && DATED.contains(a.typeId()) && DATED.contains(b.typeId())) {
      return Types.TimestampType.withZone();
    } else if (from.text() || staysText(a, b, from)) {
      return Types.StringType.get();
    }
    throw new FirthException(
        ErrorCode.INVALID,
        "Column '%s' holds both %s and %s values. Give its type with --schema"
            .formatted(path, name(a), name(b)));
  }

  private static boolean staysText(Type a, Type b, Origin from) {
    return SPELLED.contains(a.typeId())
        && SPELLED.contains(b.typeId())
        && (!from.parquet() || a.typeId() == TypeID.STRING || b.typeId() == TypeID.STRING);
  }

  /** The type without what has shown no value: nulls, and lists and structs of only such. */
  public static Type filled(Type type) {
    if (type instanceof Types.StructType struct) {
      List<NestedField> fields =
          struct.fields().stream()
              .map(one -> field(one.name(), filled(one.type())))
              .filter(one -> !one.type().equals(NOTHING))
              .toList();
      return fields.isEmpty() ? NOTHING : Types.StructType.of(fields);
    } else if (type instanceof Types.ListType list) {
      Type element = filled(list.elementType());
      return element.equals(NOTHING) ? NOTHING : list(element);
    }
    return type;
  }

  /** A schema with IDs, for a {@link #filled} row. A map's values that are all null are strings. */
  public static Schema finish(Type row, boolean nanosAsLongs) {
    try {
      return new Schema(new Finishing(nanosAsLongs).type(row).asStructType().fields());
    } catch (ValidationException e) {
      throw new FirthException(
          ErrorCode.INVALID, "The inputs' names cannot be a table's columns. " + e.getMessage(), e);
    }
  }

  private static final class Finishing {
    private final boolean nanosAsLongs;
    private int lastId;

    Finishing(boolean nanosAsLongs) {
      this.nanosAsLongs = nanosAsLongs;
    }

    private int nextId() {
      return ++lastId;
    }

    Type type(Type type) {
      return switch (type) {
        case Types.StructType struct -> {
          requireDistinctInAnyCase(names(struct));
          yield Types.StructType.of(
              struct.fields().stream()
                  .map(f -> NestedField.optional(nextId(), f.name(), type(f.type())))
                  .toList());
        }

        case Types.ListType list -> Types.ListType.ofOptional(nextId(), type(list.elementType()));
        case Types.MapType map ->
            Types.MapType.ofOptional(
                nextId(), nextId(), type(map.keyType()), type(map.valueType()));
        case Types.DecimalType _ when isLargeLong(type) -> Types.LongType.get();
        case Types.FixedType _ when type.equals(NOT_FINITE) -> Types.DoubleType.get();
        case Types.TimestampNanoType _ -> nanosAsLongs ? Types.LongType.get() : micros(type);
        default -> type.equals(NOTHING) ? Types.StringType.get() : type;
      };
    }
  }

  private static void requireDistinctInAnyCase(List<String> names) {
    Map<String, String> seen = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : names) {
      String other = seen.put(name, name);
      if (other != null && !other.equals(name)) {
        throw new FirthException(
            ErrorCode.INVALID,
            ("The names '%s' and '%s' differ only in case, and Spark cannot read such a table."
                    + " Rename one, leave it out with --skip-column, or give a --schema with both")
                .formatted(other, name));
      }
    }
  }

  /**
   * Names that differ only in case are one column, spelled as it was first seen. {@link
   * NameSpellings} refuses such inputs when they are read, unless the user allows them.
   */
  private static Type mergeStructs(
      Types.StructType a, Types.StructType b, String path, Origin from) {
    List<NestedField> fields = new ArrayList<>(a.fields());
    List<String> names = a.fields().stream().map(NestedField::name).toList();
    for (NestedField field : b.fields()) {
      int at = ColumnNames.indexOf(names, field.name());
      if (at < 0) {
        fields.add(field);
      } else {
        String inner = path.isEmpty() ? field.name() : path + "." + field.name();
        fields.set(
            at, field(names.get(at), merge(fields.get(at).type(), field.type(), inner, from)));
      }
    }
    return Types.StructType.of(fields);
  }

  private static boolean covers(Type wide, Type narrow) {
    return wide.isPrimitiveType()
        && (TypeUtil.isPromotionAllowed(narrow, wide.asPrimitiveType())
            || (wide.equals(Types.TimestampType.withoutZone()) && narrow.typeId() == TypeID.DATE)
            || (wide instanceof Types.DecimalType decimal
                && decimal.precision() - decimal.scale() >= 19
                && TypeUtil.isPromotionAllowed(narrow, Types.LongType.get())));
  }

  /** A double would round a decimal. */
  private static boolean exact(Type a, Type b) {
    return a.typeId() == TypeID.DECIMAL || b.typeId() == TypeID.DECIMAL;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isLargeLong(Type type) {
    return type == LARGE_LONG;
  }

  private static String name(Type type) {
    if (isLargeLong(type)) {
      return "large integer";
    }
    return type.isPrimitiveType() ? type.toString() : type.typeId().name().toLowerCase(Locale.ROOT);
  }
}
