package dev.firth.importworker.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.firth.importworker.schema.Widening;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The record that names a CSV text's columns, and the records that stand above it. */
record CsvHeader(List<CsvRecord> titles, CsvRecord record) {
  static final String REPEATED =
      "this repeats the header. Import files that were joined as they were before";

  static final String ANOTHER =
      "this looks like another header, whose rows would fill the wrong columns";
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d+(\\.\\d+)?([eE][-+]?\\d+)?");
  private static final Pattern SPACES = Pattern.compile("\\s+");

  /** A title fills a cell or two. The header is the first record to fill most of what rows do. */
  static CsvHeader among(List<CsvRecord> first) {
    long[] filled =
        first.stream().mapToLong(CsvSyntax::filled).filter(n -> n > 1).sorted().toArray();
    long usual = filled.length == 0 ? 1 : filled[filled.length / 2];
    int at =
        IntStream.range(comments(first), first.size())
            .filter(
                i -> 2 * CsvSyntax.filled(first.get(i)) > usual || lacksOnlyItsFirstName(first, i))
            .findFirst()
            .orElse(0);
    CsvHeader header = new CsvHeader(first.subList(0, at), first.get(at));
    for (CsvRecord title : header.titles) {
      if (!isComment(title) && CsvSyntax.filled(title) > 1 && !header.isSentence(title)) {
        throw header.doubt(title, "this could be a title, or a header or a row of fewer cells");
      }
    }
    return header;
  }

  /**
   * Throws if a bad row is the header of other columns, since the rows after it would pass for good
   * ones. This header itself does no harm, even at the end of a torn line.
   */
  void requireNoOther(long line, String badRow, char delimiter) {
    List<String> own = bareCells(String.join("" + delimiter, record.getFields()), delimiter);
    List<String> cells = bareCells(badRow, delimiter);
    long named = cells.stream().filter(cell -> !cell.isEmpty() && own.contains(cell)).count();
    if (named >= Math.max(2, cells.size() / 2)
        && !String.join("\n", cells).endsWith(String.join("\n", own))) {
      throw new BadLine(line, ANOTHER);
    }
  }

  private static List<String> bareCells(String line, char delimiter) {
    String bare = line.replace("\"", "").replace("\uFEFF", "").toLowerCase(Locale.ROOT);
    return Arrays.stream(bare.split(Pattern.quote("" + delimiter), 0)).map(String::strip).toList();
  }

  private static boolean isComment(CsvRecord line) {
    return line.getField(0).startsWith("#");
  }

  /** A sentence has a space after each comma, and a header has them only if its rows do. */
  private boolean isSentence(CsvRecord line) {
    return isSpaced(line) && !isSpaced(record);
  }

  private BadLine doubt(CsvRecord line, String readings) {
    return new BadLine(
        line.getStartingLineNumber(),
        "%s. Say how many lines are above the header: --skip-lines %d if it is line %d, or --skip-lines %d if it is this one"
            .formatted(readings, line() - 1, line(), line.getStartingLineNumber() - 1));
  }

  /** What a column without a name is called. Cells are counted from 0. */
  static String numbered(int cell) {
    return "column_" + (cell + 1);
  }

  long line() {
    return record.getStartingLineNumber();
  }

  /** How many cells a row needs. Nameless ones at the end may be missing. */
  int width() {
    int width = record.getFieldCount();
    while (width > 0 && record.getField(width - 1).isBlank()) {
      width--;
    }
    return width;
  }

  List<String> names() {
    List<String> names = record.getFields().stream().map(String::strip).toList();
    for (int i = 0; i < names.size(); i++) {
      if (!names.get(i).isEmpty() && names.indexOf(names.get(i)) < i) {
        throw twice(names.get(i));
      }
    }
    return names;
  }

  /** The table's column for each cell of a record; null for a cell that has none. */
  @Nullable Field[] columns(Field row, FileColumns file) {
    List<String> names = names();
    Field[] columns = new Field[names.size()];
    for (int i = 0; i < columns.length; i++) {
      String name = names.get(i);
      if (file.skips(name.isEmpty() ? numbered(i) : name)) {
        continue;
      }
      int at = name.isEmpty() ? row.indexOf(numbered(i)) : file.find(row, name);
      if (at >= 0 && Arrays.asList(columns).contains(row.children[at])) {
        throw twice(name.isEmpty() ? numbered(i) : name);
      }
      columns[i] = at < 0 ? null : row.children[name.isEmpty() ? at : file.indexOf(row, name)];
    }
    return columns;
  }

  /** Taking a row for the header loses it, and taking a header for a row makes all columns text. */
  void requireFitToInferFrom(List<CsvRecord> rows, IntFunction<Type> typeBelow, boolean stated) {
    List<String> names = record.getFields().stream().map(String::strip).toList();
    for (CsvRecord title : titles) {
      if (isComment(title)
          && title.getFieldCount() == names.size()
          && CsvSyntax.filled(title) >= CsvSyntax.filled(record)) {
        throw doubt(title, "this could be a comment, or the header");
      }
    }
    if (!stated && !numbersFractions(names, rows) && looksLikeRow(names, rows, typeBelow)) {
      throw new BadLine(
          line(),
          "this looks like data, not like column names. Give --no-header if it is a row, or"
              + " --header if it is not"
              + (names.size() == 1 ? ". If spaces separate cells, also give --delimiter ' '" : ""));
    }
    // Only names above values of another type show that the line is no row.
    if (!titles.isEmpty()
        && IntStream.range(0, names.size()).mapToObj(typeBelow).noneMatch(HeaderRows::isTyped)) {
      throw doubt(titles.getLast(), "this could be a title, or a header with nameless columns");
    }
    for (CsvRecord row : rows) {
      if (isRepeatedBy(row)) {
        throw new BadLine(row.getStartingLineNumber(), REPEATED);
      }
    }
  }

