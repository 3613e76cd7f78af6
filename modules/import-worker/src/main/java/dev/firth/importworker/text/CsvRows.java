package dev.firth.importworker.text;

import dev.firth.importworker.input.RowFeed;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.RowChecker;
import dev.firth.rows.TextRows;
import dev.firth.rows.text.PlainValues;
import dev.firth.rows.text.RowParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The record that the CSV parser has just read. One instance is filled again and again. Each cell
 * is encoded from the parser's buffer as it is found, and plain values never become strings.
 */
final class CsvRows extends CsvHandler<CsvRows> implements TextRows.Encoder<IOException> {
  private final Field row;
  private final FileColumns file;
  private final ReadOptions options;
  private final @Nullable Field[] columns;
  private final BitSet skipped;
  private final Map<Integer, String> unknown;

  /** For each of the table's columns, the value that a folder's name gives it, or null. */
  private final @Nullable Bytes[] constants;

  private final Spelling spelling;
  private final CellText cellText;
  private final DigitDates dates;

  /** The file's decimal mark. If none is settled it is a digit, so only whole numbers are plain. */
  private final char mark;

  private final char @Nullable [] nullText;
  private final boolean padded;
  private final char[] byteOrderMark;

  private final boolean mayLackQuoting;

  /** It follows every quoted cell only if quotes may be text, or if bad rows are set aside. */
  private final JoinedLines joinedLines;

  /** For each of the table's columns, its cell or -1. */
  private final int[] cellOf;

  /** For each cell that has a name, the position of its column. */
  private final int[] columnOf;

  private final boolean inTableOrder;
  private final boolean lacksRequiredColumn;

  /** How many cells a record needs. Nameless ones at the end may be missing. */
  private final int width;

  /** The bitmap of a row that has a value in every cell. */
  private final Bytes allPresent = new Bytes(0);

  /** Whether a cell means what it holds, with no padding to skip and no text for null. */
  private final boolean literal;

  /** The row's bitmap, and then the cells' values in the file's order. */
  private final Bytes values = new Bytes(1024);

  private final RowParser parser;
  private final int[] starts;
  private @Nullable BadValue problem;
  private int cells;
  private int strayCell;
  private boolean blank;
  private boolean hasQuotedCell;
  private boolean holed;
  private boolean startsWithMark;
  private RepeatedHeader header = RepeatedHeader.NEVER;
  private boolean likeHeader;

  /** Those of the header's names that the record has, in any cell. */
  private final BitSet named = new BitSet();

  private boolean plain;
  private long line = 1;

  /** The header's line, or 0. Cells up to there are not tried as values, which would be slow. */
  private long headerLine;

  private int wantedCells;
  private @Nullable RejectedLines rejected;

  /** Within the record's cells. They are counted only if bad rows are set aside. */
  private int lineEnds;

