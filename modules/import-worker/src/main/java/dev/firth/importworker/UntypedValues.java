package dev.firth.importworker;

import dev.firth.importworker.schema.Widening;
import dev.firth.importworker.text.CellTypes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import dev.firth.rows.TextRows;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.types.Type;

/** Watches what streaming writes put into {@link UntypedColumns}. */
final class UntypedValues {
  /** The IDs of the columns in which no text has been seen. */
  private final Set<Integer> watched;

  private final Map<Field, String> firstValues = new LinkedHashMap<>();

  UntypedValues(Collection<Integer> columns) {
    watched = new HashSet<>(columns);
  }

  void seeLastRow(TextRows rows) {
    if (!watched.isEmpty()) {
      ByteBuffer last = rows.lastRow();
      see(rows.row(), last, last.position());
    }
  }

  /** Fails if a column has had values, and none of them was text. */
  void requireOnlyText() {
    firstValues.forEach(
        (field, value) -> {
          if (watched.contains(field.id)) {
            throw UntypedColumns.refusal(field.path, "values such as " + value);
          }
        });
  }

  /** Returns the value's end. */
  private int see(Field field, ByteBuffer row, int at) {
    if (field.kind == Kind.STRING && watched.contains(field.id)) {
      String value = (String) RowBytes.value(field, row, at);
      Type type = CellTypes.of(value);
      if (type.typeId() == Type.TypeID.STRING) {
        watched.remove(field.id);
      } else if (!type.equals(Widening.NOTHING)) {
        firstValues.putIfAbsent(field, value);
      }
    }
    if (field.children.length == 0) {
      return RowBytes.skip(field, row, at);
    } else if (field.kind == Kind.STRUCT) {
      int next = at + RowBytes.bitmapBytes(field.children.length);
      for (int i = 0; i < field.children.length; i++) {
        next = RowBytes.bit(row, at, i) ? see(field.children[i], row, next) : next;
      }
      return next;
    }
    int count = RowBytes.count(row, at);
    int next = at + RowBytes.countBytes(count);
    for (Field item : field.children) {
      int bitmap = next;
      next += item.required ? 0 : RowBytes.bitmapBytes(count);
      for (int i = 0; i < count; i++) {
        next = item.required || RowBytes.bit(row, bitmap, i) ? see(item, row, next) : next;
      }
    }
    return next;
  }
}
