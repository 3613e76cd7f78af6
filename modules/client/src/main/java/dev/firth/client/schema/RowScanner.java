package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.BucketHash;
import dev.firth.wire.Counts;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Finds where encoded values end, given their types in Iceberg's JSON. */
public final class RowScanner {
  private RowScanner() {}

  /**
   * Moves past one row, and gives the bytes of one of its columns, which are none if it is null.
   */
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
    return wanted.order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The hash by which Iceberg's {@code bucket} transform places one encoded value. */
  public static int hash(String type, ByteBuffer value) {
    if (type.equals("string") || type.equals("binary")) {
      int length = Counts.getInt(value);
      return BucketHash.ofBytes(value, value.position(), length);
    } else if (type.equals("uuid") || type.startsWith("fixed")) {
      return BucketHash.ofBytes(value, 0, value.limit());
    } else if (type.startsWith("decimal")) {
      return BucketHash.ofDecimal(number(value));
    }
    return BucketHash.ofLong(value.limit() == Integer.BYTES ? value.getInt() : value.getLong());
  }

  /** One encoded int or long, or a decimal's unscaled value. */
  static BigInteger number(ByteBuffer value) {
    byte[] bigEndian = new byte[value.limit()];
    for (int i = 0; i < bigEndian.length; i++) {
      bigEndian[i] = value.get(bigEndian.length - 1 - i);
    }
    return new BigInteger(bigEndian);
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
