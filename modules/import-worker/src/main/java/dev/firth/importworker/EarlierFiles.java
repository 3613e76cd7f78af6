package dev.firth.importworker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.text.FileColumns.Folder;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The loaded files that a job still finds, and that their table may not know as this release does:
 * gzip, links, and files under ignored folders. They are read again, so that new files are compared
 * with them, until a plan has taught the table their aliases.
 *
 * @param had tells which of some aliases the table has had
 */
record EarlierFiles(String table, Readers readers, Function<List<String>, Set<String>> had) {
  /** Those of the files whose paths, with their folders' values, the table does not know. */
  List<InputFile> among(List<InputFile> loaded) {
    Set<String> known = had.apply(loaded.stream().flatMap(f -> path(f).stream()).toList());
    return loaded.stream().filter(file -> !known.containsAll(path(file))).toList();
  }

  private List<String> path(InputFile file) {
    return Fingerprint.pathOf(file, readers.columns(file));
  }

  /** A link to a loaded file has other rows if its folders give them other values. */
  void requireSameFolders(List<InputFile> unknown) throws IOException {
    List<InputFile> links =
        unknown.stream().filter(f -> f.resolved() != null && !folders(f).isEmpty()).toList();
    Set<String> seen = had.apply(links.stream().map(f -> Fingerprint.path(f, "")).toList());
    for (InputFile link : links) {
      if (seen.contains(Fingerprint.path(link, "")) || wasLoadedAsTarget(link)) {
        throw new FirthException(
            ErrorCode.CONFLICT,
            "%s is a link to a file that table %s has had under other folder values. Leave it out, or make it a copy"
                .formatted(link.uri(), table));
      }
    }
  }

  /** An earlier release left the rows' aliases under the folders that it loaded them by, if any. */
  private boolean wasLoadedAsTarget(InputFile link) throws IOException {
    InputFile target =
        new InputFile(requireNonNull(link.resolved()), link.size(), link.modifiedMs(), null);
    if (folders(link).containsAll(folders(target)) || hasRowsOf(link)) {
      return false;
    }
    Set<String> columns = folders(link).stream().map(Folder::name).collect(toSet());
    return hasRowsOf(target)
        || folders(target).stream().map(Folder::name).anyMatch(columns::contains);
  }

  private List<Folder> folders(InputFile file) {
    return readers.columns(file).folders();
  }

  private boolean hasRowsOf(InputFile file) throws IOException {
    return !had.apply(Fingerprint.ofStart(file, readers).remembered()).isEmpty();
  }

  /** What each of the files would leave if it were loaded now. */
  List<List<String>> aliasesOf(List<InputFile> unknown) throws IOException {
    return Parallel.map(
        unknown,
        Fingerprint.READS_AT_ONCE,
        file -> {
          Fingerprint print = Fingerprint.ofStart(file, readers);
          return Stream.concat(print.left().stream(), print.paths().stream()).toList();
        });
  }
}
