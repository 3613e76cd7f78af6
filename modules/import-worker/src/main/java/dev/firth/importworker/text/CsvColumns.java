package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.importworker.input.RowFeed;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.ColumnBatch;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.Utf8;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a batch of CSV records a column at a time. It refuses nothing by itself: {@link CsvRows}
 * is asked about an unusual cell, and is given the whole batch if anything else is amiss.
 */
final class CsvColumns {
  /** Its three bytes in UTF-8, the first one lowest. */
  private static final long BYTE_ORDER_MARK = 0xBFBBEF;

  private final RowFeed feed;
  private final @Nullable Field[] columns;
  private final BitSet skipped;
  private final CsvRows rows;
  private final CsvBatch batch;
  private final byte @Nullable [] nullText;
  private final ReadOptions options;
  private final ColumnBatch out;

  /** By position: the last short cell that meant null, such as NA, as its bytes and its length. */
  private final long[] nullWords;

  CsvColumns(RowFeed feed, CsvLayout layout, CsvRows rows, CsvBatch batch, ReadOptions options) {
    this.feed = feed;
    this.columns = layout.columns();
    this.skipped = layout.skipped();
    this.rows = rows;
    this.batch = batch;
    this.nullText = options.nullText() == null ? null : options.nullText().getBytes(UTF_8);
    this.options = options;
    this.nullWords = new long[columns.length];
    this.out = new ColumnBatch(feed.row());
  }

  /** Passes the batch's records on, and clears it. Throws {@link BadLine} for a bad one. */
  void drain() throws IOException {
    if (batch.records() > 0 && isRegular() && encode()) {
      feed.add(out);
    } else {
      addRows();
    }
    batch.clear();
  }

  private void addRows() throws IOException {
    for (int record = 0; record < batch.records(); record++) {
      rows.beginRecord(batch.line(record));
      for (int cell = batch.firstCell(record); cell < batch.firstCell(record + 1); cell++) {
        rows.addField(batch.chars(cell), 0, batch.length(cell), batch.isQuoted(cell));
      }
      rows.addTo(feed);
    }
  }

  /** Whether every record has the header's number of cells, and is plainly a row. */
  private boolean isRegular() {
    JoinedLines joined = rows.joinedLines();
    if (batch.hasZeroByte() || (joined != null && mayJoinLines(joined))) {
      return false;
    }
    byte[] text = batch.text().array();
    for (int record = 0; record < batch.records(); record++) {
      int cell = batch.firstCell(record);
      int end = batch.firstCell(record + 1);
      if (end - cell != columns.length
          || mayRepeatHeader(end - 1)
          || mayBeOtherHeader(cell, end)
          || startsWithMark(cell)) {
        return false;
      }
      while (batch.length(cell) == 0 || (text[batch.start(cell)] & 0xFF) <= ' ') {
        if (++cell == end) {
          return false;
        }
      }
    }
    return true;
  }

  /** Joined lines of several cells have delimiters within their quotes. */
  private boolean mayJoinLines(JoinedLines joined) {
    return joined.width() == 1
        ? batch.hasInQuotes('\n') || batch.hasInQuotes('\r')
        : batch.hasInQuotes(joined.delimiter());
  }

  private boolean startsWithMark(int cell) {
    return batch.length(cell) >= 3
        && batch.text().getPrefix(batch.start(cell), 3) == BYTE_ORDER_MARK;
  }

  /** Names such as 0, 1, 2 fit columns of numbers too. */
  private boolean mayRepeatHeader(int lastCell) {
    int length = batch.length(lastCell);
    return rows.header().mayEndWithCellOf(length)
        && rows.header().hasCell(columns.length - 1, batch.chars(lastCell), 0, length)
        && rows.header()
            .hasCell(columns.length - 2, batch.chars(lastCell - 1), 0, batch.length(lastCell - 1));
  }

