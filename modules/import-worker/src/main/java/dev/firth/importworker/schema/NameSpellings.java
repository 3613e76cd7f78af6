package dev.firth.importworker.schema;

import dev.firth.rowformat.Field;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Holds a job's inputs to one spelling of each column's name. {@code Speed} may fill the column
 * {@code speed}, but {@code v} and {@code V} may be two quantities. Safe for any thread.
 */
public final class NameSpellings {
  /** By the folded path of a name. */
  private final Map<String, String> spellings;

  private final boolean learning;

  /** The entries that are not the table's own spelling. */
  private final Map<String, String> inexact = new ConcurrentHashMap<>();

  private final Set<String> skipped = ConcurrentHashMap.newKeySet();
  private final Set<String> empty = ConcurrentHashMap.newKeySet();

  private NameSpellings(Map<String, String> known, boolean learning) {
    this.spellings = new ConcurrentHashMap<>(known);
    this.learning = learning;
  }

  /** The first spelling that is met stands. */
  public static NameSpellings learning() {
    return new NameSpellings(Map.of(), true);
  }

  /** For workers, which must agree without seeing each other's files. Other names are exact. */
  public static NameSpellings pinned(Map<String, String> inexact) {
    return new NameSpellings(inexact, false);
  }

  /** What a plan pins. */
  public Map<String, String> inexact() {
    return new TreeMap<>(inexact);
  }

  /** Notes that these names of --skip-column have matched a column. */
  public void noteSkipped(List<String> names) {
    skipped.addAll(names);
  }

  /** Notes a field that was left out for having no value, and tells whether that is news. */
  public boolean noteEmpty(String path) {
    return empty.add(path);
  }

  public boolean hasSkipped(String name) {
    return skipped.contains(name);
  }

  /** Refuses a name for the struct's child at this position, if the inputs have another. */
  public void require(Field struct, int at, String name, String file) {
    String key = ColumnNames.fold(struct.pathOf(name));
    String own = struct.indexOf(name) >= 0 ? name : struct.children[at].name;
    String usual =
        learning ? spellings.computeIfAbsent(key, _ -> name) : spellings.getOrDefault(key, own);
    if (!usual.equals(name) && ColumnNames.indexOf(struct, usual) == at) {
      throw new FirthException(
          ErrorCode.INVALID,
          ("%s: '%s' and '%s' would fill one column. Give --ignore-case if they mean the same."
                  + " Otherwise rename one, or leave it out with --skip-column")
              .formatted(file, struct.pathOf(usual), struct.pathOf(name)));
    }
    if (!own.equals(name)) {
      inexact.put(key, name);
    }
  }
}
