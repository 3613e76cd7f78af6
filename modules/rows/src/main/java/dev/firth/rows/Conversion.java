package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.SentRow;
import dev.firth.rowformat.UnknownFields;
import dev.firth.rows.text.TextValues;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Home;
import dev.firth.wire.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts one write, of any format, to one schema under that schema's {@link WriteRules}. The rows
 * depend on nothing else but the write's ID, so a retry can be converted just as its first try was.
 * For one thread.
 */
public final class Conversion {
  /** A write with more is refused, and only so many are listed. */
  public static final int MOST_BAD_ROWS = 10_000;

  /** A write as it was sent. It may be read any number of times. */
  public interface Source {
    /** Calls {@link #begin}, and then {@link #add} for each row. */
    void readInto(Conversion conversion);
  }

  private final RowSchema schema;
  private final String writeId;
  private final @Nullable RescuedFields rescuedFields;
  private final @Nullable NewColumns newColumns;
  private final List<BadRows.Row> badRows = new ArrayList<>();
  private @Nullable BadValue firstBad;
  private Bytes out = new Bytes(0);
  private int rowCount;

  /** The bad rows, listed or not, and those of them that new columns would not mend. */
  private int badCount;

  private int unsoundCount;

  private int lastRowAt;
  private boolean checksEachRow;
  private boolean together;

  /** Whether a row needs only to be encoded. */
  private boolean plain;

  public Conversion(RowSchema schema, String writeId) {
    this.schema = schema;
    this.writeId = writeId;
    WriteRules rules = schema.rules();
    rescuedFields = schema.rescuesFields() ? new RescuedFields() : null;
    newColumns = rules.addsFields() ? new NewColumns(schema) : null;
  }

  /** Some valid rows that hold nothing. */
  public static ByteBuffer emptyRows(RowSchema schema, int count) {
    Bytes rows = new Bytes(64);
    for (int i = 0; i < count; i++) {
      new Salvage(schema, rows).finish(schema.keyIndex());
    }
    return rows.view();
  }

  /** Checked rows by ascending bucket. Throws {@link BadRows}, another INVALID, or TOO_LARGE. */
  public List<BucketRows> read(Source source) {
    readAll(source);
    if (badRows.isEmpty() || schema.rescuesRows()) {
      try {
        return checked();
      } catch (FirthException refusal) {
        if (refusal.code() != ErrorCode.INVALID) {
          throw refusal;
        }
      }
    }
    // Checking the rows together is faster, but stops at the first bad one.
    checksEachRow = true;
    readAll(source);
    if (!badRows.isEmpty() && !schema.rescuesRows()) {
      throw refusal(badRows.size() == 1 ? "" : ". In all, " + badRows.size() + " rows are bad");
    }
    return checked();
  }

  private void readAll(Source source) {
    source.readInto(this);
    if (badCount > MOST_BAD_ROWS) {
      throw tooManyBadRows();
    }
  }

  private List<BucketRows> checked() {
    return together ? schema.together(out, rowCount) : schema.split(out, rowCount);
  }

  /** Says that the sender has chosen the bucket. {@link #read} then gives one part, in bucket 0. */
  void keepTogether() {
    together = true;
  }

  /** The rows that {@link #read} has rescued. */
  public List<BadRows.Row> badRows() {
    return List.copyOf(badRows);
  }

  /** Whether {@link #read}, even if it threw, has met fields that can become columns. */
  public boolean hasNewColumns() {
    return newColumns != null && newColumns.canBeAdded();
  }

  /** The schema with those columns, whose IDs follow the given one. */
  public RowSchema withNewColumns(int lastColumnId) {
    return schema.with(requireNonNull(newColumns).addTo(schema.schema(), lastColumnId));
  }

  RowSchema schema() {
    return schema;
  }

  /** Null if an unknown field makes its row bad. */
  @Nullable UnknownFields unknownFields() {
    return rescuedFields != null ? rescuedFields : newColumns;
  }

  /** Starts over, and returns the bytes that rows are to be encoded into. */
  Bytes begin(int expectedBytes) {
    badRows.clear();
    badCount = 0;
    unsoundCount = 0;
    rowCount = 0;
    plain = !checksEachRow && unknownFields() == null;
    if (checksEachRow) {
      out.truncate(0);
    } else {
      out = new Bytes(expectedBytes, Limits.WRITE_BYTES);
    }
    return out;
  }

  int rowCount() {
    return rowCount;
  }

