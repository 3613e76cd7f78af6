package dev.firth.importworker;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.parquet.ParquetSlice;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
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
    Units units = commentsOf(table, readers);
    List<ParquetSlice> sample = readers.sampleOfParquet(files);
    sample.forEach(units::learn);
    List<List<String>> typed = sample.stream().map(ParquetSlice::typedColumns).toList();
    if (!sample.isEmpty()
        && table.columns().stream()
            .filter(column -> !StreamLayout.isPosition(column))
            .anyMatch(
                column ->
                    typed.stream()
                        .allMatch(names -> ColumnNames.indexOf(names, column.name()) < 0))) {
      Parallel.each(files, FILES_AT_ONCE, file -> units.learn(file, readers));
    }
    return units;
  }

  /** For files that are not planned, all of which are looked at. */
  static void requireAlike(Schema table, List<InputFile> files, Readers readers)
      throws IOException {
    Units units = commentsOf(table, readers);
    Parallel.each(files, FILES_AT_ONCE, file -> units.learn(file, readers));
  }

  /** Files may use a column's former names. */
  private static Units commentsOf(Schema table, Readers readers) {
    Units units = new Units(new TreeMap<>());
    for (NestedField column : table.columns()) {
      if (column.doc() != null && column.doc().startsWith(COMMENT)) {
        Set<String> former =
            readers.options().formerNames().getOrDefault(column.fieldId(), Set.of());
        Stream.concat(Stream.of(column.name()), former.stream())
            .forEach(name -> units.byColumn.put(name, column.doc().substring(COMMENT.length())));
      }
    }
    return units;
  }

  private void learn(InputFile file, Readers readers) throws IOException {
    readers.parquet(file.whole()).filter(slice -> !slice.isEmpty()).ifPresent(this::learn);
  }

  private synchronized void learn(ParquetSlice file) {
    file.units().forEach((column, unit) -> byColumn.putIfAbsent(nameFor(column), unit));
    require(file);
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
    file.units()
        .forEach(
            (column, unit) -> {
              String pinned = byColumn.get(nameFor(column));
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
