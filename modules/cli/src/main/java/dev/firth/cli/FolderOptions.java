package dev.firth.cli;

import dev.firth.importer.input.FolderRules;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What to do about folders whose files are not all plain data. */
final class FolderOptions {
  @Option(
      names = "--hidden",
      paramLabel = "read|skip",
      description = "For files in folders whose names are hidden or temporary (refused).")
  FolderRules.@Nullable Hidden hidden;

  @Option(
      names = "--assume-live",
      description =
          "Take files that lie in another system's table, or in an unfinished job's folder.")
  boolean assumeLive;

  FolderRules rules() {
    return new FolderRules(hidden, assumeLive);
  }
}
