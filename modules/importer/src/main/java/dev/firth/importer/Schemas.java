package dev.firth.importer;

import static java.util.stream.Collectors.joining;

import dev.firth.client.schema.SchemaText;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Schemas and partition specs as they are typed on a command line. */
final class Schemas {
  private static final Pattern TRANSFORM =
      Pattern.compile("(\\w+)\\(\\s*(?:(\\d{1,9})\\s*,)?\\s*([^,]+?)\\s*\\)");

  private Schemas() {}

  static Schema parse(String text) {
    return text.stripLeading().startsWith("{")
        ? SchemaParser.fromJson(text)
        : SchemaParser.fromJson(SchemaText.parse(text));
  }

  /** The columns in a form that {@link #parse} reads, so that a user can correct them. */
  static String describe(Schema schema) {
    return fields(schema.asStruct());
  }

  /** Parses a list such as {@code day(ts), bucket(8, id), region}. */
  static PartitionSpec partitioning(Schema schema, String text) {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
    try {
      for (String field : text.split(",(?![^(]*\\))", -1)) {
        if (!field.isBlank()) {
          add(spec, field.strip());
        }
      }
      return spec.build();
    } catch (ValidationException e) {
      throw new IllegalArgumentException("Cannot partition by " + text + ": " + e.getMessage(), e);
    }
  }

  private static void add(PartitionSpec.Builder spec, String field) {
    Matcher call = TRANSFORM.matcher(field);
    if (!call.matches()) {
      spec.identity(field);
      return;
    }
    String column = call.group(3);
    String size = call.group(2);
    switch (call.group(1).toLowerCase(Locale.ROOT) + (size == null ? "" : "(n)")) {
      case "year" -> spec.year(column);
      case "month" -> spec.month(column);
      case "day" -> spec.day(column);
      case "hour" -> spec.hour(column);
      case "bucket(n)" -> spec.bucket(column, Integer.parseInt(size));
      case "truncate(n)" -> spec.truncate(column, Integer.parseInt(size));
      default ->
          throw new IllegalArgumentException(
              "Cannot partition by %s. Use a column, year(c), month(c), day(c), hour(c), bucket(n, c) or truncate(n, c)"
                  .formatted(field));
    }
  }

  private static String fields(Types.StructType struct) {
    return struct.fields().stream()
        .map(field -> name(field.name()) + " " + type(field.type()))
        .collect(joining(", "));
  }

  private static String name(String name) {
    return name.matches("[A-Za-z_]\\w*") ? name : "`" + name + "`";
  }

  private static String type(Type type) {
    return switch (type) {
      case Types.StructType struct -> "struct<" + fields(struct) + ">";
      case Types.ListType list -> "list<" + type(list.elementType()) + ">";
      case Types.MapType map -> "map<" + type(map.keyType()) + ", " + type(map.valueType()) + ">";
      default -> type.toString();
    };
  }
}
