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
final class UntypedValues implements RowWalk {
  /** The IDs of the columns in which no text has been seen. */
  private final Set<Integer> watched;

  private final Map<Field, String> firstValues = new LinkedHashMap<>();

  UntypedValues(Collection<Integer> columns) {
    watched = new HashSet<>(columns);
  }

  void seeLastRow(TextRows rows) {
    if (!watched.isEmpty()) {
      ByteBuffer last = rows.lastRow();
      walk(rows.row(), last, last.position());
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

  @Override
  public void leaf(Field field, ByteBuffer row, int from, int to) {
    if (field.kind == Kind.STRING && watched.contains(field.id)) {
      String value = (String) RowBytes.value(field, row, from);
      Type type = CellTypes.of(value);
      if (type.typeId() == Type.TypeID.STRING) {
        watched.remove(field.id);
      } else if (!type.equals(Widening.NOTHING)) {
        firstValues.putIfAbsent(field, value);
      }
    }
  }
}
