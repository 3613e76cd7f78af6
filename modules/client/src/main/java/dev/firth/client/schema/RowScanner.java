package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.Counts;
import java.nio.ByteBuffer;
import java.util.List;

/** Finds where encoded values end, given their types in Iceberg's JSON. */
public final class RowScanner {
  private RowScanner() {}

  /** Moves past one row, and gives the bytes of one of its columns, which must be present. */
  public static ByteBuffer next(List<JsonNode> fields, int place, ByteBuffer in) {
    int bitmap = skipBitmap(fields.size(), in);
    ByteBuffer wanted = ByteBuffer.allocate(0);
    for (int i = 0; i < fields.size(); i++) {
      int start = in.position();
      if (present(in, bitmap, i)) {
        skip(fields.get(i).path("type"), in);
      }
      wanted = i == place ? in.slice(start, in.position() - start) : wanted;
    }
    return wanted;
  }

  private static void skip(JsonNode type, ByteBuffer in) {
    if (type.isTextual()) {
      int length = length(type.asText(), in);
      in.position(in.position() + length);
    } else if (type.has("fields")) {
      JsonNode fields = type.path("fields");
      int bitmap = skipBitmap(fields.size(), in);
      for (int i = 0; i < fields.size(); i++) {
        if (present(in, bitmap, i)) {
          skip(fields.get(i).path("type"), in);
        }
      }
    } else if (type.has("element")) {
      skipItems(
          type.path("element"), type.path("element-required").asBoolean(), Counts.getInt(in), in);
    } else {
      int count = Counts.getInt(in);
      skipItems(type.path("key"), true, count, in);
      skipItems(type.path("value"), type.path("value-required").asBoolean(), count, in);
    }
  }

  private static void skipItems(JsonNode type, boolean required, int count, ByteBuffer in) {
    int bitmap = skipBitmap(required ? 0 : count, in);
    for (int i = 0; i < count; i++) {
      if (required || present(in, bitmap, i)) {
        skip(type, in);
      }
    }
  }

  private static int length(String primitive, ByteBuffer in) {
    return switch (primitive) {
      case "boolean" -> 1;
      case "int", "date", "float" -> Integer.BYTES;
      case "long", "time", "timestamp", "timestamptz", "double" -> Long.BYTES;
      case "string", "binary" -> Counts.getInt(in);
      // What is left of the others is a UUID or a decimal.
      default ->
          primitive.startsWith("fixed[")
              ? Integer.parseInt(primitive, "fixed[".length(), primitive.length() - 1, 10)
              : 2 * Long.BYTES;
    };
  }

  private static int skipBitmap(int bits, ByteBuffer in) {
    int start = in.position();
    in.position(start + (bits + 7) / 8);
    return start;
  }

  private static boolean present(ByteBuffer in, int bitmap, int index) {
    return (in.get(bitmap + index / 8) >> (index % 8) & 1) != 0;
  }
}
