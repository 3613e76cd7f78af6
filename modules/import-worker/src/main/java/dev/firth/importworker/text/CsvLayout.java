package dev.firth.importworker.text;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where a CSV text's rows get each of the table's columns.
 *
 * @param columns for each cell, its column or null
 * @param skipped the cells that the user leaves out. Any other without a column must be empty.
 * @param unknown by their cells, the names that have no column. Marks for null count as empty
 *     there.
 * @param constants from the names of folders, by their columns' positions
 */
@SuppressWarnings("ArrayRecordComponent")
record CsvLayout(
    @Nullable Field[] columns,
    BitSet skipped,
    Map<Integer, String> unknown,
    Map<Integer, FileColumns.Constant> constants) {
  static CsvLayout of(Field row, CsvHeader header, FileColumns file) {
    @Nullable Field[] columns = header.columns(row, file);
    List<String> names = header.names();
    BitSet skipped = skipped(names, file);
    Map<Integer, String> unknown = new TreeMap<>();
    for (int cell = 0; cell < columns.length; cell++) {
      if (columns[cell] == null && !skipped.get(cell) && !names.get(cell).isEmpty()) {
        unknown.put(cell, names.get(cell));
      }
    }
    // A line that names no column at all may be a file's only row.
    if (!unknown.isEmpty() && Arrays.stream(columns).allMatch(Objects::isNull)) {
      throw new BadLine(
          header.line(), BadValue.unknownColumn(row, unknown.values().iterator().next()));
    }
    return of(row, columns, skipped, unknown, file);
  }

  /**
   * Without a header, cells are the table's columns and its empty fields in order, less any that
   * only folders have.
   */
  static CsvLayout byPosition(Field row, int width, FileColumns file) {
    BitSet skipped = skipped(Collections.nCopies(width, ""), file);
    List<@Nullable Field> columns = new ArrayList<>(List.of(row.children));
    Map<Integer, String> gaps = file.options().emptyCells();
    gaps.keySet().stream()
        .filter(at -> at >= 0)
        .sorted()
        .forEach(at -> columns.add(Math.min(at, columns.size()), null));
    int given = width - skipped.cardinality();
    if (gaps.containsKey(-1) && given > columns.size()) {
      throw new BadLine(
          1,
          "it has more cells than the table has columns, and the places of the table's empty fields are not known. Give --skip-column for those cells, or a header");
    } else if (given < columns.size()) {
      file.folders(row).forEach(folder -> columns.remove(row.children[file.columnOf(row, folder)]));
    }
    skipped.stream()
        .filter(cell -> cell <= columns.size())
        .forEach(cell -> columns.add(cell, null));
    return of(row, columns.toArray(Field[]::new), skipped, emptyCells(width, file), file);
  }

  /** The names of the table's empty fields, by their cells in a row without a header. */
  static Map<Integer, String> emptyCells(int width, FileColumns file) {
    Map<Integer, String> names = new TreeMap<>();
    for (int cell = 0, place = 0; cell < width; cell++) {
      if (!file.skips(CsvHeader.numbered(cell))
          && file.options().emptyCells().get(place++) instanceof String name) {
        names.put(cell, name);
      }
    }
    return names;
  }

  /** The same cells under a later schema. They keep the names that their columns had. */
  CsvLayout byNameIn(Field row, FileColumns file) {
    Field[] later = new Field[columns.length];
    for (int cell = 0; cell < later.length; cell++) {
      Field column = columns[cell];
      if (column != null) {
        int at = row.indexOf(column.name);
        if (at < 0 || Arrays.asList(later).contains(row.children[at])) {
          throw BadValue.unknownColumn(row, column.name);
        }
        later[cell] = row.children[at];
      }
    }
    return of(row, later, skipped, unknown, file);
  }

  private static CsvLayout of(
      Field row,
      @Nullable Field[] columns,
      BitSet skipped,
      Map<Integer, String> unknown,
      FileColumns file) {
    unknown.values().forEach(file::leaveOutEmpty);
    List<@Nullable Field> inFile = Arrays.asList(columns);
    return new CsvLayout(
        columns, skipped, unknown, file.constants(row, at -> inFile.contains(row.children[at])));
  }

  private static BitSet skipped(List<String> names, FileColumns file) {
    BitSet skipped = new BitSet();
    for (int cell = 0; cell < names.size(); cell++) {
      String name = names.get(cell);
      skipped.set(cell, file.skips(name.isEmpty() ? CsvHeader.numbered(cell) : name));
    }
    return skipped;
  }
}
