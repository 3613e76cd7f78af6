package dev.firth.importer;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.parquet.ParquetSlice;
import dev.firth.importer.schema.ColumnNames;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Durations and periods become bare numbers, so all of a column's must have one unit. A plan pins
 * it, and a new table keeps it in the column's comment for later imports.
 */
record Units(Map<String, String> byColumn) {
  private static final String COMMENT = "From Arrow: ";

  /** Those in a table's comments, and for its other columns those of a sample of the files. */
  static Units of(Schema table, List<ParquetSlice> sample) {
    Units units = new Units(new TreeMap<>());
    for (NestedField column : table.columns()) {
      if (column.doc() != null && column.doc().startsWith(COMMENT)) {
        units.byColumn.put(column.name(), column.doc().substring(COMMENT.length()));
      }
    }
    sample.forEach(units::learn);
    return units;
  }

  /** For files that are not planned, all of which are looked at. */
  static void requireAlike(Schema table, List<InputFile> files, Readers readers)
      throws IOException {
    Units units = of(table, List.of());
    for (InputFile file : files) {
      readers.parquet(file.whole()).filter(slice -> !slice.isEmpty()).ifPresent(units::learn);
    }
  }

  private void learn(ParquetSlice file) {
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
