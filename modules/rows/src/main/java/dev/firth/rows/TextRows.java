package dev.firth.rows;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.RowChecker;
import dev.firth.rows.text.RowParser;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers rows from JSON objects or CSV records, and turns them into Parquet. For one thread. A row
 * that does not fit is left out, and INVALID is thrown, naming it by the number given.
 */
public final class TextRows {
  private final RowSchema schema;
  private final Bytes out = new Bytes(1 << 16);
  private final RowParser parser;
  private int rowCount;

  /** The end of the last row that fitted. */
  private int kept;

  public TextRows(RowSchema schema) {
    this.schema = schema;
    this.parser = new RowParser(schema.row(), out);
  }

  /** Adds the object whose first token is the parser's current one. */
  public void addJson(JsonParser json, long row) throws IOException {
    out.truncate(kept);
    try {
      parser.object(json);
      keep();
    } catch (BadValue bad) {
      throw bad.inRow(row);
    } catch (JsonProcessingException malformed) {
      throw JsonRows.malformed(malformed).inRow(row);
    }
  }

  /** Adds a row of cells, in which null stands for null and a nested value is JSON. */
  public void addCells(List<String> columns, List<? extends @Nullable String> cells, long row) {
    out.truncate(kept);
    try {
      parser.cells(columns, cells);
      keep();
    } catch (BadValue bad) {
      throw bad.inRow(row);
    }
  }

  /** The encoded size of the rows gathered. */
  public int bytes() {
    return kept;
  }

  /** One file for each partition. The rows are then forgotten. */
  public List<EncodedFile> encode(ByteBufAllocator allocator) {
    List<EncodedFile> files =
        ParquetEncoder.encodeUnlogged(schema, out.view(), rowCount, allocator);
    rowCount = 0;
    kept = 0;
    return files;
  }

  private void keep() {
    kept = new RowChecker(schema.row(), out.view()).check(kept);
    rowCount++;
  }
}
