package dev.firth.cli;

import java.util.ArrayList;
import java.util.List;

/** Text in aligned columns. */
final class Columns {
  private Columns() {}

  /** Each line, the last too, ends in a line break. */
  static String align(List<String> headings, List<List<?>> body) {
    List<List<?>> rows = new ArrayList<>(List.of(headings));
    rows.addAll(body);
    StringBuilder format = new StringBuilder();
    for (int i = 0; i < headings.size(); i++) {
      int column = i;
      int width =
          rows.stream().mapToInt(row -> row.get(column).toString().length()).max().orElse(1);
      format.append("%-").append(width + 2).append('s');
    }
    StringBuilder text = new StringBuilder();
    rows.forEach(
        row ->
            text.append(format.toString().formatted(row.toArray()).stripTrailing()).append('\n'));
    return text.toString();
  }
}
