package dev.firth.importworker.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.firth.importworker.text.ReadOptions.DateOrder;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rows.text.RowParser;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;

/**
 * Refuses a value that its column would take, but not as it is written. This is for inferred
 * columns, whose types the user never chose, and which were fitted only to a sample. A type that
 * the user chose may round a fraction, but no whole number.
 */
public final class Lossless {
  private static final String ODD_DIGIT =
      "Column '%s' has numbers such as %s, which is how RapidJSON prints the double %s. They are stored as such doubles. If their last digits count, use a decimal column, as with --schema";

  private static final int DATE_CHARS = "2027-01-05".length();

  /** A float holds every whole number of this many digits. */
  private static final int FLOAT_DIGITS = 7;

  private Lossless() {}

  /** What checks the strings and numbers of JSON. */
  public static RowParser.Screen screen(ReadOptions options) {
    return (column, json) -> {
      if (options.isInferred(column)) {
        check(column, json);
      } else {
        checkChosen(column, json);
      }
    };
  }

  /**
   * As {@link #screen(ReadOptions)}, but it takes the doubles that RapidJSON prints, and says so
   * once for each column. Nothing tells them from decimals with the same digits. For many threads.
   */
  public static RowParser.Screen screen(ReadOptions options, Consumer<String> notes) {
    RowParser.Screen strict = screen(options);
    Set<String> noted = ConcurrentHashMap.newKeySet();
    return (column, json) -> {
      if (column.kind != Kind.DOUBLE
          || json.currentToken() != JsonToken.VALUE_NUMBER_FLOAT
          || !options.isInferred(column)) {
        strict.check(column, json);
      } else if (isChangedAsDouble(json)) {
        String text = json.getText();
        if (!Rounding.isGrisuText(text)) {
          throw changed(column, text);
        } else if (noted.add(column.path)) {
          notes.accept(ODD_DIGIT.formatted(column.path, text, Rounding.shortest(text)));
        }
      }
    };
  }

  private static boolean isChangedAsDouble(JsonParser json) throws IOException {
    int from = json.getTextOffset();
    return !Rounding.surelyKeeps(json.getTextCharacters(), from, from + json.getTextLength())
        && Rounding.changes(json.getText(), Kind.DOUBLE);
  }

  private static void checkChosen(Field column, JsonParser json) throws IOException {
    if (column.kind == Kind.DOUBLE || column.kind == Kind.FLOAT) {
      char[] text = json.getTextCharacters();
      checkChosen(column, text, json.getTextOffset(), json.getTextOffset() + json.getTextLength());
    }
  }

  /** Checks a number in its standard form, for a type that the user chose. */
  static void checkChosen(Field column, char[] text, int from, int to) {
    if ((column.kind != Kind.DOUBLE && column.kind != Kind.FLOAT) || to - from <= FLOAT_DIGITS) {
      return;
    }
    for (int at = isSign(text[from]) ? from + 1 : from; at < to; at++) {
      if (text[at] < '0' || text[at] > '9') {
        return;
      }
    }
    String whole = new String(text, from, to - from);
    // Judged as a fraction, it may end in zeros where a program has printed too few digits.
    if (Rounding.changes(whole + ".0", column.kind)) {
      throw changed(column, whole);
    }
  }

  /** Checks the string or number at a parser's token. */
  private static void check(Field column, JsonParser json) throws IOException {
    if (column.kind == Kind.STRING || column.typeId == TypeID.LONG) {
      return;
    } else if (column.typeId == TypeID.TIMESTAMP && json.currentToken().isNumeric()) {
      throw changed(column, json.getText());
    }
    int from = json.getTextOffset();
    checkPlain(
        column,
        json.getTextCharacters(),
        from,
        from + json.getTextLength(),
        !json.currentToken().isNumeric());
  }

  /** Checks text in any spelling, given also its standard form. */
  static void check(Field column, String cell, String standard) {
    String text = cell.strip();
    boolean changes =
        switch (column.typeId) {
          case BOOLEAN -> !CellTypes.isTruth(text);
          case INTEGER, LONG, DECIMAL -> CellTypes.isCode(text);
          case FLOAT, DOUBLE -> CellTypes.isCode(text) || Rounding.changes(standard, column.kind);
          case TIMESTAMP ->
              !isZoned(column)
                  && mayHaveOffset(standard.toCharArray(), 0, standard.length())
                  && isOffUtc(text);
          default -> false;
        };
    if (changes) {
      throw changed(column, cell);
    }
  }

  /** Checks a number or an ISO 8601 time that has no spaces or grouping, mostly at a glance. */
  static void checkPlain(Field column, char[] text, int from, int to, boolean mayBeCode) {
    boolean doubtful;
    if (column.typeId == TypeID.TIMESTAMP) {
      doubtful = mayHaveOffset(text, from, to) && !isZoned(column);
    } else {
      doubtful =
          (mayBeCode && looksLikeCode(text, from, to))
              || (column.kind == Kind.DOUBLE && !Rounding.surelyKeeps(text, from, to))
              || column.kind == Kind.FLOAT;
    }
    if (doubtful) {
      String cell = new String(text, from, to - from);
      check(column, cell, cell);
    }
  }

  /** It has a leading zero, or an exponent without a sign. */
  private static boolean looksLikeCode(char[] text, int from, int to) {
    int first = from < to && isSign(text[from]) ? from + 1 : from;
    boolean code = to - first > 1 && text[first] == '0' && text[first + 1] >= '0';
    for (int at = first + 1; at < to - 1 && text[at - 1] != '.' && !code; at++) {
      code = (text[at] | 0x20) == 'e' && !isSign(text[at + 1]);
    }
    return code;
  }

  private static boolean isZoned(Field column) {
    return ((Types.TimestampType) column.type).shouldAdjustToUTC();
  }

  /** +01, +0100 or +01:00. */
  private static boolean mayHaveOffset(char[] text, int from, int to) {
    return to - from > DATE_CHARS
        && (isSign(text[to - 3]) || isSign(text[to - 5]) || isSign(text[to - 6]));
  }

  private static boolean isSign(char c) {
    return c == '+' || c == '-';
  }

  private static boolean isOffUtc(String text) {
    return Stream.of(DateOrder.values())
        .map(order -> Moment.read(text, order))
        .anyMatch(m -> m != null && m.offset() != null && !m.offset().equals(ZoneOffset.UTC));
  }

  private static BadValue changed(Field column, String text) {
    return new BadValue(
        column, "'%s' would be changed as a %s".formatted(BadValue.shorten(text), column.type));
  }
}
