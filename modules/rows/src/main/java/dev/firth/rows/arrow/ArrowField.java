package dev.firth.rows.arrow;

import com.google.flatbuffers.Table;
import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Field;
import java.util.Objects;
import org.apache.arrow.flatbuf.Type;

/** A field of an Arrow schema, any part of which the sender may have left out. */
record ArrowField(org.apache.arrow.flatbuf.Field table) {
  String name() {
    return Objects.requireNonNullElse(table.name(), "");
  }

  byte type() {
    return table.typeType();
  }

  <T extends Table> T details(T into) {
    Messages.present(table.type(into), "a field's type");
    return into;
  }

  ArrowField child(int index) {
    return new ArrowField(table.children(Objects.checkIndex(index, table.childrenLength())));
  }

  BadValue cannotFill(Field column) {
    String type = Type.name(type()).replace("_", "");
    return new BadValue(column, "Arrow's " + type + " cannot fill the type " + column.type);
  }
}