  <E extends Exception> void add(SentRow<E> row) throws E {
    int start = out.size();
    try {
      if (plain) {
        row.encode();
      } else if (encode(row, start) instanceof BadValue lacking) {
        out.truncate(start);
        addBad(row, lacking);
      }
    } catch (BadValue bad) {
      out.truncate(start);
      // Rows that only lack columns are read to the last, as all their values choose the types.
      if (++unsoundCount > MOST_BAD_ROWS) {
        throw tooManyBadRows();
      }
      addBad(row, bad);
    } catch (Exception unreadable) {
      out.truncate(start);
      throw unreadable;
    }
    lastRowAt = start;
    rowCount++;
  }

  /** Takes back the row that has just been added. */
  void removeLast() {
    if (!badRows.isEmpty() && badRows.getLast().row() == rowCount) {
      badRows.removeLast();
      badCount--;
      unsoundCount = Math.min(unsoundCount, badCount);
    }
    if (newColumns != null) {
      newColumns.judgeRow(false);
    }
    out.truncate(lastRowAt);
    rowCount--;
  }

  /** Returns why the row is bad if that is for want of a column. Throws any other reason. */
  private <E extends Exception> @Nullable BadValue encode(SentRow<E> row, int start) throws E {
    if (rescuedFields != null) {
      rescuedFields.clear();
    } else if (newColumns != null) {
      newColumns.beginRow();
    }
    row.encode();
    if (newColumns != null) {
      newColumns.judgeRow(newColumns.areInRow() && isValid(start));
      if (newColumns.lackingInRow() instanceof BadValue lacking) {
        if (checksEachRow && !schema.rescuesRows()) {
          // Such a fault is why the row got no column, so a refusal names it.
          var _ = schema.checkRow(out.view(), start);
        }
        return lacking;
      }
    } else if (rescuedFields != null && rescuedFields.mark() > 0) {
      insertRescued(start, rescuedFields.encode());
    }
    if (checksEachRow) {
      var _ = schema.checkRow(out.view(), start);
    }
    return null;
  }

  private boolean isValid(int rowAt) {
    try {
      var _ = schema.checkRow(out.view(), rowAt);
      return true;
    } catch (BadValue _) {
      return false;
    }
  }

  private void insertRescued(int rowAt, Bytes value) {
    int column = schema.row().indexOf(WriteRules.RESCUED_COLUMN);
    if (RowBytes.bit(out.view(), rowAt, column)) {
      throw new BadValue(
          WriteRules.RESCUED_COLUMN, "it is given, and the row has unknown fields too");
    }
    out.setBit(rowAt, column);
    out.insert(RowBytes.find(schema.row(), out.view(), rowAt, column), value);
  }

  private void addBad(SentRow<?> row, BadValue bad) {
    if (++badCount > MOST_BAD_ROWS) {
      return;
    } else if (badRows.isEmpty()) {
      firstBad = bad;
    }
    badRows.add(
        new BadRows.Row(rowCount + 1, wellFormed(bad.column()), wellFormed(bad.getMessage())));
    if (!schema.rescuesRows()) {
      return;
    }
    Field columns = schema.row();
    String reason = (bad.column().isEmpty() ? "" : bad.column() + ": ") + bad.getMessage();
    Salvage salvage = new Salvage(schema, out);
    salvage.offer(WriteRules.BAD_ROW_COLUMN, row.original());
    salvage.offer(WriteRules.BAD_REASON_COLUMN, reason.getBytes(UTF_8));
    row.salvage(salvage);
    if (!together && schema.isKeyed() && Home.keyNamedBy(writeId) instanceof String key) {
      Field keyColumn = columns.children[schema.keyIndex()];
      salvage.offer(keyColumn, () -> TextValues.write(keyColumn, key, out));
    }
    salvage.finish(schema.keyIndex());
  }

  /** A message quotes the sender's text, which may hold half of a surrogate pair. */
  private static String wellFormed(String text) {
    return new String(text.getBytes(UTF_8), UTF_8);
  }

  private BadRows tooManyBadRows() {
    return refusal(
        ". More than %d rows are bad, which no table takes in one write".formatted(MOST_BAD_ROWS));
  }

  private BadRows refusal(String count) {
    BadValue first = requireNonNull(firstBad);
    String message = first.inRow(badRows.getFirst().row()).getMessage() + count;
    return new BadRows(schema.rescuesRows() ? message : message + ". " + first.advice(), badRows());
  }
}
