package dev.firth.importworker.input;

import dev.firth.rowformat.BadValue;
import dev.firth.wire.BadRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The rows that one attempt sets aside, up to a limit. Safe for any thread. */
public final class BadRows {
  /** The input has the rest of a longer row. */
  public static final int TEXT_CHARS = 4096;

  private static final String OPTION = "--max-bad-rows";

  private final long limit;
  private final List<BadRow> rows = new ArrayList<>();
  private long counted;

  /** With a limit of 0 no row is set aside, but refusals tell of the option. */
  public BadRows(long limit) {
    this.limit = limit;
  }

  public BadRows afresh() {
    return new BadRows(limit);
  }

  public boolean takesAny() {
    return limit > 0;
  }

  /** Counts a row that is to be added, and tells whether the limit allows it. */
  public synchronized boolean admit() {
    return ++counted <= limit;
  }

  public synchronized void add(String file, long line, BadValue problem, String text) {
    String reason = String.valueOf(problem.in("").getMessage()).replaceFirst("^[,:] ", "");
    rows.add(
        new BadRow(file, line, reason, text.substring(0, Math.min(text.length(), TEXT_CHARS))));
  }

  /** What to add to the refusal of a row. */
  public synchronized String advice() {
    if (limit == 0) {
      return ". To set bad rows aside, give " + OPTION;
    }
    return counted > limit ? ". That is more bad rows than " + OPTION + " allows" : "";
  }

  /** In the order of their files and lines. */
  public synchronized List<BadRow> rows() {
    return rows.stream()
        .sorted(Comparator.comparing(BadRow::file).thenComparingLong(BadRow::line))
        .toList();
  }
}
