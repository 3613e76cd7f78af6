package dev.firth.rows;

import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers rows from JSON objects or CSV records, and turns them into Parquet. For one thread. */
public final class TextRows {
  public TextRows(RowSchema schema) {
    throw new UnsupportedOperationException();
  }

  /** Adds the object whose first token is the parser's current one. Errors name the row so. */
  public void addJson(JsonParser parser, long row) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Adds a row of cells, in which null stands for null and a nested value is JSON. */
  public void addCells(List<String> columns, List<? extends @Nullable String> cells, long row) {
    throw new UnsupportedOperationException();
  }

  /** The encoded size of the rows gathered. */
  public int bytes() {
    throw new UnsupportedOperationException();
  }

  /** One file for each partition. The rows are then forgotten. */
  public List<EncodedFile> encode(ByteBufAllocator allocator) {
    throw new UnsupportedOperationException();
  }
}
