package dev.firth.bench.check;

import dev.firth.bench.model.TableModel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Collects what broke, keeping one example and a count for each table and kind. Thread-safe. */
public final class Violations {
  private record Key(Breach breach, String table) {}

  private final Map<Key, Violation> found = new HashMap<>();

  /** What a file that was never read would seem to show. */
  private static final Set<Breach> ABSENCES =
      Set.of(Breach.LOST, Breach.WRONG_OFFSET, Breach.PARTIAL_VERSION, Breach.SPLIT_IMPORT);

  private final Set<String> partlyRead = ConcurrentHashMap.newKeySet();

  public void add(Breach breach, TableModel table, String example) {
    String name = table.name().toString();
    boolean inDoubt = ABSENCES.contains(breach) && partlyRead.contains(name);
    add(new Violation(inDoubt ? Breach.UNVERIFIED : breach, name, 1, example));
  }

  /** From now on, rows that are not found in this table are unverified, and not lost. */
  void notePartlyRead(TableModel table) {
    partlyRead.add(table.name().toString());
  }

  public synchronized void add(Violation next) {
    found.merge(
        new Key(next.breach(), next.table()),
        next,
        (a, b) -> new Violation(a.breach(), a.table(), a.cases() + b.cases(), a.example()));
  }

  public synchronized List<Violation> list() {
    return found.values().stream()
        .sorted(Comparator.comparing(Violation::breach).thenComparing(Violation::table))
        .toList();
  }
}
