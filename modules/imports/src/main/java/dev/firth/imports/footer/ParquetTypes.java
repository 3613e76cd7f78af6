package dev.firth.imports.footer;

import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.types.Type.PrimitiveType;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** The Parquet column types that every Iceberg reader reads alike, and what it reads them as. */
public final class ParquetTypes {
  private static final int UUID_BYTES = 16;
  private static final int MAX_DECIMAL_DIGITS = 38;

  private ParquetTypes() {}

  /** A leaf's Iceberg type, or nothing if readers would refuse it or disagree about its values. */
  public static Optional<PrimitiveType> of(SchemaElement leaf) {
    if (leaf.isSetLogicalType()) {
      return Optional.ofNullable(logical(leaf, leaf.getLogicalType()));
    }
    return Optional.ofNullable(leaf.isSetConverted_type() ? converted(leaf) : physical(leaf));
  }

  /** Whether an element with children is a list, a map or a struct. */
  public static TypeID ofGroup(SchemaElement group) {
    return switch (group.getConverted_type()) {
      case LIST -> TypeID.LIST;
      case MAP, MAP_KEY_VALUE -> TypeID.MAP;
      case null, default -> TypeID.STRUCT;
    };
  }

  /** An element's type in words, for a message. */
  public static String describe(SchemaElement leaf) {
    if (!leaf.isSetType()) {
      return "a " + ofGroup(leaf).name().toLowerCase(Locale.ROOT);
    }
    if (leaf.isSetLogicalType() && leaf.getLogicalType().isSetTIMESTAMP()) {
      var unit = leaf.getLogicalType().getTIMESTAMP().getUnit();
      if (!unit.isSetMICROS()) {
        return "a timestamp in %s (write microseconds; in pyarrow, coerce_timestamps='us')"
            .formatted(unit.isSetMILLIS() ? "milliseconds" : "nanoseconds");
      }
    }
    Object annotation =
        leaf.isSetConverted_type() || !leaf.isSetLogicalType()
            ? leaf.getConverted_type()
            : leaf.getLogicalType().getSetField();
    return of(leaf)
        .map(Objects::toString)
        .orElse("Parquet's " + leaf.getType() + " annotated as " + annotation);
  }

  private static PrimitiveType physical(SchemaElement leaf) {
    return switch (leaf.getType()) {
      case BOOLEAN -> Types.BooleanType.get();
      case INT32 -> Types.IntegerType.get();
      case INT64 -> Types.LongType.get();
      // What Spark writes by default for an instant.
      case INT96 -> Types.TimestampType.withZone();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case BYTE_ARRAY -> Types.BinaryType.get();
      case FIXED_LEN_BYTE_ARRAY -> Types.FixedType.ofLength(leaf.getType_length());
    };
  }

  private static @Nullable PrimitiveType logical(SchemaElement leaf, LogicalType logical) {
    return switch (logical.getSetField()) {
      case STRING -> stored(leaf, Type.BYTE_ARRAY, Types.StringType.get());
      case DATE -> stored(leaf, Type.INT32, Types.DateType.get());
      case TIME ->
          logical.getTIME().getUnit().isSetMICROS()
              ? stored(leaf, Type.INT64, Types.TimeType.get())
              : null;
      case TIMESTAMP -> timestamp(leaf, logical.getTIMESTAMP());
      case INTEGER -> integer(leaf, logical.getINTEGER());
      case DECIMAL -> decimal(logical.getDECIMAL().getPrecision(), logical.getDECIMAL().getScale());
      case UUID ->
          leaf.getType_length() == UUID_BYTES
              ? stored(leaf, Type.FIXED_LEN_BYTE_ARRAY, Types.UUIDType.get())
              : null;
      case null, default -> null;
    };
  }

  /** The annotations of writers that predate logical types. */
  private static @Nullable PrimitiveType converted(SchemaElement leaf) {
    ConvertedType converted = leaf.getConverted_type();
    return switch (converted) {
      case UTF8 -> stored(leaf, Type.BYTE_ARRAY, Types.StringType.get());
      case DATE -> stored(leaf, Type.INT32, Types.DateType.get());
      case TIME_MICROS -> stored(leaf, Type.INT64, Types.TimeType.get());
      case TIMESTAMP_MICROS -> stored(leaf, Type.INT64, Types.TimestampType.withZone());
      case INT_8, INT_16, INT_32, UINT_8, UINT_16 ->
          stored(leaf, Type.INT32, Types.IntegerType.get());
      case INT_64 -> stored(leaf, Type.INT64, Types.LongType.get());
      case DECIMAL -> decimal(leaf.getPrecision(), leaf.getScale());
      default -> null;
    };
  }

  /**
   * Iceberg's format 2 has only microseconds, and what readers do with other units is unspecified.
   */
  private static @Nullable PrimitiveType timestamp(SchemaElement leaf, TimestampType timestamp) {
    PrimitiveType type =
        timestamp.isIsAdjustedToUTC()
            ? Types.TimestampType.withZone()
            : Types.TimestampType.withoutZone();
    return timestamp.getUnit().isSetMICROS() ? stored(leaf, Type.INT64, type) : null;
  }

  private static @Nullable PrimitiveType integer(SchemaElement leaf, IntType integer) {
    if (!integer.isIsSigned() && integer.getBitWidth() >= Integer.SIZE) {
      return null;
    }
    return integer.getBitWidth() == Long.SIZE
        ? stored(leaf, Type.INT64, Types.LongType.get())
        : stored(leaf, Type.INT32, Types.IntegerType.get());
  }

  private static @Nullable PrimitiveType decimal(int precision, int scale) {
    return precision <= MAX_DECIMAL_DIGITS ? Types.DecimalType.of(precision, scale) : null;
  }

  private static @Nullable PrimitiveType stored(SchemaElement leaf, Type as, PrimitiveType type) {
    return leaf.getType() == as ? type : null;
  }
}
