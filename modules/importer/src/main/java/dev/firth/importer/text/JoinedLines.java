package dev.firth.importer.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.firth.importer.schema.Widening;
import dev.firth.rows.format.Field;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Tells a record whose quotes join lines that could each be a row. In a text without quoting, that
 * comes of one cell that starts with a quote and a later one that ends with it, such as 5".
 */
final class JoinedLines {
  static final String REFUSAL =
      "quotes join lines that could each be a row. Give --quoting none if they are plain text, or"
          + " --quoting csv if they enclose a cell";

  static final String TORN =
      "a quote that opens here joins lines that could be rows into one bad row. Mend the quote, or the row";

  static final String TORN_TWICE =
      "quotes join lines that could be rows, from one that may be torn to another. Mend them, or"
          + " give --quoting csv if the quotes enclose a cell";

  private final char delimiter;
  private final int width;

  /** The cells whose columns hold numbers or times. */
  private final int[] typed;

  private boolean joined;

  /** The last cell that may end at a tear and has a line that fits the columns, or -1. */
  private int enclosingCell;

  private boolean shortLine;

  /** Whether a line after the first has a row's cells. */
  private boolean laterRow;

  /** Whether the quote that closes a cell of several lines follows a delimiter. */
  private boolean closingQuoteCouldOpen;

  /** The cell in which the current line starts. */
  private int firstCell;

  /** How many delimiters the current line has had within quotes. */
  private int enclosed;

  /** A row needs {@code width} cells. */
  JoinedLines(char delimiter, int width) {
    this(delimiter, width, new Field[0]);
  }

  JoinedLines(char delimiter, int width, @Nullable Field[] columns) {
    this.typed =
        IntStream.range(0, Math.min(width, columns.length))
            .filter(cell -> columns[cell] instanceof Field column && isTyped(column.type))
            .toArray();
    this.delimiter = delimiter;
    this.width = width;
  }

  char delimiter() {
    return delimiter;
  }

  int width() {
    return width;
  }

  void beginRecord() {
    joined = false;
    enclosingCell = -1;
    shortLine = false;
    laterRow = false;
    closingQuoteCouldOpen = false;
    firstCell = 0;
    enclosed = 0;
  }

  void addQuoted(int cell, char[] text, int from, int to) {
    boolean manyLines = false;
    for (int at = from; at < to; at++) {
      if (text[at] == delimiter) {
        enclosed++;
      } else if (isLineEnd(text[at])) {
        boolean emptyLine = at > from && isLineEnd(text[at - 1]);
        shortLine |= !emptyLine && cellsThrough(cell) < width;
        laterRow |= joined && !emptyLine && cellsThrough(cell) >= width;
        manyLines = true;
        joined = true;
        firstCell = cell;
        enclosed = 0;
      }
    }
    closingQuoteCouldOpen |= manyLines && endsWithDelimiter(i -> text[i], from, to);
    if (manyLines
        && mayEndAtTear(i -> text[i], from, to)
        && new String(text, from, to - from).lines().skip(1).anyMatch(this::fitsColumns)) {
      enclosingCell = cell;
    }
  }

  /** Whether the quote after this text could be one that opened a cell of a torn line. */
  boolean mayEndAtTear(IntUnaryOperator charAt, int from, int to) {
    return endsWithDelimiter(charAt, from, to)
        || (to > from && isLineEnd((char) charAt.applyAsInt(to - 1)));
  }

  /** Prose may have a row's number of delimiters, but hardly its numbers and times too. */
  private boolean fitsColumns(String line) {
    if (line.chars().filter(c -> c == delimiter).count() != width - 1) {
      return false;
    }
    String[] cells = line.split(Pattern.quote(String.valueOf(delimiter)), -1);
    List<Type> types =
        Arrays.stream(typed)
            .mapToObj(cell -> CellTypes.of(cells[cell]))
            .filter(type -> !type.equals(Widening.NOTHING))
            .toList();
    return !types.isEmpty() && types.stream().allMatch(JoinedLines::isTyped);
  }

  private static boolean isTyped(Type type) {
    return Spelling.isNumber(type)
        || type instanceof Types.DateType
        || type instanceof Types.TimestampType;
  }

  /** One space may follow it. */
  private boolean endsWithDelimiter(IntUnaryOperator charAt, int from, int to) {
    return to - from > 1
        && charAt.applyAsInt(charAt.applyAsInt(to - 1) == ' ' ? to - 2 : to - 1) == delimiter;
  }

  /** For a record that has ended: whether it could be two torn lines and the rows between them. */
  boolean couldBeTornTwice(int cells) {
    return enclosingCell == cells - 1
        || (closingQuoteCouldOpen && !shortLine && (laterRow || cellsThrough(cells - 1) >= width));
  }

  /** For a record that has ended. */
  boolean couldBeRows(int cells) {
    return joined && !shortLine && cellsThrough(cells - 1) >= width;
  }

  /** For a record that has ended: whether it may be a torn line and the rows that followed it. */
  boolean mayHoldLaterRows(int cells) {
    return laterRow
        || closingQuoteCouldOpen
        || (joined && enclosed > 0 && cellsThrough(cells - 1) >= width);
  }

  /** For a record that was read whole. Only a quoted cell can hold a line end or a delimiter. */
  boolean couldBeRows(CsvRecord record) {
    beginRecord();
    for (int cell = 0; cell < record.getFieldCount(); cell++) {
      char[] text = record.getField(cell).toCharArray();
      addQuoted(cell, text, 0, text.length);
    }
    return couldBeRows(record.getFieldCount());
  }

  private int cellsThrough(int cell) {
    return cell - firstCell + 1 + enclosed;
  }

  private static boolean isLineEnd(char c) {
    return c == '\n' || c == '\r';
  }
}
