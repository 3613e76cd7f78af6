package dev.firth.rows.text;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.Values;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.util.stream.LongStream;
import org.apache.iceberg.types.Types;

/**
 * Encodes the commonest values straight from a parser's buffer: strings, ISO 8601 times, booleans,
 * and short numbers. It gives the same bytes as {@link TextValues}, with no garbage.
 */
public final class PlainValues {
  static final int SAFE_DIGITS = 18;

  /** A number this short, without an exponent, cannot overflow a float or round to zero. */
  private static final int SAFE_FRACTION_CHARS = 32;

  /** Longer text is too seldom all ASCII to be tried as such. */
  private static final int LONG_TEXT = 64;

  private static final int YEAR_DIGITS = 4;
  private static final int LOWER_CASE = 0x20;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, n -> n * 10).limit(SAFE_DIGITS + 1).toArray();

  /** The first 64 bits of one over each of those, rounded down. */
  private static final long[] RECIPROCALS =
      LongStream.of(POWERS_OF_TEN)
          .map(n -> BigInteger.ONE.shiftLeft(scaleOf(n)).divide(BigInteger.valueOf(n)).longValue())
          .toArray();

  private PlainValues() {}

  /** Returns false, having written nothing, if the text is not that simple. */
  public static boolean write(Field field, char[] text, int from, int length, Bytes out) {
    return write(field, text, from, length, '.', out);
  }

  /** As the other, for numbers with this decimal mark. */
  public static boolean write(
      Field field, char[] text, int from, int length, char mark, Bytes out) {
    return switch (field.typeId) {
      case STRING ->
          (length < LONG_TEXT && ascii(text, from, length, out))
              || utf8(text, from, from + length, out);
      case INTEGER, LONG -> integer(field, text, from, from + length, out);
      case FLOAT, DOUBLE, DECIMAL -> fraction(field, text, from, from + length, mark, out);
      case DATE, TIMESTAMP -> time(field, text, from, from + length, out);
      case BOOLEAN -> truth(text, from, length, out);
      default -> false;
    };
  }

  private static boolean truth(char[] text, int from, int length, Bytes out) {
    String word = length == 4 ? "true" : "false";
    if (length != word.length()) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if ((text[from + i] | LOWER_CASE) != word.charAt(i)) {
        return false;
      }
    }
    out.putByte(length == 4 ? 1 : 0);
    return true;
  }

  private static boolean time(Field field, char[] text, int from, int to, Bytes out) {
    // A whole column may be in another form, and that should not cost an exception for each value.
    if (to - from <= YEAR_DIGITS || text[from + YEAR_DIGITS] != '-') {
      return false;
    }
    try {
      if (field.width == Integer.BYTES) {
        out.putInt(IsoTimes.epochDay(text, from, to));
      } else {
        out.putLong(IsoTimes.epochMicros(text, from, to));
      }
      return true;
    } catch (DateTimeException _) {
      return false;
    }
  }

  /** As {@link #write} for a string, but takes only ASCII. */
  public static boolean ascii(char[] text, int from, int length, Bytes out) {
    int before = out.size();
    out.putVarint(length);
    int at = out.extend(length);
    byte[] bytes = out.array();
    int seen = 0;
    for (int i = 0; i < length; i++) {
      seen |= text[from + i];
      bytes[at + i] = (byte) text[from + i];
    }
    if (seen > Byte.MAX_VALUE) {
      out.truncate(before);
    }
    return seen <= Byte.MAX_VALUE;
  }

  /** Takes no surrogates. */
  private static boolean utf8(char[] text, int from, int to, Bytes out) {
    int length = to - from;
    int surrogates = 0;
    for (int i = from; i < to; i++) {
      length += ((0x7F - text[i]) >>> 31) + ((0x7FF - text[i]) >>> 31);
      surrogates |= ((text[i] >>> 11) ^ (Character.MIN_SURROGATE >>> 11)) - 1;
    }
    if (surrogates < 0) {
      return false;
    }
    out.putVarint(length);
    int at = out.extend(length);
    byte[] bytes = out.array();
    for (int i = from; i < to; i++) {
      at = putUtf8(text[i], bytes, at);
    }
    return true;
  }

  /** Writes a character that is no surrogate, and returns where it ends. */
  static int putUtf8(char c, byte[] bytes, int start) {
    int at = start;
    if (c <= 0x7F) {
      bytes[at] = (byte) c;
      return at + 1;
    } else if (c <= 0x7FF) {
      bytes[at++] = (byte) (0xC0 | c >>> 6);
    } else {
      bytes[at++] = (byte) (0xE0 | c >>> 12);
      bytes[at++] = (byte) (0x80 | (c >>> 6 & 0x3F));
    }
    bytes[at] = (byte) (0x80 | (c & 0x3F));
    return at + 1;
  }

  private static boolean integer(Field field, char[] text, int from, int to, Bytes out) {
    int first = from < to && text[from] == '-' ? from + 1 : from;
    if (first == to || to - first > SAFE_DIGITS) {
      return false;
    }
    long value = 0;
    for (int i = first; i < to; i++) {
      if (text[i] < '0' || text[i] > '9') {
        return false;
      }
      value = value * 10 + (text[i] - '0');
    }
    Values.putInteger(field, first == from ? value : -value, out);
    return true;
  }

  private static boolean fraction(
      Field field, char[] text, int from, int to, char mark, Bytes out) {
    int first = from < to && text[from] == '-' ? from + 1 : from;
    int point = -1;
    long mantissa = 0;
    for (int i = first; i < to; i++) {
      char digit = (char) (text[i] - '0');
      if (digit <= 9) {
        mantissa = mantissa * 10 + digit;
      } else if (text[i] == mark && point < 0) {
        point = i;
      } else {
        boolean hasDigit = i - first > (point < 0 ? 0 : 1);
        return hasDigit && mark == '.' && scientific(field, text, from, i, to, out);
      }
    }
    int digits = to - first - (point < 0 ? 0 : 1);
    int places = point < 0 ? 0 : to - point - 1;
    if (digits == 0 || to - from > SAFE_FRACTION_CHARS) {
      return false;
    } else if (field.type instanceof Types.DecimalType decimal) {
      return decimal(decimal, first == from ? mantissa : -mantissa, digits, places, out);
    } else if (digits <= SAFE_DIGITS && quotient(field, first > from, mantissa, places, out)) {
      return true;
    }
    return mark == '.' && nearest(field, text, from, to - from, out);
  }

  /**
   * Writes the float or double nearest to digits / 10^places, unless that is too close to call.
   * Multiplying by the reciprocal gives 62 or 63 bits, which fall short by less than two. If both
   * ends of that range round alike, so does the true quotient.
   */
  static boolean quotient(Field field, boolean negative, long digits, int places, Bytes out) {
    int shift = Long.numberOfLeadingZeros(digits);
    long low = Math.unsignedMultiplyHigh(digits << shift, RECIPROCALS[places]) >>> 1;
    long high = digits == 0 ? 0 : low + 2;
    long exponent = Long.SIZE + 1L - shift - scaleOf(POWERS_OF_TEN[places]);
    double unit = Double.longBitsToDouble((Double.MAX_EXPONENT + exponent) << 52);
    double signed = negative ? -unit : unit;
    if (field.kind == Kind.DOUBLE && (double) low == (double) high) {
      out.putLong(Double.doubleToRawLongBits((double) low * signed));
    } else if (field.kind == Kind.FLOAT && (float) low == (float) high) {
      out.putInt(Float.floatToRawIntBits((float) ((float) low * signed)));
    } else {
      return false;
    }
    return true;
  }

  /** The power of two that, divided by the number, has exactly 64 bits. */
  private static int scaleOf(long number) {
    return 2 * Long.SIZE - 1 - Long.numberOfLeadingZeros(number - 1);
  }

  /** A short number with an exponent of one or two digits is well within a double's range. */
  private static boolean scientific(Field field, char[] text, int from, int e, int to, Bytes out) {
    return field.kind == Kind.DOUBLE
        && to - from <= SAFE_FRACTION_CHARS
        && (text[e] | LOWER_CASE) == 'e'
        && shortExponent(text, e + 1, to) != Integer.MAX_VALUE
        && nearest(field, text, from, to - from, out);
  }

  /** The value of one or two digits, perhaps signed. For other text, the largest int. */
  public static int shortExponent(char[] text, int from, int to) {
    int first = from < to && (text[from] == '-' || text[from] == '+') ? from + 1 : from;
    if (first == to || to - first > 2) {
      return Integer.MAX_VALUE;
    }
    char tens = to - first == 2 ? (char) (text[first] - '0') : 0;
    char units = (char) (text[to - 1] - '0');
    if (tens > 9 || units > 9) {
      return Integer.MAX_VALUE;
    }
    return (text[from] == '-' ? -1 : 1) * (10 * tens + units);
  }

  private static boolean decimal(
      Types.DecimalType type, long mantissa, int digits, int places, Bytes out) {
    int zeros = type.scale() - places;
    if (zeros < 0 || digits + zeros > Math.min(SAFE_DIGITS, type.precision())) {
      return false;
    }
    out.putLong(mantissa * POWERS_OF_TEN[zeros]);
    out.putLong(mantissa >> 63);
    return true;
  }

  private static boolean nearest(Field field, char[] text, int from, int length, Bytes out) {
    if (field.kind == Kind.FLOAT) {
      out.putInt(Float.floatToIntBits(NumberInput.parseFloat(text, from, length, true)));
    } else {
      out.putLong(Double.doubleToLongBits(NumberInput.parseDouble(text, from, length, true)));
    }
    return true;
  }
}
