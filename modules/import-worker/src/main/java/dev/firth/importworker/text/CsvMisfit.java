package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.runtime.Json;
import java.util.List;

/** Turns a bad CSV record into a line of JSON that a node finds bad too, and so rescues. */
final class CsvMisfit {
  private CsvMisfit() {}

  /** If the record's shape is wrong, no cell has a sure column, and the line is one string. */
  static byte[] line(CsvReplay record, CsvRows rows, CellText text, char delimiter, BadValue bad) {
    List<String> cells = record.cells();
    ObjectNode row = Json.MAPPER.createObjectNode();
    for (int cell = 0; cell < cells.size() && !bad.column().isEmpty(); cell++) {
      if (rows.filledBy(cell) instanceof Field field) {
        String name = new String(text.spell(field.name));
        String value = cells.get(cell);
        if (field.path.equals(bad.column()) && Lossless.isChange(bad)) {
          // A node does not know that the column must keep its text, and would convert a string.
          row.putArray(name).add(value);
        } else if (field.kind == Kind.STRING || field.path.equals(bad.column())) {
          row.put(name, value);
        } else {
          putStandard(row, name, field, value, rows.spelling());
        }
      }
    }
    String line =
        (row.isEmpty() ? row.textNode(String.join("" + delimiter, cells)) : row).toString();
    return line.getBytes(text instanceof CellText.Undecoded ? ISO_8859_1 : UTF_8);
  }

  private static void putStandard(
      ObjectNode row, String name, Field field, String cell, Spelling spelling) {
    try {
      String value = spelling.standard(field.type, field.path, cell);
      if (Spelling.isNumber(field.type)
          && value.matches("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?")) {
        row.putRawValue(name, new RawValue(value));
      } else if (field.kind == Kind.BOOLEAN && value.matches("(?i)true|false")) {
        row.put(name, Boolean.parseBoolean(value));
      } else {
        row.put(name, value);
      }
    } catch (BadValue _) {
      row.put(name, cell);
    }
  }
}
