package dev.firth.importworker;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.parquet.ParquetSlice;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.rowformat.Field;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Durations and periods become bare numbers, so all of a column's must have one unit. A plan pins
 * it, and a new table keeps it in the column's comment for later imports.
 */
record Units(Map<String, String> byColumn) {
  private static final String COMMENT = "From Arrow: ";
  private static final int FILES_AT_ONCE = 32;

  /**
   * Those in a table's comments, and for its other columns those of a sample of the files. If the
   * sample leaves a column's type open, any file may have its unit, so all are looked at.
   */
  static Units of(Schema table, List<InputFile> files, Readers readers) throws IOException {
    Units units = commentsOf(table);
    for (NestedField column : table.columns()) {
      if (units.byColumn.get(column.name()) instanceof String unit) {
        readers
            .options()
            .formerNames()
            .getOrDefault(column.fieldId(), Set.of())
            .forEach(name -> units.byColumn.put(name, unit));
      }
    }
    List<ParquetSlice> sample = readers.sampleOfParquet(files);
    sample.forEach(file -> units.learn(file, name -> name));
    List<List<String>> typed = sample.stream().map(ParquetSlice::typedColumns).toList();
    if (!sample.isEmpty()
        && table.columns().stream()
            .filter(column -> !StreamLayout.isPosition(column))
            .anyMatch(
                column ->
                    typed.stream()
                        .allMatch(names -> ColumnNames.indexOf(names, column.name()) < 0))) {
      Parallel.each(files, FILES_AT_ONCE, file -> units.learn(file, readers, name -> name));
    }
    return units;
  }

  /** For files that are not planned, all of which are looked at. They may use former names. */
  static void requireAlike(Schema table, Field row, List<InputFile> files, Readers readers)
      throws IOException {
    Units units = commentsOf(table);
    UnaryOperator<String> currentName =
        name -> {
          int at = ColumnNames.indexOf(row, name);
          return at < 0 ? name : row.children[at].name;
        };
    for (InputFile file : files) {
      units.learn(file, readers, currentName);
    }
  }

  private static Units commentsOf(Schema table) {
    Units units = new Units(new TreeMap<>());
    for (NestedField column : table.columns()) {
      if (column.doc() != null && column.doc().startsWith(COMMENT)) {
        units.byColumn.put(column.name(), column.doc().substring(COMMENT.length()));
      }
    }
    return units;
  }

  private void learn(InputFile file, Readers readers, UnaryOperator<String> currentName)
      throws IOException {
    readers
        .parquet(file.whole())
        .filter(slice -> !slice.isEmpty())
        .ifPresent(slice -> learn(slice, currentName));
  }

  private synchronized void learn(ParquetSlice file, UnaryOperator<String> currentName) {
    file.units()
        .forEach((column, unit) -> byColumn.putIfAbsent(nameFor(currentName.apply(column)), unit));
    require(file, currentName);
  }

  Schema notedIn(Schema table) {
    return new Schema(
        table.columns().stream().map(this::noted).toList(), table.identifierFieldIds());
  }

  private NestedField noted(NestedField column) {
    String unit = byColumn.get(nameFor(column.name()));
    return unit == null || column.doc() != null
        ? column
        : NestedField.from(column).withDoc(COMMENT + unit).build();
  }

  void require(ParquetSlice file) {
    require(file, name -> name);
  }

  private void require(ParquetSlice file, UnaryOperator<String> currentName) {
    file.units()
        .forEach(
            (column, unit) -> {
              String pinned = byColumn.get(nameFor(currentName.apply(column)));
              if (!unit.equals(pinned)) {
                throw new FirthException(
                    ErrorCode.INVALID,
                    "%s: column '%s' is a %s, and elsewhere %s. Its numbers would lose their meaning. Save all the files with one unit"
                        .formatted(
                            file.file().uri(),
                            column,
                            unit,
                            pinned == null ? "it has no unit" : "a " + pinned));
              }
            });
  }

  private String nameFor(String column) {
    List<String> names = List.copyOf(byColumn.keySet());
    int at = ColumnNames.indexOf(names, column);
    return at < 0 ? column : names.get(at);
  }
}
