package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_TIME;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.JsonText;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;

/**
 * Writes rows as the JSON that writes take, so that what is read can be written again. One thread
 * uses it at a time.
 */
public final class JsonRowWriter {
  /** Text is handed over in pieces of about this size. Base64 needs a multiple of three. */
  private static final int PIECE_BYTES = 3 << 12;

  private static final int LONG_CHARS = 20;
  private static final BitSet NONE = new BitSet();
  private static final byte[][] ESCAPES =
      IntStream.rangeClosed(0, '\\')
          .mapToObj(c -> JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(c)))
          .toArray(byte[][]::new);

  /** Copies the text that it is given. */
  public interface Sink {
    void write(byte[] text, int from, int length);
  }

  private final Field row;
  private final BitSet omitted = new BitSet();
  private final Sink sink;
  private final Bytes text = new Bytes(256);
  private final Bytes piece = new Bytes(0);
  private final TimestampText timestamps = new TimestampText();

  /**
   * After each call, the sink has all that was written.
   *
   * @param row see {@link StreamLayout#row}
   * @param omitted the names of top-level columns to leave out
   */
  public JsonRowWriter(Field row, Set<String> omitted, Sink sink) {
    this.row = row;
    this.sink = sink;
    for (int i = 0; i < row.children.length; i++) {
      this.omitted.set(i, omitted.contains(row.children[i].name));
    }
  }

  /** Writes the row at an index of a little-endian buffer as one object, and returns its end. */
  public int writeRow(ByteBuffer rows, int at) {
    int end = writeStruct(row, omitted, rows, at);
    flush();
    return end;
  }

  /** As {@link #writeRow}, for one value. */
  public void writeValue(Field field, ByteBuffer rows, int at) {
    write(field, rows, at);
    flush();
  }

  /** As {@link #writeRow}, with {@code _bucket}, {@code _offset} and a line feed. */
  int writeLine(ByteBuffer rows, int at, int bucket, long offset) {
    int end = writeStruct(row, omitted, rows, at);
    text.truncate(text.size() - 1);
    writeAscii(",\"" + StreamLayout.BUCKET_COLUMN + "\":");
    writeWhole(bucket);
    writeAscii(",\"" + StreamLayout.OFFSET_COLUMN + "\":");
    writeWhole(offset);
    writeAscii("}\n");
    flush();
    return end;
  }

  /** A key is spelled as its JSON value is, without quotes. */
  public static String keyText(Field key, ByteBuffer rows, int at) {
    if (key.kind == Kind.STRING) {
      return (String) RowBytes.value(key, rows, at);
    }
    Bytes json = new Bytes(64);
    new JsonRowWriter(key, Set.of(), json::put).writeValue(key, rows, at);
    int quote = json.array()[0] == '"' ? 1 : 0;
    return new String(json.array(), quote, json.size() - 2 * quote, UTF_8);
  }

  private int writeStruct(Field struct, BitSet leftOut, ByteBuffer rows, int bitmap) {
    int at = bitmap + RowBytes.bitmapBytes(struct.children.length);
    int written = 0;
    text.putByte('{');
    for (int i = 0; i < struct.children.length; i++) {
      Field child = struct.children[i];
      boolean present = RowBytes.bit(rows, bitmap, i);
      if (leftOut.get(i)) {
        at = present ? RowBytes.skip(child, rows, at) : at;
      } else {
        beginItem(written++);
        text.putByte('"');
        text.put(child.jsonName.asQuotedUTF8());
        text.putPrefix('"' | ':' << Byte.SIZE, 2);
        at = writeOrNull(child, present, rows, at);
      }
    }
    text.putByte('}');
    return at;
  }

  private int writeOrNull(Field field, boolean present, ByteBuffer rows, int at) {
    if (present) {
      return write(field, rows, at);
    }
    writeAscii("null");
    return at;
  }

  private int write(Field field, ByteBuffer rows, int at) {
    if (field.width > 0) {
      writeFixedWidth(field, rows, at);
      return at + field.width;
    } else if (field.kind == Kind.STRUCT) {
      return writeStruct(field, NONE, rows, at);
    }
    int count = RowBytes.count(rows, at);
    int from = at + RowBytes.countBytes(count);
    return field.children.length > 0
        ? writeItems(field, count, rows, from)
        : writeBytes(field.kind, rows, from, from + count);
  }

  private void writeFixedWidth(Field field, ByteBuffer rows, int at) {
    switch (field.typeId) {
      case BOOLEAN -> writeAscii(rows.get(at) != 0 ? "true" : "false");
      case INTEGER -> writeWhole(rows.getInt(at));
      case LONG -> writeWhole(rows.getLong(at));
      case FLOAT -> writeFloating(Float.toString(rows.getFloat(at)));
      case DOUBLE -> writeFloating(Double.toString(rows.getDouble(at)));
      case DATE -> writeQuoted(DateTimeUtil.dateFromDays(rows.getInt(at)).toString());
      case TIME -> writeQuoted(ISO_TIME.format(DateTimeUtil.timeFromMicros(rows.getLong(at))));
      case TIMESTAMP -> {
        boolean zoned = ((Types.TimestampType) field.type).shouldAdjustToUTC();
        text.putByte('"');
        text.put(timestamps.ascii, 0, timestamps.print(rows.getLong(at), zoned));
        text.putByte('"');
      }
      case DECIMAL -> writeQuoted(((BigDecimal) RowBytes.value(field, rows, at)).toPlainString());
      case UUID -> writeQuoted(RowBytes.value(field, rows, at).toString());
      default -> writeBytes(Kind.BINARY, rows, at, at + field.width);
    }
  }

  /** A map lies in a row as its keys do in a list, followed by its values. */
  private int writeItems(Field collection, int count, ByteBuffer rows, int first) {
    boolean isMap = collection.kind == Kind.MAP;
    Field key = collection.children[0];
    Field item = collection.children[isMap ? 1 : 0];
    int bitmap = first;
    for (int i = 0; isMap && i < count; i++) {
      bitmap = RowBytes.skip(key, rows, bitmap);
    }
    int at = item.required ? bitmap : bitmap + RowBytes.bitmapBytes(count);
    int keyAt = first;
    text.putByte(isMap ? '{' : '[');
    for (int i = 0; i < count; i++) {
      beginItem(i);
      if (isMap) {
        byte[] name = keyText(key, rows, keyAt).getBytes(UTF_8);
        writeBytes(Kind.STRING, ByteBuffer.wrap(name), 0, name.length);
        text.putByte(':');
        keyAt = RowBytes.skip(key, rows, keyAt);
      }
      at = writeOrNull(item, item.required || RowBytes.bit(rows, bitmap, i), rows, at);
    }
    text.putByte(isMap ? '}' : ']');
    return at;
  }

  private int writeBytes(Kind kind, ByteBuffer rows, int from, int to) {
    text.putByte('"');
    for (int at = from; at < to; at += PIECE_BYTES) {
      int length = Math.min(PIECE_BYTES, to - at);
      piece.truncate(0);
      piece.extend(length);
      byte[] bytes = piece.array();
      rows.get(at, bytes, 0, length);
      if (kind == Kind.STRING) {
        writeEscaped(bytes, length);
      } else {
        text.put(Base64.getEncoder().encode(ByteBuffer.wrap(bytes, 0, length)).array());
      }
      flushIfFull();
    }
    text.putByte('"');
    return to;
  }

  private void writeEscaped(byte[] utf8, int length) {
    int from = 0;
    for (int to; (to = JsonText.endOfRun(utf8, from, length)) >= 0; from = to + 1) {
      text.put(utf8, from, to - from);
      text.put(ESCAPES[utf8[to]]);
    }
    text.put(utf8, from, length - from);
  }

  private void writeWhole(long number) {
    int at = text.extend(LONG_CHARS);
    text.truncate(NumberOutput.outputLong(number, text.array(), at));
  }

  /** JSON has no numbers for NaN and the infinities. */
  private void writeFloating(String number) {
    if (number.charAt(number.length() - 1) > '9') {
      writeQuoted(number);
    } else {
      writeAscii(number);
    }
  }

  private void writeQuoted(String ascii) {
    text.putByte('"');
    writeAscii(ascii);
    text.putByte('"');
  }

  @SuppressWarnings("deprecation") // It is exact for ASCII, and makes no array.
  private void writeAscii(String ascii) {
    int at = text.extend(ascii.length());
    ascii.getBytes(0, ascii.length(), text.array(), at);
  }

  private void beginItem(int index) {
    flushIfFull();
    if (index > 0) {
      text.putByte(',');
    }
  }

  private void flushIfFull() {
    if (text.size() >= PIECE_BYTES) {
      flush();
    }
  }

  private void flush() {
    int length = text.size();
    text.truncate(0);
    sink.write(text.array(), 0, length);
  }
}