  CsvRows(
      Field row,
      CsvLayout layout,
      Spelling spelling,
      CellText cellText,
      FileColumns file,
      CsvSyntax syntax) {
    this.row = row;
    this.file = file;
    this.options = file.options();
    this.columns = layout.columns();
    this.skipped = layout.skipped();
    this.unknown = layout.unknown();
    this.constants = new Bytes[row.children.length];
    layout.constants().forEach((column, constant) -> constants[column] = constant.encoded());
    this.spelling = spelling;
    this.cellText = cellText;
    this.dates = new DigitDates(spelling::order);
    this.mark = Arrays.stream(columns).anyMatch(CsvRows::hasFractions) ? markOf(spelling) : '.';
    this.nullText = options.nullText() == null ? null : cellText.spell(options.nullText());
    this.padded = syntax.padded();
    this.byteOrderMark = cellText.spell("\ufeff");
    this.cellOf = Arrays.stream(row.children).mapToInt(Arrays.asList(columns)::indexOf).toArray();
    this.columnOf = Arrays.stream(columns).mapToInt(Arrays.asList(row.children)::indexOf).toArray();
    int[] used = Arrays.stream(cellOf).filter(cell -> cell >= 0).toArray();
    this.inTableOrder =
        layout.constants().isEmpty() && Arrays.equals(used, Arrays.stream(used).sorted().toArray());
    this.lacksRequiredColumn =
        IntStream.range(0, cellOf.length)
            .anyMatch(i -> cellOf[i] < 0 && constants[i] == null && row.children[i].required);
    this.width =
        IntStream.concat(Arrays.stream(used), unknown.keySet().stream().mapToInt(i -> i))
            .map(cell -> cell + 1)
            .reduce(skipped.length(), Math::max);
    this.mayLackQuoting = syntax.mayLackQuoting();
    this.joinedLines = new JoinedLines(syntax.delimiter(), width);
    this.parser = new RowParser(row, values);
    parser.screenWith(Lossless.screen(options));
    this.starts = new int[width + 1];
    this.literal = !padded && nullText == null;
    starts[0] = RowBytes.bitmapBytes(cellOf.length);
    allPresent.putZeros(starts[0]);
    Arrays.stream(used).forEach(cell -> allPresent.setBit(0, columnOf[cell]));
    layout.constants().keySet().forEach(column -> allPresent.setBit(0, column));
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

  void skipThrough(long line) {
    headerLine = line;
  }

  void refuseRepeatsOf(List<String> names) {
    boolean allText =
        Arrays.stream(columns).allMatch(one -> one == null || one.kind == Kind.STRING);
    header = RepeatedHeader.of(names, cellText, allText);
  }

  RepeatedHeader header() {
    return header;
  }

  /** Null if quotes surely enclose cells, or surely do not. */
  @Nullable JoinedLines joinedLines() {
    return mayLackQuoting ? joinedLines : null;
  }

  char mark() {
    return mark;
  }

  int columnOf(int cell) {
    return columnOf[cell];
  }

  /** Whether rows need nothing but their cells, each of which has a value of its own. */
  boolean isFlat() {
    return !lacksRequiredColumn
        && Arrays.stream(constants).allMatch(Objects::isNull)
        && Arrays.stream(columns).allMatch(field -> field == null || field.children.length == 0);
  }

  /**
   * Appends the checked value of one cell, which is neither empty nor for a string, apart from any
   * record. Returns false for a null, and throws {@link BadValue} if it does not fit.
   */
  boolean writeAlone(int cell, Field field, char[] text, int length, Bytes out) {
    beginRecord(line);
    addValue(cell, field, text, 0, length);
    if (problem != null) {
      throw problem;
    }
    int size = values.size() - starts[0];
    if (size > 0 && !plain) {
      new RowChecker(row, values.view()).value(field, starts[0]);
    }
    out.put(values, starts[0], size);
    return size > 0;
  }

  @Nullable Field columnAt(int cell) {
    return cell < width ? columns[cell] : null;
  }

  /**
   * The checked value of a cell that has a column, apart from its record. It is empty for a null,
   * and valid until the next call. Throws {@link BadValue} if it does not fit.
   */
  ByteBuffer valueAlone(int cell, Field field, char[] text, boolean quoted) {
    beginRecord(line);
    addUnusual(cell, field, text, 0, text.length, quoted);
    if (problem != null) {
      throw problem;
    } else if (values.size() > starts[0]) {
      new RowChecker(row, values.view()).value(field, starts[0]);
    }
    return values.view().position(starts[0]);
  }

  /** Adds the record if it is a row. A bad one is set aside if it may be, and else thrown. */
  void addTo(RowFeed feed) throws IOException {
    try {
      if (takeAsRow()) {
        feed.add(this);
      }
    } catch (BadValue bad) {
      // Joined lines may be many good rows, and a column that is missing is so for the whole file.
      if (rejected == null
          || bad.isUnknownColumn()
          || JoinedLines.REFUSAL.equals(bad.getMessage())) {
        throw new BadLine(line, bad);
      } else if (joinedLines.mayHoldLaterRows(cells)) {
        throw new BadLine(line, JoinedLines.TORN + ": " + bad.getMessage());
      }
      rejected.add(new BadLine(line, bad), line + lineEnds);
    }
  }

  void setAsideInto(@Nullable RejectedLines lines) {
    rejected = lines;
  }

  /** As {@link #isRow}, and counts a record that is left out for being empty. */
  boolean takeAsRow() {
    if (!isRow() && line > headerLine && cells > 1) {
      file.leaveOutEmptyRow();
    }
    return isRow();
  }

  boolean isRow() {
    return line > headerLine && (!blank || holed || (hasQuotedCell && cells >= width));
  }

  @Override
  public void encode(RowParser unused, Bytes out) {
    if (holed) {
      throw new BadValue(row, BadLine.ZERO_BYTES);
    } else if (mayLackQuoting && joinedLines.couldBeRows(cells)) {
      throw new BadValue(row, JoinedLines.REFUSAL);
    } else if (cells < width) {
      throw new BadValue(row, "it has %d cell(s), and %d are expected".formatted(cells, width));
    } else if (likeHeader) {
      throw new BadValue(row, CsvHeader.REPEATED);
    } else if (named.cardinality() >= Math.max(2, cells / 2)) {
      throw new BadLine(
          line, CsvHeader.ANOTHER + ". If it is a row, give --no-header --skip-rows 1");
    } else if (startsWithMark) {
      throw new BadValue(row, "it starts with a byte-order mark, as where files were joined");
    } else if (unknown.containsKey(strayCell)) {
      throw BadValue.unknownColumn(row, unknown.get(strayCell));
    } else if (strayCell >= 0) {
      throw new BadValue(
          row,
          "cell %d has a value, but no column name%s"
              .formatted(
                  strayCell + 1,
                  strayCell < columns.length
                      ? ". To leave it out, give --skip-column " + CsvHeader.numbered(strayCell)
                      : ""));
    } else if (problem != null) {
      throw problem;
    } else if (inTableOrder) {
      out.put(values);
      return;
    }
    out.put(values, 0, starts[0]);
    for (int column = 0; column < cellOf.length; column++) {
      int cell = cellOf[column];
      Bytes constant = constants[column];
      if (cell >= 0) {
        out.put(values, starts[cell], starts[cell + 1] - starts[cell]);
      } else if (constant != null) {
        out.put(constant);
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
    wantedCells = line > headerLine ? width : 0;
    cells = 0;
    strayCell = -1;
    blank = true;
    hasQuotedCell = false;
    holed = false;
    lineEnds = 0;
    likeHeader = true;
    named.clear();
    plain = !lacksRequiredColumn;
    problem = null;
    joinedLines.beginRecord();
    values.truncate(0);
    values.put(allPresent, 0, allPresent.size());
  }

  /** This and what it calls for a plain value are named in bin/import.options. */
  @Override
  protected void addField(char[] buffer, int offset, int length, boolean inQuotes) {
    int cell = cells++;
    if (cell == 0) {
      int end = offset + Math.min(length, byteOrderMark.length);
      startsWithMark = Arrays.equals(buffer, offset, end, byteOrderMark, 0, byteOrderMark.length);
    }
    if (inQuotes && (mayLackQuoting || rejected != null)) {
      joinedLines.addQuoted(cell, buffer, offset, offset + length);
    }
    if (inQuotes && rejected != null) {
      lineEnds += lineEnds(buffer, offset, offset + length);
    }
    likeHeader = likeHeader && header.hasCell(cell, buffer, offset, offset + length);
    if (length > 0 && header.mayBeName(buffer[offset], length)) {
      header.addName(buffer, offset, length, named);
    }
    Field field = cell < wantedCells ? columns[cell] : null;
    if (field != null && literal && length > 0 && buffer[offset] > ' ') {
      blank = false;
      addValue(cell, field, buffer, offset, offset + length);
    } else {
      addUnusual(cell, field, buffer, offset, offset + length, inQuotes);
    }
    if (!inTableOrder && cell < width) {
      starts[cell + 1] = values.size();
    }
  }

  private void addUnusual(
      int cell, @Nullable Field field, char[] text, int from, int to, boolean quoted) {
    holed |= hasHole(text, from, to);
    if ((blank || field == null)
        && (!isSpace(text, from, to) || (quoted && width == 1 && field != null))) {
      blank = false;
      if (field == null
          && strayCell < 0
          && !skipped.get(cell)
          && !(unknown.containsKey(cell)
              && (isNullText(text, from, to)
                  || Spelling.isNull(new String(text, from, to - from))))) {
        strayCell = cell;
      }
    }
    if (field == null) {
      return;
    }
    // Quotes make a row of empty cells, unless the user says that they hold no value.
    hasQuotedCell |= quoted && (from < to || nullText == null || nullText.length > 0);
    int start = padded && !quoted && cell > 0 && from < to && text[from] == ' ' ? from + 1 : from;
    // An empty cell is a null, unless it is a string in quotes.
    if ((start == to && !(quoted && field.kind == Kind.STRING)) || isNullText(text, start, to)) {
      addNull(cell, field);
    } else {
      addValue(cell, field, text, start, to);
    }
  }

  private boolean isNullText(char[] text, int from, int to) {
    return nullText != null && Arrays.equals(text, from, to, nullText, 0, nullText.length);
  }

  private void addNull(int cell, Field field) {
    values.array()[columnOf[cell] >>> 3] &= (byte) ~(1 << (columnOf[cell] & 7));
    plain &= !field.required;
  }

  private void addValue(int cell, Field field, char[] text, int from, int to) {
    try {
      if (field.kind == Kind.STRING) {
        holed |= hasHole(text, from, to);
        plain &= cellText.write(field, text, from, to, values);
      } else if (!PlainValues.write(field, text, from, to - from, mark, values)) {
        addOtherForm(cell, field, text, from, to);
      } else if (options.isInferred(field)) {
        Lossless.checkPlain(field, text, from, to, true);
      } else {
        Lossless.checkChosen(field, text, from, to);
      }
    } catch (BadValue bad) {
      // It counts only if the record turns out to be a row, and to have the right shape.
      problem = problem == null ? bad : problem;
    }
  }

  private void addOtherForm(int cell, Field field, char[] text, int from, int to) {
    holed |= hasHole(text, from, to);
    if (!(Spelling.isDated(field.type) && dates.write(field, text, from, to, values))) {
      addRespelled(cell, field, cellText.string(field, text, from, to));
    }
  }

  private void addRespelled(int cell, Field field, String value) {
    if (Spelling.isNull(value)) {
      addNull(cell, field);
      return;
    }
    plain = false;
    String standard = value;
    if (!asItStands(field, value)) {
      standard = spelling.standard(field.type, field.path, value);
      parser.text(field, standard);
    }
    if (options.isInferred(field)) {
      Lossless.check(field, value, standard);
    } else {
      Lossless.checkChosen(field, standard.toCharArray(), 0, standard.length());
    }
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

  private static int lineEnds(char[] text, int from, int to) {
    int count = 0;
    for (int i = from; i < to; i++) {
      count += text[i] == '\r' || (text[i] == '\n' && (i == from || text[i - 1] != '\r')) ? 1 : 0;
    }
    return count;
  }

  /** Whether a cell starts with a zero byte, or has a run of them. One within a text is text. */
  static boolean hasHole(char[] text, int from, int to) {
    int signs = from < to ? text[from] - 1 : 0;
    for (int i = from + 1; i < to; i++) {
      signs |= (text[i - 1] | text[i]) - 1;
    }
    return signs < 0;
  }

  private static boolean isSpace(char[] text, int from, int to) {
    for (int i = from; i < to; i++) {
      if (text[i] > ' ') {
        return false;
      }
    }
    return true;
  }

  @Override
  protected CsvRows buildRecord() {
    return this;
  }
}
