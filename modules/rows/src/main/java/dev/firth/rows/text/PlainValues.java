package dev.firth.rows.text;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Values;

/**
 * Encodes the commonest values straight from a parser's buffer: ASCII strings, short integers and
 * fractions without an exponent. It gives the same bytes as {@link TextValues}, with no garbage.
 */
public final class PlainValues {
  private static final int SAFE_DIGITS = 18;

  /** A number this short, without an exponent, cannot overflow a float or round to zero. */
  private static final int SAFE_FRACTION_CHARS = 32;

  private PlainValues() {}

  /** Returns false, having written nothing, if the text is not that simple. */
  public static boolean write(Field field, char[] text, int from, int length, Bytes out) {
    return switch (field.kind) {
      case STRING -> ascii(text, from, length, out);
      case INT, LONG -> isInteger(field) && integer(field, text, from, from + length, out);
      case FLOAT, DOUBLE ->
          isFraction(text, from, length) && fraction(field, text, from, length, out);
      default -> false;
    };
  }

  private static boolean isInteger(Field field) {
    return switch (field.type.typeId()) {
      case INTEGER, LONG -> true;
      default -> false;
    };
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

  private static boolean isFraction(char[] text, int from, int length) {
    int digits = 0;
    int points = 0;
    for (int i = from; i < from + length; i++) {
      digits += text[i] >= '0' && text[i] <= '9' ? 1 : 0;
      points += text[i] == '.' ? 1 : 0;
    }
    int signs = length > 0 && text[from] == '-' ? 1 : 0;
    return digits > 0
        && points <= 1
        && digits + points + signs == length
        && length <= SAFE_FRACTION_CHARS;
  }

  private static boolean fraction(Field field, char[] text, int from, int length, Bytes out) {
    if (field.width == Float.BYTES) {
      out.putInt(Float.floatToIntBits(NumberInput.parseFloat(text, from, length, true)));
    } else {
      out.putLong(Double.doubleToLongBits(NumberInput.parseDouble(text, from, length, true)));
    }
    return true;
  }
}
