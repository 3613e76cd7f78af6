package dev.firth.rows;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.RowChecker;
import dev.firth.rowformat.SentRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Builds the row that stands for a bad one, from those of its values that fit. Structs are saved
 * member by member. A list or map is one value, since leaving an item out would move the others.
 */
final class Salvage implements SentRow.Cells {
  private final Field row;
  private final Bytes out;
  private final int start;
  private final boolean savesMembers;
  private final Map<Field, byte[]> values = new HashMap<>();
  private final Set<Field> entered = new HashSet<>();

  /** The row will follow what {@code out} holds now. */
  Salvage(RowSchema schema, Bytes out) {
    row = schema.row();
    savesMembers = schema.rules().savesMembers();
    this.out = out;
    start = out.size();
  }

  /** A field keeps the first value that fits it. */
  @Override
  public void offer(Field field, Runnable encoder) {
    try {
      encoder.run();
      if (out.size() > start && !values.containsKey(field)) {
        var _ = new RowChecker(row, out.view()).value(field, start);
        values.put(field, Arrays.copyOfRange(out.array(), start, out.size()));
      }
    } catch (BadValue _) {
      // The row's original bytes keep it.
    } finally {
      out.truncate(start);
    }
  }

  /** Offers the bytes of a string or binary column. */
  void offer(String column, byte[] bytes) {
    offer(
        row.children[row.indexOf(column)],
        () -> {
          out.putVarint(bytes.length);
          out.put(bytes);
        });
  }

  @Override
  public boolean enter(Field field) {
    if (field.kind != Kind.STRUCT || !savesMembers) {
      return false;
    }
    entered.add(field);
    return true;
  }

  /** Writes the row. The key and the required fields get a zero or an empty value if need be. */
  void finish(int keyIndex) {
    putStruct(row, keyIndex);
  }

  private void putStruct(Field struct, int keyIndex) {
    int bitmap = out.putZeros(RowBytes.bitmapBytes(struct.children.length));
    for (int i = 0; i < struct.children.length; i++) {
      Field field = struct.children[i];
      if (values.get(field) instanceof byte[] value) {
        out.put(value);
      } else if (!field.required && i != keyIndex && !entered.contains(field)) {
        continue;
      } else if (field.kind == Kind.STRUCT) {
        putStruct(field, -1);
      } else {
        out.putZeros(Math.max(1, field.width));
      }
      out.setBit(bitmap, i);
    }
  }
}
