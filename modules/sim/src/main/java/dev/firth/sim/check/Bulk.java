package dev.firth.sim.check;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One bulk import, and what has become of it. */
public final class Bulk {
  static final int MAX_ROWS = 1_000;

  final int number;
  final int rowCount;
  @Nullable UUID table;
  boolean toldAborted;
  List<String> files = List.of();
  boolean replaces;

  Bulk(int number, int rowCount) {
    this.number = number;
    this.rowCount = rowCount;
  }

  /** Tells the checks which files it loads, and whether it takes the place of earlier imports. */
  public Bulk loading(List<String> names, boolean replacing) {
    files = names;
    replaces = replacing;
    return this;
  }

  public String id() {
    return "import-" + number;
  }

  public boolean visible() {
    return table != null;
  }

  @Override
  public String toString() {
    return "%s of %d rows (in table %s; aborted: %b)".formatted(id(), rowCount, table, toldAborted);
  }

  /** What the column {@code value} holds in one of its rows; negative, unlike a streamed row's. */
  public long value(int row) {
    return -1 - ((long) number * MAX_ROWS + row);
  }
}
