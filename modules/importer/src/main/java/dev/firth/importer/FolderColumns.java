package dev.firth.importer;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.schema.ColumnNames;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Spark and Hive move a partition column out of the files and into the folders' names. */
final class FolderColumns {
  private static final Pattern COLUMN_FOLDER = Pattern.compile("/([^/=]+)=[^/]*(?=/)");
  private static final int FILES_AT_ONCE = 32;

  private FolderColumns() {}

  /**
   * Refuses any file that lacks a column which one of its folders names. A folder at or above its
   * place counts only if the inputs have several values for it, as those of a shell's pattern do.
   */
  static void requireInFiles(List<String> places, List<InputFile> files, Readers readers)
      throws IOException {
    if (readers.options().ignoreFolderColumns()) {
      return;
    }
    List<String> roots = places.stream().map(Inputs::absolute).toList();
    Map<String, Set<String>> spellings =
        files.stream()
            .flatMap(FolderColumns::folders)
            .collect(groupingBy(folder -> folder.group(1), mapping(MatchResult::group, toSet())));
    Parallel.each(
        files.stream().filter(file -> !named(file, roots, spellings).isEmpty()).toList(),
        FILES_AT_ONCE,
        file -> require(file, named(file, roots, spellings), readers.columnNames(file)));
  }

  private static Stream<MatchResult> folders(InputFile file) {
    return COLUMN_FOLDER.matcher(file.uri()).results();
  }

  private static List<String> named(
      InputFile file, List<String> roots, Map<String, Set<String>> spellings) {
    int root =
        roots.stream()
            .filter(place -> (file.uri() + "/").startsWith(place + "/"))
            .mapToInt(String::length)
            .max()
            .orElse(0);
    return folders(file)
        .filter(f -> f.start() >= root || spellings.getOrDefault(f.group(1), Set.of()).size() > 1)
        .map(folder -> folder.group(1))
        .toList();
  }

  private static void require(InputFile file, List<String> named, List<String> columns) {
    for (String name : named) {
      if (!columns.isEmpty() && ColumnNames.indexOf(columns, name) < 0) {
        throw new FirthException(
            ErrorCode.INVALID,
            ("Column '%s' of %s is only in a folder's name, and would be lost. Write it into the"
                    + " files, or give --ignore-folder-columns to do without it")
                .formatted(name, file.uri()));
      }
    }
  }
}
