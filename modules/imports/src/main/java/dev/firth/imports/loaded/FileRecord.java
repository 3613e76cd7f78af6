package dev.firth.imports.loaded;

import java.util.List;
import java.util.stream.Stream;

/**
 * The files that a table has loaded, at one moment. Each commit that names files stores a new one,
 * which shares all but the latest runs with the last.
 *
 * @param generation how many came before it. An object's name starts with the generation that it
 *     was written for, so it is garbage once a record of that generation or a later one lacks it.
 * @param runs oldest first
 * @param replaced the runs that imports of the whole table have taken the place of. They count
 *     again after a rollback, which may have brought their rows back.
 */
public record FileRecord(int format, long generation, List<Run> runs, List<Run> replaced) {
  private static final int FORMAT = 1;

  public static final FileRecord EMPTY = new FileRecord(FORMAT, 0, List.of(), List.of());

  public FileRecord {
    if (format != FORMAT) {
      throw new IllegalArgumentException("This Firth cannot read loaded files of format " + format);
    }
  }

  /** The next generation, with the same files. */
  public FileRecord next() {
    return new FileRecord(FORMAT, generation + 1, runs, replaced);
  }

  /** With the replaced files among those that count. */
  public FileRecord restored() {
    return with(all(), List.of());
  }

  List<Run> all() {
    return Stream.concat(replaced.stream(), runs.stream()).toList();
  }

  FileRecord with(List<Run> newRuns, List<Run> newReplaced) {
    return new FileRecord(FORMAT, generation, newRuns, newReplaced);
  }
}
