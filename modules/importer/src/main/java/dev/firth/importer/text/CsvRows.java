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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The record that the CSV parser has just read. One instance is filled again and again. Each cell
 * is encoded from the parser's buffer as it is found, and plain values never become strings.
 */
final class CsvRows extends CsvCallbackHandler<CsvRows> implements TextRows.Encoder<IOException> {
  private final Field row;
  private final boolean inferred;
  private final @Nullable Field[] columns;
  private final Spelling spelling;
  private final CellText cellText;

  /** The file's decimal mark. If none is settled it is a digit, so only whole numbers are plain. */
  private final char mark;

  private final char @Nullable [] nullText;
  private final boolean padded;

  /** For each of the table's columns, its cell or -1. */
  private final int[] cellOf;

  /** For each cell that has a name, the position of its column. */
  private final int[] columnOf;

  private final boolean inTableOrder;
  private final boolean lacksRequiredColumn;

  /** How many cells a record needs. Nameless ones at the end may be missing. */
  private final int width;

  /** The row's bitmap, and then the cells' values in the file's order. */
  private final Bytes values = new Bytes(1024);

  private final RowParser parser;
  private final int[] starts;
  private @Nullable BadValue problem;
  private int cells;
  private int strayCell;
  private boolean blank;
  private boolean plain;
  private long line = 1;

  CsvRows(
      Field row,
      @Nullable Field[] columns,
      Spelling spelling,
      CellText cellText,
      ReadOptions options,
      boolean padded) {
    this.row = row;
    this.inferred = options.inferred();
    this.columns = columns;
    this.spelling = spelling;
    this.cellText = cellText;
    this.mark = Arrays.stream(columns).anyMatch(CsvRows::hasFractions) ? markOf(spelling) : '.';
    this.nullText = options.nullText() == null ? null : cellText.spell(options.nullText());
    this.padded = padded;
    this.cellOf = Arrays.stream(row.children).mapToInt(Arrays.asList(columns)::indexOf).toArray();
    this.columnOf = Arrays.stream(columns).mapToInt(Arrays.asList(row.children)::indexOf).toArray();
    int[] used = Arrays.stream(cellOf).filter(cell -> cell >= 0).toArray();
    this.inTableOrder = Arrays.equals(used, Arrays.stream(used).sorted().toArray());
    this.lacksRequiredColumn =
        IntStream.range(0, cellOf.length).anyMatch(i -> cellOf[i] < 0 && row.children[i].required);
    this.width = Arrays.stream(used).max().orElse(-1) + 1;
    this.parser = new RowParser(row, values);
    if (inferred) {
      parser.screenWith(Lossless::check);
    }
    this.starts = new int[width + 1];
    starts[0] = RowBytes.bitmapBytes(cellOf.length);
  }

  private static boolean hasFractions(@Nullable Field field) {
    return field != null
        && (field.kind == Kind.FLOAT || field.kind == Kind.DOUBLE || field.kind == Kind.DECIMAL);
  }

  private static char markOf(Spelling spelling) {
    return switch (spelling.mark()) {
      case POINT -> '.';
      case COMMA -> ',';
      case null -> '0';
    };
  }

  long line() {
    return line;
  }

  boolean isBlank() {
    return blank;
  }

  @Override
  public void encode(RowParser unused, Bytes out) {
    if (cells < width) {
      throw new BadValue(row, "it has %d cell(s), and %d are expected".formatted(cells, width));
    } else if (strayCell >= 0) {
      throw new BadValue(row, "cell %d has a value, but no column name".formatted(strayCell + 1));
    } else if (problem != null) {
      throw problem;
    } else if (inTableOrder) {
      out.put(values);
      return;
    }
    out.put(values, 0, starts[0]);
    for (int cell : cellOf) {
      if (cell >= 0) {
        out.put(values, starts[cell], starts[cell + 1] - starts[cell]);
      }
    }
  }

  @Override
  public boolean wasPlain() {
    return plain;
  }

  @Override
  protected void beginRecord(long startingLine) {
    line = startingLine;
    cells = 0;
    strayCell = -1;
    blank = true;
    plain = !lacksRequiredColumn;
    problem = null;
    values.truncate(0);
    values.putZeros(starts[0]);
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean inQuotes) {
    int cell = cells++;
    Field field = cell < width ? columns[cell] : null;
    if ((blank || field == null)
        && (!isSpace(buffer, offset, length) || (inQuotes && width == 1 && field != null))) {
      blank = false;
      strayCell = field != null || strayCell >= 0 ? strayCell : cell;
    }
    if (field != null) {
      int skipped = padded && !inQuotes && cell > 0 && length > 0 && buffer[offset] == ' ' ? 1 : 0;
      try {
        if (value(field, buffer, offset + skipped, offset + length, inQuotes)) {
          values.setBit(0, columnOf[cell]);
        } else if (field.required) {
          plain = false;
        }
      } catch (BadValue bad) {
        // It counts only if the record turns out to be a row, and to have the right shape.
        problem = problem == null ? bad : problem;
      }
    }
    if (cell < width) {
      starts[cell + 1] = values.size();
    }
  }

  /** Returns false for a null. An empty cell is one, unless it is a string in quotes. */
  private boolean value(Field field, char[] text, int from, int to, boolean quoted) {
    if (nullText != null && Arrays.equals(text, from, to, nullText, 0, nullText.length)) {
      return false;
    } else if (field.kind == Kind.STRING) {
      if (from == to && !quoted) {
        return false;
      }
      plain &= cellText.write(field, text, from, to, values);
      return true;
    }
    if (from == to) {
      return false;
    } else if (!PlainValues.write(field, text, from, to - from, mark, values)) {
      return respelled(field, cellText.string(field, text, from, to));
    } else if (inferred) {
      Lossless.checkPlain(field, text, from, to);
    }
    return true;
  }

  private boolean respelled(Field field, String value) {
    if (Spelling.isNull(value)) {
      return false;
    }
    plain = false;
    String standard = value;
    if (!asItStands(field, value)) {
      standard = spelling.standard(field.type, field.path, value);
      parser.text(field, standard);
    }
    if (inferred) {
      Lossless.check(field, value, standard);
    }
    return true;
  }

  private boolean asItStands(Field field, String value) {
    if (Spelling.isNumber(field.type) && spelling.mark() != ReadOptions.DecimalMark.POINT) {
      return false;
    }
    int before = values.size();
    try {
      parser.text(field, value);
      return true;
    } catch (BadValue _) {
      values.truncate(before);
      return false;
    }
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
