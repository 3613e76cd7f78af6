package dev.firth.importer.input;

import org.jspecify.annotations.Nullable;

/**
 * What to do about folders whose files are not all plain data.
 *
 * @param hidden for files with hidden or temporary names; null to refuse them
 * @param assumeLive whether to take the files of another system's table, or of an unfinished job
 */
public record FolderRules(@Nullable Hidden hidden, boolean assumeLive) {
  public static final FolderRules STRICT = new FolderRules(null, false);

  /** What becomes of a file with a hidden or temporary name. */
  public enum Hidden {
    READ,
    SKIP
  }
}
