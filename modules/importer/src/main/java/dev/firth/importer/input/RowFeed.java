package dev.firth.importer.input;

import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.rows.format.ColumnBatch;
import dev.firth.rows.format.Field;
import dev.firth.rows.text.RowParser;
import java.io.IOException;

/** Where every reader puts its rows. They are passed on in batches. For one thread. */
public final class RowFeed {
  /** Takes the gathered rows out. */
  public interface Drain {
    void accept(TextRows rows) throws IOException;
  }

  /** A drain for a table without a key or partitions, which needs no row whole. */
  public interface ColumnDrain extends Drain {
    void accept(ColumnBatch rows) throws IOException;
  }

  private final TextRows rows;
  private final int batchBytes;
  private final Drain drain;
  private long count;
  private boolean midRow;

  public RowFeed(RowSchema schema, int batchBytes, Drain drain) {
    this.rows = new TextRows(schema);
    this.batchBytes = batchBytes;
    this.drain = drain;
  }

  public void reserve(int bytes) {
    rows.reserve(bytes);
  }

  public void screenWith(RowParser.Screen screen) {
    rows.screenWith(screen);
  }

  /** The table's columns. */
  public Field row() {
    return rows.row();
  }

  /** Throws {@link dev.firth.rows.format.BadValue}, and adds nothing, if the row does not fit. */
  public void add(TextRows.Encoder<IOException> row) throws IOException {
    midRow = true;
    try {
      rows.add(row);
    } finally {
      midRow = false;
    }
    count++;
    if (rows.bytes() >= batchBytes) {
      flush();
    }
  }

  public boolean takesColumns() {
    return drain instanceof ColumnDrain;
  }

  /** Only if it {@link #takesColumns}. */
  public void add(ColumnBatch batch) throws IOException {
    flush();
    ((ColumnDrain) drain).accept(batch);
    count += batch.rows();
  }

  public long count() {
    return count;
  }

  /** Passes on what has gathered, unless a row is half read. */
  public void flush() throws IOException {
    if (rows.bytes() > 0 && !midRow) {
      drain.accept(rows);
    }
  }
}
