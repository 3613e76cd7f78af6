package dev.firth.importer.text;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import dev.firth.rows.TextRows;
import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import dev.firth.rows.format.RowBytes;
import dev.firth.rows.text.PlainValues;
import dev.firth.rows.text.RowParser;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The record that the CSV parser has just read, and its encoding as a row. One instance is filled
 * again and again, and plain values never become strings.
 */
final class CsvRows extends CsvCallbackHandler<CsvRows> implements TextRows.Encoder<IOException> {
  private final Field row;
  private final @Nullable Field[] columns;
  private final Spelling spelling;
  private final char @Nullable [] nullText;
  private final boolean padded;

  /** For each of the table's columns, its cell or -1. */
  private final int[] cellOf;

  /** How many cells a record needs. Nameless ones at the end may be missing. */
  private final int width;

  private final int[] starts;
  private final boolean[] quoted;
  private char[] text = new char[1024];
  private int cells;
  private int strayCell;
  private boolean blank;
  private long line = 1;

  CsvRows(
      Field row,
      @Nullable Field[] columns,
      Spelling spelling,
      @Nullable String nullText,
      boolean padded) {
    this.row = row;
    this.columns = columns;
    this.spelling = spelling;
    this.nullText = nullText == null ? null : nullText.toCharArray();
    this.padded = padded;
    this.cellOf = Arrays.stream(row.children).mapToInt(Arrays.asList(columns)::indexOf).toArray();
    this.width = Arrays.stream(cellOf).max().orElse(-1) + 1;
    this.starts = new int[width + 1];
    this.quoted = new boolean[width];
  }

  long line() {
    return line;
  }

  boolean isBlank() {
    return blank;
  }

  @Override
  public void encode(RowParser parser, Bytes out) {
    if (cells < width) {
      throw new BadValue(row, "it has %d cells, and %d are expected".formatted(cells, width));
    } else if (strayCell >= 0) {
      throw new BadValue(row, "cell %d has a value, but no column name".formatted(strayCell + 1));
    }
    int bitmap = out.putZeros(RowBytes.bitmapBytes(cellOf.length));
    for (int i = 0; i < cellOf.length; i++) {
      if (cellOf[i] >= 0 && value(row.children[i], cellOf[i], parser, out)) {
        out.setBit(bitmap, i);
      }
    }
  }

  /** Returns false for a null. An empty cell is one, unless it is a string in quotes. */
  private boolean value(Field field, int cell, RowParser parser, Bytes out) {
    int from = starts[cell];
    int to = starts[cell + 1];
    boolean string = field.kind == Kind.STRING;
    if (isNullText(from, to) || (from == to && !(string && quoted[cell]))) {
      return false;
    }
    boolean floating = field.kind == Kind.FLOAT || field.kind == Kind.DOUBLE;
    if ((spelling.usesPoint() || !floating)
        && PlainValues.write(field, text, from, to - from, out)) {
      return true;
    }
    String value = new String(text, from, to - from);
    if (string) {
      parser.text(field, value);
    } else if (Spelling.isNull(value)) {
      return false;
    } else if (!asItStands(field, value, parser, out)) {
      parser.text(field, spelling.standard(field.type, field.path, value));
    }
    return true;
  }

  private boolean asItStands(Field field, String value, RowParser parser, Bytes out) {
    if (!spelling.usesPoint() && Spelling.isNumber(field.type)) {
      return false;
    }
    int before = out.size();
    try {
      parser.text(field, value);
      return true;
    } catch (BadValue _) {
      out.truncate(before);
      return false;
    }
  }

  private boolean isNullText(int from, int to) {
    return nullText != null && Arrays.equals(text, from, to, nullText, 0, nullText.length);
  }

  @Override
  protected void beginRecord(long startingLine) {
    line = startingLine;
    cells = 0;
    strayCell = -1;
    blank = true;
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean inQuotes) {
    boolean named = cells < width && columns[cells] != null;
    if ((blank || !named)
        && (!isSpace(buffer, offset, length) || (inQuotes && width == 1 && named))) {
      blank = false;
      strayCell = named || strayCell >= 0 ? strayCell : cells;
    }
    if (cells < width) {
      int skipped = padded && !inQuotes && cells > 0 && length > 0 && buffer[offset] == ' ' ? 1 : 0;
      int end = starts[cells] + length - skipped;
      text = end > text.length ? Arrays.copyOf(text, 2 * end) : text;
      System.arraycopy(buffer, offset + skipped, text, starts[cells], length - skipped);
      starts[cells + 1] = end;
      quoted[cells] = inQuotes;
    }
    cells++;
  }

  private static boolean isSpace(char[] buffer, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (buffer[i] > ' ') {
        return false;
      }
    }
    return true;
  }

  @Override
  protected void setComment(char[] buffer, int offset, int length) {
    throw new IllegalStateException("Comments are not turned on");
  }

  @Override
  protected void setEmpty() {}

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return cells;
  }

  @Override
  protected CsvRows buildRecord() {
    return this;
  }
}
