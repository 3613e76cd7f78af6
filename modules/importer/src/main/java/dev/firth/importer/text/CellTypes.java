package dev.firth.importer.text;

import dev.firth.importer.schema.Widening;
import dev.firth.importer.text.ReadOptions.DateOrder;
import dev.firth.importer.text.ReadOptions.DecimalMark;
import java.math.BigInteger;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The type that a piece of text suggests for its column. */
final class CellTypes {
  private static final Type STRING = Types.StringType.get();
  private static final Pattern TRUTH = Pattern.compile("true|false", Pattern.CASE_INSENSITIVE);
  private static final Pattern NOT_FINITE =
      Pattern.compile("nan|[-+]?inf(inity)?", Pattern.CASE_INSENSITIVE);

  /** Postal codes, serial numbers and telephone numbers, which would not survive as numbers. */
  private static final Pattern CODE = Pattern.compile("0\\d.*|\\+\\d{7,}|[\\d ]+ \\d+");

  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  private CellTypes() {}

  /** For a CSV cell. Every number is a double until the file's decimal mark is known. */
  static Type of(String cell) {
    String text = cell.strip();
    if (Spelling.isNull(text)) {
      return Widening.NOTHING;
    } else if (TRUTH.matcher(text).matches()) {
      return Types.BooleanType.get();
    }
    boolean number =
        Numbers.read(text, DecimalMark.POINT) != null
            || Numbers.read(text, DecimalMark.COMMA) != null
            || NOT_FINITE.matcher(text).matches();
    return number && !CODE.matcher(text).matches() ? Types.DoubleType.get() : ofString(text);
  }

  /** For a number in standard form. An integer too long for a long is kept whole, as text. */
  static Type ofNumber(String number) {
    if (!INTEGER.matcher(number).matches()) {
      return Types.DoubleType.get();
    }
    return new BigInteger(number).bitLength() < Long.SIZE ? Types.LongType.get() : STRING;
  }

  /** For text that is no number. */
  static Type ofString(String text) {
    for (DateOrder order : DateOrder.values()) {
      Moment moment = Moment.read(text, order);
      if (moment != null) {
        if (moment.time() == null) {
          return Types.DateType.get();
        }
        return moment.offset() == null
            ? Types.TimestampType.withoutZone()
            : Types.TimestampType.withZone();
      }
    }
    return STRING;
  }
}
