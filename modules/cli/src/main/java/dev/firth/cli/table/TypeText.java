package dev.firth.cli.table;

import static java.util.stream.Collectors.joining;

import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Writes a type as {@code firth table create} reads it. */
public final class TypeText {
  private TypeText() {}

  public static String of(Types.NestedField field) {
    return of(field.type()) + (field.isRequired() ? " not null" : "");
  }

  private static String of(Type type) {
    return switch (type) {
      case Types.FixedType fixed -> "fixed(" + fixed.length() + ")";
      case Types.ListType list -> "list<" + of(list.fields().getFirst()) + ">";
      case Types.MapType map -> "map<" + of(map.keyType()) + ", " + of(map.fields().get(1)) + ">";
      case Types.StructType struct ->
          struct.fields().stream()
              .map(field -> field.name() + " " + of(field))
              .collect(joining(", ", "struct<", ">"));
      default -> type.toString();
    };
  }
}