  /** Where files were joined, a byte-order mark may hide the first cell's quotes. */
  boolean isRepeatedBy(CsvRecord row) {
    return record.getFieldCount() > 1
        && (row.getField(0).startsWith("\uFEFF") || row.getField(0).equals(record.getField(0)))
        && row.getFields()
            .subList(1, row.getFieldCount())
            .equals(record.getFields().subList(1, record.getFieldCount()));
  }

  /** pandas names an array's columns 0, 1, 2 and so on. Above only fractions, those are no row. */
  private static boolean numbersFractions(List<String> names, List<CsvRecord> rows) {
    int[] cells =
        IntStream.range(0, names.size()).filter(i -> looksLikeData(names.get(i))).toArray();
    return cells.length > 2
        && rows.size() > 1
        && IntStream.range(0, cells.length)
            .allMatch(
                n ->
                    names.get(cells[n]).equals(Integer.toString(n))
                        && rows.stream().allMatch(row -> row.getField(cells[n]).contains(".")));
  }

  private boolean looksLikeRow(List<String> names, List<CsvRecord> rows, IntFunction<Type> below) {
    // A single cell may be several, with spaces between them.
    List<String> cells =
        names.size() == 1 && rows.isEmpty()
            ? SPACES.splitAsStream(names.getFirst()).toList()
            : names;
    long odd = cells.stream().filter(CsvHeader::looksLikeData).count();
    return (odd > 0 && (2 * odd >= cells.size() || !titles.isEmpty()))
        || IntStream.range(0, names.size())
            .anyMatch(
                i ->
                    isValueOf(names.get(i), below.apply(i)) || isShapedLike(names.get(i), rows, i));
  }

  /** Whether a word with digits is, but for those, in every row too: robot-1 above robot-2. */
  private static boolean isShapedLike(String name, List<CsvRecord> rows, int column) {
    List<String> words = shapes(name);
    return !rows.isEmpty()
        && IntStream.range(0, words.size())
            .filter(at -> words.get(at).contains("0"))
            .anyMatch(
                at ->
                    rows.stream()
                        .map(
                            row -> shapes(column < row.getFieldCount() ? row.getField(column) : ""))
                        .allMatch(
                            below -> at < below.size() && below.get(at).equals(words.get(at))));
  }

  private static List<String> shapes(String cell) {
    return SPACES.splitAsStream(NUMBER.matcher(cell.strip()).replaceAll("0")).toList();
  }

  /** Whether the first title could as well name the only column, and all else be its text. */
  boolean couldBeOfOneColumn(List<CsvRecord> rows) {
    return !titles.isEmpty()
        && titles.stream().allMatch(title -> title.getFieldCount() == 1)
        && rows.stream().noneMatch(CsvHeader::hasData);
  }

  /** Lines that start with #, if what follows them is plainly names and then values. */
  private static int comments(List<CsvRecord> first) {
    int count = (int) first.stream().takeWhile(CsvHeader::isComment).count();
    return count > 0 && isNamesOverData(first, count) ? count : 0;
  }

  private static boolean isSpaced(CsvRecord line) {
    return line.getFields().stream()
        .skip(1)
        .allMatch(cell -> cell.isEmpty() || cell.startsWith(" "));
  }

  /** As pandas writes a series with its index. */
  private static boolean lacksOnlyItsFirstName(List<CsvRecord> first, int at) {
    CsvRecord record = first.get(at);
    return at == 0
        && record.getFieldCount() == 2
        && record.getField(0).isEmpty()
        && isNamesOverData(first, at);
  }

  private static boolean isNamesOverData(List<CsvRecord> first, int at) {
    return at + 1 < first.size() && !hasData(first.get(at)) && hasData(first.get(at + 1));
  }

  static boolean hasData(CsvRecord record) {
    return record.getFields().stream()
        .anyMatch(cell -> !Spelling.isNull(cell) && looksLikeData(cell));
  }

  private static boolean looksLikeData(String cell) {
    return !cell.isBlank() && !CellTypes.of(cell).equals(Types.StringType.get());
  }

  /** Whether a cell is a number above numbers, a date above dates, or the like. */
  private static boolean isValueOf(String cell, Type column) {
    Type string = Types.StringType.get();
    return !Spelling.isNull(cell)
        && !column.equals(Widening.NOTHING)
        && !Widening.merge(CellTypes.of(cell), column, "", true).equals(string);
  }

  private BadLine twice(String name) {
    return new BadLine(
        line(), new BadValue(name, "it is named twice. If this line is a row, give --no-header"));
  }
}