  private boolean mayBeOtherHeader(int first, int end) {
    int names = 0;
    for (int cell = first; rows.header().allText && cell < end; cell++) {
      int length = batch.length(cell);
      names +=
          length > 0 && rows.header().mayBeName(batch.text().array()[batch.start(cell)], length)
              ? 1
              : 0;
    }
    return names >= Math.max(1, Math.min(columns.length - 1, Math.max(2, columns.length / 2)));
  }

  private boolean encode() {
    out.begin(batch.records());
    try {
      for (int position = 0; position < columns.length; position++) {
        Field field = columns[position];
        if (!(field == null
            ? skipped.get(position) || isEmpty(position)
            : encode(position, field))) {
          return false;
        }
      }
      return true;
    } catch (BadValue _) {
      return false;
    }
  }

  private boolean isEmpty(int position) {
    for (int record = 0; record < batch.records(); record++) {
      if (batch.length(batch.firstCell(record) + position) > 0) {
        return false;
      }
    }
    return true;
  }

  private boolean encode(int position, Field field) {
    Bytes values = out.values[rows.columnOf(position)];
    Bytes present = out.present[rows.columnOf(position)];
    present.fill(1, batch.records());
    int nulls =
        field.kind == Kind.STRING
            ? addStrings(position, values, present.array())
            : addOthers(position, field, values, present.array());
    return (nulls == 0 || !field.required) && (field.kind != Kind.STRING || isUtf8(values));
  }

  /** Returns how many were null. */
  private int addStrings(int position, Bytes values, byte[] present) {
    int nulls = 0;
    for (int record = 0, cell = position; record < batch.records(); record++) {
      int length = batch.length(cell);
      if ((length == 0 && !batch.isQuoted(cell)) || isNullText(cell)) {
        present[record] = 0;
        nulls++;
      } else {
        values.putCounted(batch.text(), batch.start(cell), length);
      }
      cell += columns.length;
    }
    return nulls;
  }

  private int addOthers(int position, Field field, Bytes values, byte[] present) {
    WordValues words = WordValues.of(field, rows.mark(), options.isInferred(field));
    int nulls = 0;
    values.extend(batch.records() * Math.min(field.width, 2 * Long.BYTES));
    int at = 0;
    for (int record = 0, cell = position; record < batch.records(); record++) {
      int start = batch.start(cell);
      int length = batch.length(cell);
      boolean isNull = length == 0 || isNullText(cell);
      long value = isNull ? WordValues.NONE : words.read(batch.text(), start, start + length);
      if (value != WordValues.NONE) {
        values.setLong(at, value);
        if (field.width > Long.BYTES) {
          values.setLong(at + Long.BYTES, value >> 63);
        }
        at += field.width;
      } else {
        values.truncate(at);
        if (isNull || !addUnusual(position, field, cell, values)) {
          present[record] = 0;
          nulls++;
        }
        at = values.size();
      }
      cell += columns.length;
    }
    values.truncate(at);
    return nulls;
  }

  /** Returns false for a null. */
  private boolean addUnusual(int position, Field field, int cell, Bytes values) {
    int length = batch.length(cell);
    long word = batch.text().getPrefix(batch.start(cell), length) << Byte.SIZE | length;
    if (length < Long.BYTES && word == nullWords[position]) {
      return false;
    }
    boolean present = rows.writeAlone(position, field, batch.chars(cell), length, values);
    if (!present && length < Long.BYTES) {
      nullWords[position] = word;
    }
    return present;
  }

  private boolean isNullText(int cell) {
    if (nullText == null || batch.length(cell) != nullText.length) {
      return false;
    }
    int start = batch.start(cell);
    return Arrays.equals(
        batch.text().array(), start, start + nullText.length, nullText, 0, nullText.length);
  }

  /** Mostly they are all ASCII, and so are the bytes of their lengths. */
  private static boolean isUtf8(Bytes strings) {
    ByteBuffer view = strings.view();
    if (Utf8.isAscii(view, 0, strings.size())) {
      return true;
    }
    for (int at = 0; at < strings.size(); ) {
      int start = at + Integer.BYTES;
      at = start + strings.getInt(at);
      if (Utf8.firstError(view, start, at) >= 0) {
        return false;
      }
    }
    return true;
  }
}
