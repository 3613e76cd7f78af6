package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.JsonText;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.TimeRules;
import dev.firth.rows.JsonRowWriter;
import dev.firth.rows.text.RowParser;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns a bad CSV record into a line of JSON that a node finds bad too, and so rescues. */
record CsvMisfit(CsvReplay record, CellText text, char delimiter, BadValue bad) {
  /** Throws if to go on would cost good rows: those that it may enclose, or those that follow. */
  void requireHarmless(int width, @Nullable CsvHeader header) {
    List<String> cells = record.cells();
    JoinedLines joined = new JoinedLines(delimiter, width);
    for (int cell = 0; cell < cells.size(); cell++) {
      char[] chars = cells.get(cell).toCharArray();
      joined.addQuoted(cell, chars, 0, record.isQuoted(cell) ? chars.length : 0);
    }
    if (JoinedLines.REFUSAL.equals(bad.getMessage())) {
      throw new BadLine(record.line(), bad);
    } else if (joined.mayHoldLaterRows(cells.size())) {
      throw new BadLine(record.line(), JoinedLines.TORN + ": " + bad.getMessage());
    } else if (header != null) {
      String whole = new String(bytes(String.join("" + delimiter, cells)), UTF_8);
      header.requireNoOther(record.line(), whole, delimiter);
    }
  }

  /**
   * A cell that fits goes as its value, and any other as it came. If the record's shape is wrong,
   * no cell has a sure column, and the line is one string.
   */
  byte[] line(Field row, CsvRows rows) {
    List<String> cells = record.cells();
    Bytes line = new Bytes(256);
    JsonRowWriter json = new JsonRowWriter(row, Set.of(), line::put);
    for (int cell = 0; cell < cells.size() && !bad.column().isEmpty(); cell++) {
      if (rows.columnAt(cell) instanceof Field field) {
        String sent = cells.get(cell);
        try {
          ByteBuffer value =
              rows.valueAlone(cell, field, sent.toCharArray(), record.isQuoted(cell));
          if (value.hasRemaining()) {
            putName(field, line);
            json.writeValue(field, value, value.position());
          }
        } catch (BadValue _) {
          putName(field, line);
          boolean inList = field.kind != Kind.STRING && fitsAsJson(row, field, sent);
          JsonText.put(inList ? "[" : "", line);
          putString(sent, line);
          JsonText.put(inList ? "]" : "", line);
        }
      }
    }
    if (line.size() == 0) {
      putString(String.join("" + delimiter, cells), line);
    } else {
      line.putByte('}');
    }
    return line.toArray();
  }

  /** A node knows nothing of the pipe's spelling, or that a column must keep its values' text. */
  private static boolean fitsAsJson(Field row, Field field, String cell) {
    try {
      new RowParser(row, new Bytes(16), TimeRules.STRICT).string(field, cell);
      return true;
    } catch (BadValue _) {
      return false;
    }
  }

  private static void putName(Field field, Bytes line) {
    line.putByte(line.size() == 0 ? '{' : ',');
    JsonText.quote(field.name, line);
    line.putByte(':');
  }

  private void putString(String cell, Bytes line) {
    JsonText.quote(ByteBuffer.wrap(bytes(cell)), line);
  }

  /** As UTF-8, but for any bytes that were sent and are not. */
  private byte[] bytes(String cells) {
    return cells.getBytes(text instanceof CellText.Undecoded ? ISO_8859_1 : UTF_8);
  }
}
