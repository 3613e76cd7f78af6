package dev.firth.rows.format;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.apache.iceberg.types.Types;

/**
 * Encodes values that have come in another form. Each throws {@link BadValue} rather than round.
 */
public final class Values {
  private static final int LONG_DIGITS = 19;

  private Values() {}

  /** For a field of kind INT or LONG. */
  public static void putInteger(Field field, long value, Bytes out) {
    if (field.kind == Kind.LONG) {
      out.putLong(value);
    } else if ((int) value == value) {
      out.putInt((int) value);
    } else {
      throw BadValue.doesNotFit(field, value);
    }
  }

  /** For a field of kind INT, LONG or DECIMAL. */
  public static void putExact(Field field, BigDecimal value, Bytes out) {
    int scale = 0;
    int wholeDigits = LONG_DIGITS;
    if (field.type instanceof Types.DecimalType decimal) {
      scale = decimal.scale();
      wholeDigits = decimal.precision() - scale;
    }
    try {
      // Sizes are compared first, because rescaling 1e999999999 would take minutes.
      BigDecimal bare = value.stripTrailingZeros();
      if (bare.signum() != 0
          && (bare.scale() > scale || (long) bare.precision() - bare.scale() > wholeDigits)) {
        throw BadValue.doesNotFit(field, value);
      }
      if (field.kind == Kind.DECIMAL) {
        out.putInt128(bare.setScale(scale, RoundingMode.UNNECESSARY).unscaledValue());
      } else {
        putInteger(field, bare.longValueExact(), out);
      }
    } catch (ArithmeticException overflow) {
      throw BadValue.doesNotFit(field, value);
    }
  }

  /** Starts a string, binary, fixed or uuid value, whose bytes the caller then adds. */
  public static void putLength(Field field, int length, Bytes out) {
    if (field.width == 0) {
      out.putVarint(length);
    } else if (length != field.width) {
      throw new BadValue(field, length + " bytes do not fit the type " + field.type);
    }
  }
}
