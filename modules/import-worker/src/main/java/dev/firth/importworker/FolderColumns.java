package dev.firth.importworker;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.importworker.schema.Widening;
import dev.firth.importworker.text.CellTypes;
import dev.firth.importworker.text.FileColumns;
import dev.firth.rowformat.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The columns that the folders of all of a job's files name, as {@code depot=north} does. */
final class FolderColumns {
  /** Digits that a long gives back as they are. */
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,17}");

  private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private FolderColumns() {}

  /** The row, and after its own columns those that only folders name. */
  static Types.StructType addTo(Type row, List<InputFile> files, Readers readers) {
    Map<String, Set<String>> values = new LinkedHashMap<>();
    for (InputFile file : files) {
      for (FileColumns.Folder folder : readers.columns(file).folders()) {
        values
            .computeIfAbsent(folder.name(), _ -> new HashSet<>())
            .add(Objects.requireNonNullElse(folder.value(), ""));
      }
    }
    List<Types.NestedField> fields = new ArrayList<>(row.asStructType().fields());
    List<String> inFiles = Widening.names(row);
    values.forEach(
        (name, texts) -> {
          if (ColumnNames.indexOf(inFiles, name) < 0) {
            Type type =
                texts.stream()
                    .map(FolderColumns::typeOf)
                    .reduce(Widening.NOTHING, (a, b) -> Widening.merge(a, b, name, true));
            fields.add(Widening.field(name, type));
          }
        });
    return Types.StructType.of(fields);
  }

  /** Refuses a folder that names no column of the table. It reads no file. */
  static void requireIn(Field row, List<InputFile> files, Readers readers) {
    for (InputFile file : files) {
      FileColumns columns = readers.columns(file);
      columns.folders(row).forEach(folder -> columns.columnOf(row, folder));
    }
  }

  private static Type typeOf(String value) {
    if (value.isEmpty()) {
      return Widening.NOTHING;
    } else if (INTEGER.matcher(value).matches()) {
      return Types.LongType.get();
    } else if (value.equals("true") || value.equals("false")) {
      return Types.BooleanType.get();
    }
    return ISO_DATE.matcher(value).matches() ? CellTypes.ofString(value) : Types.StringType.get();
  }
}
