package dev.firth.rows;

import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import dev.firth.rows.format.RowBytes;
import java.nio.ByteBuffer;

/** Lets a retry be compared with its first try when the table's schema has changed between them. */
public final class Retries {
  private final ByteBuffer in;
  private final Bytes out = new Bytes(256);
  private boolean widened;

  private Retries(ByteBuffer in) {
    this.in = in;
  }

  /**
   * Rows in another schema.
   *
   * @param widened a float stands for a double, and may have lost digits that the sender has
   */
  public record Encoded(ByteBuffer rows, boolean widened) {}

  /**
   * Rows of one schema as they would have been encoded in another. Rows that the other cannot hold
   * come out as bytes that no rows of it have.
   */
  public static Encoded encodedAs(RowSchema from, RowSchema to, ByteBuffer rows, int rowCount) {
    Retries copy = new Retries(RowBytes.littleEndian(rows));
    int at = rows.position();
    for (int row = 0; row < rowCount; row++) {
      copy.value(from.row(), to.row(), at);
      at = RowBytes.skip(from.row(), copy.in, at);
    }
    return new Encoded(copy.out.view(), copy.widened);
  }

  private void value(Field from, Field to, int at) {
    if (from.kind == Kind.STRUCT) {
      struct(from, to, at);
    } else if (from.children.length > 0) {
      container(from, to, at);
    } else if (from.kind == to.kind) {
      out.put(in, at, RowBytes.skip(from, in, at) - at);
    } else if (from.kind == Kind.INT) {
      out.putLong(in.getInt(at));
    } else if (from.kind == Kind.LONG) {
      long wide = in.getLong(at);
      out.putPrefix(wide, wide == (int) wide ? Integer.BYTES : Long.BYTES);
    } else if (from.kind == Kind.DOUBLE) {
      out.putInt(Float.floatToRawIntBits((float) in.getDouble(at)));
    } else {
      out.putLong(Double.doubleToRawLongBits(in.getFloat(at)));
      widened = true;
    }
  }

  private void struct(Field from, Field to, int at) {
    int bitmap = out.putZeros(RowBytes.bitmapBytes(to.children.length));
    for (int i = 0; i < to.children.length; i++) {
      int source = from.indexOf(to.children[i].id);
      int start = source < 0 ? -1 : RowBytes.find(from, in, at, source);
      if (start >= 0) {
        out.setBit(bitmap, i);
        value(from.children[source], to.children[i], start);
      }
    }
    for (int i = 0; i < from.children.length; i++) {
      if (RowBytes.bit(in, at, i) && to.indexOf(from.children[i].id) < 0) {
        out.putInt(from.children[i].id);
      }
    }
  }

  private void container(Field from, Field to, int at) {
    int count = RowBytes.count(in, at);
    out.putVarint(count);
    int next = at + RowBytes.countBytes(count);
    for (int child = 0; child < from.children.length; child++) {
      next = items(from.children[child], to.children[child], next, count);
    }
  }

  private int items(Field from, Field to, int at, int count) {
    int next = from.required ? at : at + RowBytes.bitmapBytes(count);
    int bitmap = out.putZeros(to.required ? 0 : RowBytes.bitmapBytes(count));
    for (int i = 0; i < count; i++) {
      if (from.required || RowBytes.bit(in, at, i)) {
        if (!to.required) {
          out.setBit(bitmap, i);
        }
        value(from, to, next);
        next = RowBytes.skip(from, in, next);
      }
    }
    return next;
  }
}
