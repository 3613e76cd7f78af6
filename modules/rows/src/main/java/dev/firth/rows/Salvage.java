package dev.firth.rows;

import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import dev.firth.rows.format.RowBytes;
import dev.firth.rows.format.RowChecker;
import dev.firth.rows.format.SentRow;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds the row that stands for a bad one, from those of its values that fit. */
final class Salvage implements SentRow.Cells {
  private final Field row;
  private final Bytes out;
  private final int start;
  private final byte[] @Nullable [] values;

  /** The row will follow what {@code out} holds now. */
  Salvage(Field row, Bytes out) {
    this.row = row;
    this.out = out;
    start = out.size();
    values = new byte[row.children.length][];
  }

  /** A column keeps the first value that fits it. */
  @Override
  public void offer(int column, Runnable encoder) {
    try {
      encoder.run();
      if (out.size() > start && values[column] == null) {
        var _ = new RowChecker(row, out.view()).value(row.children[column], start);
        values[column] = Arrays.copyOfRange(out.array(), start, out.size());
      }
    } catch (BadValue _) {
      // The row's original bytes keep it.
    } finally {
      out.truncate(start);
    }
  }

  /** Offers a string's or a binary's bytes. */
  void offer(int column, byte[] bytes) {
    offer(
        column,
        () -> {
          out.putVarint(bytes.length);
          out.put(bytes);
        });
  }

  /** Writes the row. The key and the required columns get a zero or an empty value if need be. */
  void finish(int keyIndex) {
    int bitmap = out.putZeros(RowBytes.bitmapBytes(values.length));
    for (int i = 0; i < values.length; i++) {
      if (values[i] instanceof byte[] value) {
        out.put(value);
        out.setBit(bitmap, i);
      } else if (row.children[i].required || i == keyIndex) {
        putEmpty(row.children[i]);
        out.setBit(bitmap, i);
      }
    }
  }

  private void putEmpty(Field field) {
    if (field.kind != Kind.STRUCT) {
      out.putZeros(Math.max(1, field.width));
      return;
    }
    int bitmap = out.putZeros(RowBytes.bitmapBytes(field.children.length));
    for (int i = 0; i < field.children.length; i++) {
      if (field.children[i].required) {
        putEmpty(field.children[i]);
        out.setBit(bitmap, i);
      }
    }
  }
}
