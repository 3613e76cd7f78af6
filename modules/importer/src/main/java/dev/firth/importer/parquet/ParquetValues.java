package dev.firth.importer.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.UUID;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/** Parquet's primitive values as JSON would hold them: a boolean, a number, or else text. */
final class ParquetValues {
  private static final long EPOCH_JULIAN_DAY = 2_440_588;
  private static final int UUID_BYTES = 16;

  private ParquetValues() {}

  static Object read(Field target, Group parent, int field, int index) {
    PrimitiveType type = parent.getType().getType(field).asPrimitiveType();
    LogicalTypeAnnotation logical = type.getLogicalTypeAnnotation();
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> parent.getBoolean(field, index);
      case INT32 -> integer(logical, parent.getInteger(field, index));
      case INT64 -> integer(logical, parent.getLong(field, index));
      case FLOAT -> floating(parent.getFloat(field, index));
      case DOUBLE -> floating(parent.getDouble(field, index));
      case INT96 -> int96(parent.getInt96(field, index).toByteBuffer().order(LITTLE_ENDIAN));
      case BINARY, FIXED_LEN_BYTE_ARRAY ->
          bytes(target, logical, parent.getBinary(field, index).getBytes());
    };
  }

  private static Object integer(@Nullable LogicalTypeAnnotation logical, long value) {
    return switch (logical) {
      case DateLogicalTypeAnnotation _ -> LocalDate.ofEpochDay(value);
      case TimeLogicalTypeAnnotation time -> LocalTime.MIDNIGHT.plus(span(value, time.getUnit()));
      case TimestampLogicalTypeAnnotation stamp -> Instant.EPOCH.plus(span(value, stamp.getUnit()));
      case DecimalLogicalTypeAnnotation decimal -> BigDecimal.valueOf(value, decimal.getScale());
      case IntLogicalTypeAnnotation integer when !integer.isSigned() && value < 0 ->
          BigInteger.valueOf(value).add(BigInteger.ONE.shiftLeft(integer.getBitWidth()));
      case null, default -> value;
    };
  }

  private static Duration span(long count, LogicalTypeAnnotation.TimeUnit unit) {
    return Duration.of(count, ChronoUnit.valueOf(unit.name()));
  }

  private static Object floating(double value) {
    return Double.isFinite(value) ? value : String.valueOf(value);
  }

  private static Instant int96(ByteBuffer nanosThenDay) {
    long nanos = nanosThenDay.getLong();
    return Instant.EPOCH
        .plus(Duration.ofDays(nanosThenDay.getInt() - EPOCH_JULIAN_DAY))
        .plusNanos(nanos);
  }

  /** Writers often leave out whether bytes are text, so the table's column decides. */
  private static Object bytes(Field target, @Nullable LogicalTypeAnnotation logical, byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    boolean uuid = target.type.typeId() == TypeID.UUID;
    if (logical instanceof DecimalLogicalTypeAnnotation decimal) {
      return new BigDecimal(new BigInteger(bytes), decimal.getScale());
    } else if (logical instanceof Float16LogicalTypeAnnotation) {
      return floating(Float.float16ToFloat(buffer.order(LITTLE_ENDIAN).getShort()));
    } else if (uuid && bytes.length == UUID_BYTES) {
      return new UUID(buffer.getLong(), buffer.getLong());
    } else if (!uuid && (target.kind == Kind.BINARY || target.kind == Kind.FIXED)) {
      return Base64.getEncoder().encodeToString(bytes);
    }
    try {
      return UTF_8.newDecoder().decode(buffer).toString();
    } catch (CharacterCodingException _) {
      throw new BadValue(target, "expected " + target.type + ", but found bytes that are not text");
    }
  }
}
