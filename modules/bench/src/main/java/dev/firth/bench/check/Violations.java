package dev.firth.bench.check;

import dev.firth.bench.model.TableModel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects what broke, keeping one example and a count for each table and kind. Thread-safe. */
public final class Violations {
  private record Key(Breach breach, String table) {}

  private final Map<Key, Violation> found = new HashMap<>();

  public void add(Breach breach, TableModel table, String example) {
    add(new Violation(breach, table.name().toString(), 1, example));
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
