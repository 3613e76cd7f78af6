package dev.firth.importer;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.schema.ColumnNames;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** Spark and Hive move a partition column out of the files and into the folders' names. */
final class FolderColumns {
  private static final Pattern COLUMN_FOLDER = Pattern.compile("/([^/=]+)=[^/]*(?=/)");
  private static final int FILES_AT_ONCE = 32;

  private FolderColumns() {}

  /** Refuses any file that lacks a column which a folder between its place and it names. */
  static void requireInFiles(List<String> places, List<InputFile> files, Readers readers)
      throws IOException {
    List<String> roots = places.stream().map(Inputs::absolute).toList();
    Parallel.each(
        files.stream().filter(file -> !named(file, roots).isEmpty()).toList(),
        FILES_AT_ONCE,
        file -> require(file, named(file, roots), readers.columnNames(file)));
  }

  private static List<String> named(InputFile file, List<String> roots) {
    String uri = file.uri();
    int root =
        roots.stream()
            .filter(place -> (uri + "/").startsWith(place + "/"))
            .mapToInt(String::length)
            .max()
            .orElse(0);
    return COLUMN_FOLDER
        .matcher(uri.substring(root))
        .results()
        .map(folder -> folder.group(1))
        .toList();
  }

  private static void require(InputFile file, List<String> named, List<String> columns) {
    for (String name : named) {
      if (!columns.isEmpty() && ColumnNames.indexOf(columns, name) < 0) {
        throw new FirthException(
            ErrorCode.INVALID,
            ("Column '%s' of %s is only in a folder's name, and would be lost. Write it into the"
                    + " files, or name those folders as the inputs to do without it")
                .formatted(name, file.uri()));
      }
    }
  }
}
