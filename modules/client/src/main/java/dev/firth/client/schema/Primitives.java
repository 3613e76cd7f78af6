package dev.firth.client.schema;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.RowWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Encoders of Iceberg's primitive types. Times lose what is finer than a microsecond. */
final class Primitives {
  private static final Pattern DECIMAL = Pattern.compile("decimal\\((\\d+),\\s*(\\d+)\\)");
  private static final Pattern FIXED = Pattern.compile("fixed\\[(\\d+)]");

  private Primitives() {}

  static Encoder encoder(String type) {
    return switch (type) {
      case "boolean" -> (value, out) -> out.putBoolean(as(Boolean.class, value));
      case "int" -> (value, out) -> out.putInt(narrow(whole(value)));
      case "long" -> (value, out) -> out.putLong(whole(value));
      case "float" -> (value, out) -> out.putFloat(single(as(Number.class, value)));
      case "double" -> (value, out) -> out.putDouble(wide(as(Number.class, value)));
      case "date" -> (value, out) -> out.putInt(narrow(as(LocalDate.class, value).toEpochDay()));
      case "time" -> (value, out) -> out.putLong(as(LocalTime.class, value).toNanoOfDay() / 1000);
      case "timestamp" ->
          (value, out) ->
              out.putLong(micros(as(LocalDateTime.class, value).toInstant(ZoneOffset.UTC)));
      case "timestamptz" -> (value, out) -> out.putLong(micros(instant(value)));
      case "string" -> Primitives::string;
      case "uuid" -> (value, out) -> out.putUuid(as(UUID.class, value));
      case "binary" -> Primitives::binary;
      default -> sized(type);
    };
  }

  private static Encoder sized(String type) {
    Matcher decimal = DECIMAL.matcher(type);
    if (decimal.matches()) {
      return decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
    }
    Matcher fixed = FIXED.matcher(type);
    if (fixed.matches()) {
      return fixed(Integer.parseInt(fixed.group(1)));
    }
    throw new FirthException(ErrorCode.INVALID, "This client cannot write the type " + type);
  }

  private static Encoder decimal(int precision, int scale) {
    return (value, out) -> {
      BigDecimal exact =
          value instanceof BigDecimal given
              ? given.stripTrailingZeros()
              : value instanceof BigInteger number
                  ? new BigDecimal(number)
                  : BigDecimal.valueOf(whole(value, "a BigDecimal"));
      long wholeDigits = (long) exact.precision() - exact.scale();
      if (exact.signum() != 0 && (exact.scale() > scale || wholeDigits > precision - scale)) {
        throw new Misfit(value + " does not fit decimal(" + precision + ", " + scale + ")");
      }
      out.putDecimal(exact.setScale(scale).unscaledValue());
    };
  }

  private static Encoder fixed(int length) {
    return (value, out) -> {
      ByteBuffer bytes = bytes(value);
      if (bytes.remaining() != length) {
        throw new Misfit("expected " + length + " bytes, not " + bytes.remaining());
      }
      out.putRaw(bytes, bytes.position(), length);
    };
  }

  private static void string(Object value, RowWriter out) {
    if (!(value instanceof CharSequence)) {
      throw Misfit.wrongType("a String", value);
    }
    try {
      out.putString(value.toString());
    } catch (FirthException e) {
      throw e.code() == ErrorCode.INVALID ? new Misfit(e.getMessage()) : e;
    }
  }

  private static void binary(Object value, RowWriter out) {
    ByteBuffer bytes = bytes(value);
    out.putCount(bytes.remaining());
    out.putRaw(bytes, bytes.position(), bytes.remaining());
  }

  private static ByteBuffer bytes(Object value) {
    return value instanceof ByteBuffer buffer ? buffer : ByteBuffer.wrap(as(byte[].class, value));
  }

  private static long whole(Object value) {
    return whole(value, "an Integer or a Long");
  }

  private static long whole(Object value, String expected) {
    if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      return ((Number) value).longValue();
    } else if (value instanceof BigInteger number) {
      if (number.bitLength() >= Long.SIZE) {
        throw new Misfit(value + " does not fit in 64 bits");
      }
      return number.longValue();
    }
    throw Misfit.wrongType(expected, value);
  }

  private static int narrow(long value) {
    if (value != (int) value) {
      throw new Misfit(value + " does not fit in 32 bits");
    }
    return (int) value;
  }

  private static float single(Number value) {
    requireKept(value, value.floatValue(), "float");
    return value.floatValue();
  }

  private static double wide(Number value) {
    requireKept(value, value.doubleValue(), "double");
    return value.doubleValue();
  }

  /** A fraction goes to the nearest value, if that is not zero. An integer keeps every digit. */
  private static void requireKept(Number given, double nearest, String type) {
    boolean kept;
    if (given instanceof BigDecimal exact) {
      kept = Double.isFinite(nearest) && (nearest != 0 || exact.signum() == 0);
    } else if (given instanceof Long || given instanceof Integer || given instanceof BigInteger) {
      kept =
          Double.isFinite(nearest)
              && new BigDecimal(nearest).compareTo(new BigDecimal(given.toString())) == 0;
    } else {
      kept = (nearest != 0 && !Double.isInfinite(nearest)) || nearest == given.doubleValue();
    }
    if (!kept) {
      throw new Misfit(given + " does not fit a " + type);
    }
  }

  private static Instant instant(Object value) {
    if (value instanceof OffsetDateTime time) {
      return time.toInstant();
    }
    return value instanceof ZonedDateTime time ? time.toInstant() : as(Instant.class, value);
  }

  private static long micros(Instant time) {
    try {
      return Math.addExact(
          Math.multiplyExact(time.getEpochSecond(), 1_000_000), time.getNano() / 1000);
    } catch (ArithmeticException e) {
      throw new Misfit(time + " is out of range");
    }
  }

  private static <T> T as(Class<T> type, Object value) {
    if (!type.isInstance(value)) {
      throw Misfit.wrongType("a value of type " + type.getSimpleName(), value);
    }
    return type.cast(value);
  }
}
