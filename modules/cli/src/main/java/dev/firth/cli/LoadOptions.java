package dev.firth.cli;

import dev.firth.importworker.Load;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** How an import's rows relate to those that its table has. */
final class LoadOptions {
  @Option(
      names = "--append",
      description = "Add to a table that has been loaded, even files that it has had.")
  boolean append;

  @Option(names = "--new-files", description = "Load only the files that the table has not had.")
  boolean newFiles;

  @Option(
      names = "--skip-changed",
      description = "With --new-files, leave out loaded files that have changed since (refused).")
  boolean skipChanged;

  @Option(
      names = "--allow-copies",
      description = "Load new files that look like copies of others (refused).")
  boolean allowCopies;

  @Option(names = "--replace", description = "Take the place of all the table's rows.")
  boolean replace;

  @Option(
      names = "--replace-partitions",
      description = "Take the place of the partitions that the inputs have rows in.")
  boolean replacePartitions;

  @Option(
      names = "--discard-streamed-rows",
      description = "Let the commit replace rows that were streamed (refused).")
  boolean discardStreamedRows;

  Load load() {
    List<Load.Mode> given =
        Map.of(
                Load.Mode.APPEND, append,
                Load.Mode.NEW_FILES, newFiles,
                Load.Mode.REPLACE, replace,
                Load.Mode.REPLACE_PARTITIONS, replacePartitions)
            .entrySet()
            .stream()
            .filter(Map.Entry::getValue)
            .map(Map.Entry::getKey)
            .toList();
    if (given.size() > 1) {
      throw new IllegalArgumentException(
          "Give only one of --append, --new-files, --replace and --replace-partitions");
    }
    return new Load(
        given.isEmpty() ? Load.Mode.PLAIN : given.getFirst(),
        skipChanged,
        allowCopies,
        discardStreamedRows);
  }
}
