package dev.firth.rows.text;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Values;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.stream.DoubleStream;

/**
 * Encodes the commonest values straight from a parser's buffer: ASCII strings, ISO 8601 times,
 * booleans, and short numbers without an exponent. It gives the same bytes as {@link TextValues},
 * with no garbage.
 */
public final class PlainValues {
  private static final int SAFE_DIGITS = 18;

  /** A number this short, without an exponent, cannot overflow a float or round to zero. */
  private static final int SAFE_FRACTION_CHARS = 32;

  private static final double[] POWERS_OF_TEN =
      DoubleStream.iterate(1, n -> n * 10).limit(16).toArray();
  private static final char[] TRUE = "true".toCharArray();
  private static final char[] FALSE = "false".toCharArray();

  private PlainValues() {}

  /** Returns false, having written nothing, if the text is not that simple. */
  public static boolean write(Field field, char[] text, int from, int length, Bytes out) {
    return switch (field.type.typeId()) {
      case STRING -> ascii(text, from, length, out);
      case INTEGER, LONG -> integer(field, text, from, from + length, out);
      case FLOAT, DOUBLE -> fraction(field, text, from, length, out);
      case DATE, TIMESTAMP -> time(field, new IsoTimes(text, from, length), out);
      case BOOLEAN -> truth(text, from, from + length, out);
      default -> false;
    };
  }

  private static boolean truth(char[] text, int from, int to, Bytes out) {
    boolean truth = Arrays.equals(text, from, to, TRUE, 0, TRUE.length);
    if (!truth && !Arrays.equals(text, from, to, FALSE, 0, FALSE.length)) {
      return false;
    }
    out.putByte(truth ? 1 : 0);
    return true;
  }

  private static boolean time(Field field, IsoTimes text, Bytes out) {
    try {
      if (field.width == Integer.BYTES) {
        out.putInt(text.epochDay());
      } else {
        out.putLong(text.epochMicros());
      }
      return true;
    } catch (DateTimeException _) {
      return false;
    }
  }

  private static boolean ascii(char[] text, int from, int length, Bytes out) {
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

  private static boolean fraction(Field field, char[] text, int from, int length, Bytes out) {
    int to = from + length;
    int first = length > 0 && text[from] == '-' ? from + 1 : from;
    int point = -1;
    long mantissa = 0;
    for (int i = first; i < to; i++) {
      if (text[i] >= '0' && text[i] <= '9') {
        mantissa = mantissa * 10 + (text[i] - '0');
      } else if (text[i] == '.' && point < 0) {
        point = i;
      } else {
        return false;
      }
    }
    int digits = to - first - (point < 0 ? 0 : 1);
    if (digits == 0 || length > SAFE_FRACTION_CHARS) {
      return false;
    } else if (field.width == Float.BYTES) {
      out.putInt(Float.floatToIntBits(NumberInput.parseFloat(text, from, length, true)));
    } else if (digits < POWERS_OF_TEN.length) {
      // Both numbers are exact as doubles, so their quotient is correctly rounded.
      double value = mantissa / POWERS_OF_TEN[point < 0 ? 0 : to - point - 1];
      out.putLong(Double.doubleToRawLongBits(first == from ? value : -value));
    } else {
      out.putLong(Double.doubleToLongBits(NumberInput.parseDouble(text, from, length, true)));
    }
    return true;
  }
}
