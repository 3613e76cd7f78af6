package dev.firth.bench.check;

import java.util.Locale;

/**
 * One kind of breach in one table.
 *
 * @param example the first case found
 */
public record Violation(Breach breach, String table, long cases, String example) {
  /** One line for a report. */
  public String describe() {
    String kind = breach.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    String more = cases > 1 ? " (and " + (cases - 1) + " more)" : "";
    return breach.promise() + " " + kind + " in " + table + ": " + example + more;
  }
}
