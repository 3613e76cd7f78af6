package dev.firth.importworker.input;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.ColumnBatch;
import dev.firth.rowformat.Field;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.rows.text.RowParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where every reader puts its rows. They are passed on in batches. For one thread. */
public final class RowFeed {
  /** Takes the gathered rows out. */
  public interface Drain {
    void accept(TextRows rows) throws IOException;

    /** Called often while the input has nothing to give. It may throw, to end the reading. */
    default void idle() {}
  }

  /** A drain whose table may change while the input is read. */
  public interface LiveDrain extends Drain {
    /** The table's schema, if it has changed since the last that the feed was given. */
    Optional<RowSchema> newerSchema();

    /** Whether the table adds or rescues what does not fit it. */
    boolean takesMisfits();

    boolean rescuesRows();

    /** Whether a write with such lines is being gathered. The table is looked up once for each. */
    boolean holdsMisfits();

    /** Takes the gathered rows out, and after them a line for a node to judge. */
    void acceptMisfit(TextRows before, byte[] line);
  }

  /** A drain for a table without a key or partitions, which needs no row whole. */
  public interface ColumnDrain extends Drain {
    void accept(ColumnBatch rows) throws IOException;
  }

  /** A demand of one file on each of its rows. It throws to end the reading. */
  public interface RowCheck {
    boolean checksRows();

    void check(Field row, ByteBuffer encoded);
  }

  private TextRows rows;
  private @Nullable RowCheck rowCheck;
  private final Predicate<TextRows> isFull;
  private final Drain drain;
  private RowParser.Screen screen = (_, _) -> {};
  private long count;
  private boolean midRow;

  public RowFeed(RowSchema schema, int batchBytes, Drain drain) {
    this(schema, rows -> rows.bytes() >= batchBytes, drain);
  }

  /** Asks after each row whether the batch is full. */
  public RowFeed(RowSchema schema, Predicate<TextRows> isFull, Drain drain) {
    this.rows = new TextRows(schema);
    this.isFull = isFull;
    this.drain = drain;
  }

  public void reserve(int bytes) {
    rows.reserve(bytes);
  }

  /** The size of the rows that have not been passed on. */
  public int bytes() {
    return rows.bytes();
  }

  public void screenWith(RowParser.Screen screen) {
    this.screen = screen;
    rows.screenWith(screen);
  }

  public void checkWith(RowCheck check) {
    rowCheck = check;
  }

  /** The table's columns. */
  public Field row() {
    return rows.row();
  }

  /** Throws {@link dev.firth.rowformat.BadValue}, and adds nothing, if the row does not fit. */
  public void add(TextRows.Encoder<IOException> row) throws IOException {
    midRow = true;
    try {
      rows.add(row);
    } finally {
      midRow = false;
    }
    if (rowCheck != null && rowCheck.checksRows()) {
      try {
        rowCheck.check(row(), rows.lastRow());
      } catch (BadValue bad) {
        rows.removeLastRow();
        throw bad;
      }
    }
    count++;
    if (isFull.test(rows)) {
      flush();
    }
  }

  public boolean takesColumns() {
    return drain instanceof ColumnDrain && (rowCheck == null || !rowCheck.checksRows());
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

  /** The input has run dry for now. */
  public void idle() throws IOException {
    flush();
    drain.idle();
  }

  public boolean mayRenew() {
    return drain instanceof LiveDrain;
  }

  public boolean takesMisfits() {
    return drain instanceof LiveDrain live && live.takesMisfits();
  }

  public boolean rescuesRows() {
    return drain instanceof LiveDrain live && live.rescuesRows();
  }

  /** Only if it {@link #takesMisfits}. The line keeps its place among the rows. */
  public void addMisfit(byte[] line) {
    ((LiveDrain) drain).acceptMisfit(rows, line);
  }

  /** After a misfit, changes to the table's newer schema, and tells whether it has one. */
  public boolean renew() throws IOException {
    if (drain instanceof LiveDrain live && live.holdsMisfits()) {
      return false;
    }
    flush();
    Optional<RowSchema> newer =
        drain instanceof LiveDrain live ? live.newerSchema() : Optional.empty();
    newer.ifPresent(schema -> rows = new TextRows(schema));
    rows.screenWith(screen);
    return newer.isPresent();
  }

  /** Passes on what has gathered, unless a row is half read. */
  public void flush() throws IOException {
    if (rows.bytes() > 0 && !midRow) {
      drain.accept(rows);
    }
  }
}
