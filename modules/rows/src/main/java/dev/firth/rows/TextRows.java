package dev.firth.rows;

import dev.firth.parquet.ParquetFile;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.RowBytes;
import dev.firth.rows.text.RowParser;
import io.netty.buffer.ByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gathers rows from JSON objects or CSV records, and turns them into Parquet. For one thread. A row
 * that does not fit is left out, and INVALID is thrown, naming it by the number given.
 */
public final class TextRows {
  private final RowSchema schema;
  private final Bytes out = new Bytes(1 << 16);
  private final RowParser parser;
  private final boolean takesPlainRows;
  private ByteBuffer view = ByteBuffer.allocate(0);
  private int rowCount;

  /** The end of the last row that fitted. */
  private int kept;

  private int lastRowAt;

  public TextRows(RowSchema schema) {
    this.schema = schema;
    this.parser = new RowParser(schema.row(), out, schema.times());
    this.takesPlainRows = !schema.isKeyed() && schema.spec().isUnpartitioned();
  }

  /** Appends one row, with the parser's help or without. */
  public interface Encoder<E extends Exception> {
    void encode(RowParser parser, Bytes out) throws E;

    /**
     * Whether the row just encoded lacks no required value, and has only values that {@code
     * PlainValues} wrote. Only a key or a partition transform can refuse such a row.
     */
    default boolean wasPlain() {
      return false;
    }
  }

  /** Applies to what the encoders give to the parser as JSON. */
  public void screenWith(RowParser.Screen screen) {
    parser.screenWith(screen);
  }

  /** Makes room for this many bytes of rows at once, to save growing by steps. */
  public void reserve(int bytes) {
    out.truncate(kept);
    out.extend(bytes);
  }

  /** The columns that rows have. */
  public Field row() {
    return schema.row();
  }

  /** Adds and checks a row. It throws {@link BadValue}, for callers that name rows in their way. */
  public <E extends Exception> void add(Encoder<E> encoder) throws E {
    out.truncate(kept);
    encoder.encode(parser, out);
    int end = encoder.wasPlain() && takesPlainRows ? out.size() : schema.checkRow(view(), kept);
    lastRowAt = kept;
    kept = end;
    rowCount++;
  }

  /** Adds a row of cells, in which null stands for null and a nested value is JSON. */
  public void addCells(List<String> columns, List<? extends @Nullable String> cells, long row) {
    try {
      add((rows, _) -> rows.cells(columns, cells));
    } catch (BadValue bad) {
      throw bad.inRow(row);
    }
  }

  /** The row just added, from the position on. It is valid until the next is. */
  public ByteBuffer lastRow() {
    return RowBytes.littleEndian(view().duplicate().position(lastRowAt));
  }

  /** Takes back the row just added. */
  public void removeLastRow() {
    kept = lastRowAt;
    rowCount--;
  }

  /** The encoded size of the rows gathered. */
  public int bytes() {
    return kept;
  }

  /** One file for each partition. The rows are then forgotten. */
  public List<EncodedFile> encode(ByteBufAllocator allocator) {
    out.truncate(kept);
    List<EncodedFile> files =
        ParquetEncoder.encodeUnlogged(schema, out.view(), rowCount, allocator);
    clear();
    return files;
  }

  /** Prints the rows as lines of JSON, and forgets them. */
  public void moveTo(ByteArrayOutputStream lines, Runnable afterEach) {
    JsonRowWriter json = kept == 0 ? null : new JsonRowWriter(row(), Set.of(), lines::write);
    for (int at = 0; json != null && at < kept; afterEach.run()) {
      at = json.writeRow(view(), at);
      lines.write('\n');
    }
    clear();
  }

  /** Adds the rows to a file that has their columns and copies them, and forgets them. */
  void moveTo(ParquetFile file) {
    out.truncate(kept);
    file.add(row(), out.view(), 0, rowCount, Math.ceilDiv(kept, Math.max(1, rowCount)), null);
    clear();
  }

  /** The rows of a keyed schema, by bucket. They are then forgotten. */
  public List<BucketRows> take() {
    Bytes copy = new Bytes(kept);
    copy.put(out.array(), 0, kept);
    List<BucketRows> shares = schema.split(copy, rowCount);
    clear();
    return shares;
  }

  private ByteBuffer view() {
    if (view.array() != out.array()) {
      view = RowBytes.littleEndian(ByteBuffer.wrap(out.array()));
    }
    return view.limit(out.size());
  }

  public void clear() {
    rowCount = 0;
    kept = 0;
  }
}
