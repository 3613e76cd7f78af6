package dev.firth.importworker.text;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps a copy of the last record's cells, so that they can be encoded for more than one schema.
 */
final class CsvReplay extends CsvHandler<CsvReplay> {
  private final List<char[]> cells = new ArrayList<>();
  private final List<Boolean> quoted = new ArrayList<>();
  private long line = 1;

  long line() {
    return line;
  }

  /** A view, which makes only the strings that are asked for. */
  List<String> cells() {
    return new AbstractList<>() {
      @Override
      public String get(int index) {
        return new String(cells.get(index));
      }

      @Override
      public int size() {
        return cells.size();
      }
    };
  }

  boolean isQuoted(int cell) {
    return quoted.get(cell);
  }

  CsvReplay copy() {
    CsvReplay copy = new CsvReplay();
    copy.line = line;
    copy.cells.addAll(cells);
    copy.quoted.addAll(quoted);
    return copy;
  }

  /** Gives the record to these rows as the parser would have. */
  CsvRows into(CsvRows rows) {
    rows.beginRecord(line);
    for (int i = 0; i < cells.size(); i++) {
      rows.addField(cells.get(i), 0, cells.get(i).length, quoted.get(i));
    }
    return rows;
  }

  @Override
  protected void beginRecord(long startingLine) {
    line = startingLine;
    cells.clear();
    quoted.clear();
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean inQuotes) {
    cells.add(Arrays.copyOfRange(buffer, offset, offset + length));
    quoted.add(inQuotes);
  }

  @Override
  protected CsvReplay buildRecord() {
    return this;
  }
}
