package dev.firth.importer.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.firth.importer.schema.ColumnNames;
import dev.firth.importer.schema.Widening;
import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Field;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The record that names a CSV text's columns, and the records that stand above it. */
record CsvHeader(List<CsvRecord> titles, CsvRecord record) {
  static final String REPEATED =
      "this repeats the header. Import files that were joined as they were before";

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
    return new CsvHeader(first.subList(0, at), first.get(at));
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
  @Nullable Field[] columns(Field row) {
    List<String> names = names();
    Field[] columns = new Field[names.size()];
    for (int i = 0; i < columns.length; i++) {
      String name = names.get(i);
      int at = name.isEmpty() ? row.indexOf(numbered(i)) : ColumnNames.indexOf(row, name);
      if (at < 0 && !name.isEmpty()) {
        throw new BadLine(line(), BadValue.unknownColumn(row, name));
      } else if (at >= 0 && Arrays.asList(columns).contains(row.children[at])) {
        throw twice(name.isEmpty() ? numbered(i) : name);
      }
      columns[i] = at < 0 ? null : row.children[at];
    }
    return columns;
  }

  /** Taking a row for the header loses it, and taking a header for a row makes all columns text. */
  void requireFitToInferFrom(List<CsvRecord> rows, IntFunction<Type> typeBelow) {
    List<String> names = names();
    long odd = names.stream().filter(CsvHeader::looksLikeData).count();
    boolean likeItsColumn =
        IntStream.range(0, names.size()).anyMatch(i -> isValueOf(names.get(i), typeBelow.apply(i)));
    if (odd > 0 && (2 * odd >= names.size() || !titles.isEmpty() || likeItsColumn)) {
      throw new BadLine(
          line(),
          "this looks like data, not like column names. Give --no-header or a --schema, or make"
              + " the first line a name for each cell");
    }
    CsvRecord above = titles.isEmpty() ? null : titles.getLast();
    if (above != null
        && above.getFieldCount() == names.size()
        && above.getField(0).isBlank()
        && rows.stream().noneMatch(CsvHeader::hasData)) {
      throw new BadLine(
          above.getStartingLineNumber(),
          "this could be a title, or a header with nameless columns. Remove a title, or give a --schema for the names under it. In a header, name every column");
    }
    if (above != null
        && above.getField(0).startsWith("#")
        && (!isSpaced(above) || isSpaced(record))
        && names.size() > 1
        && above.getFieldCount() == names.size()
        && CsvSyntax.filled(above) >= CsvSyntax.filled(record)) {
      throw new BadLine(
          above.getStartingLineNumber(),
          "this could be a comment, or the header. Remove a comment, or give a --schema for the names under it. From a header, remove the #");
    }
    for (CsvRecord row : rows) {
      if (names.size() > 1 && row.getFields().equals(record.getFields())) {
        throw new BadLine(row.getStartingLineNumber(), REPEATED);
      }
    }
  }

  /** Whether the first title could as well name the only column, and all else be its text. */
  boolean couldBeOfOneColumn(List<CsvRecord> rows) {
    return !titles.isEmpty()
        && titles.stream().allMatch(title -> title.getFieldCount() == 1)
        && rows.stream().noneMatch(CsvHeader::hasData);
  }

  /** Lines that start with #, if what follows them is plainly names and then values. */
  private static int comments(List<CsvRecord> first) {
    int count = (int) first.stream().takeWhile(one -> one.getField(0).startsWith("#")).count();
    return count > 0 && isNamesOverData(first, count) ? count : 0;
  }

  /** A sentence has a space after each comma, and a header has them only if its rows do. */
  private static boolean isSpaced(CsvRecord line) {
    return line.getFields().stream().skip(1).allMatch(cell -> cell.startsWith(" "));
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
    return new BadLine(line(), new BadValue(name, "it is named twice"));
  }
}
