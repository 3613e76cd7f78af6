package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.RowWriter;
import java.lang.reflect.Array;
import java.util.Collection;
import java.util.Map;
import java.util.stream.IntStream;

/** Encoders of lists and maps. */
final class Containers {
  private Containers() {}

  static Encoder list(JsonNode type) {
    Items elements = Items.of(type, "element");
    return (value, out) -> {
      Collection<?> items = asCollection(value);
      out.putCount(items.size());
      elements.write(items, out);
    };
  }

  static Encoder map(JsonNode type) {
    Items keys = new Items(Encoder.of(type.path("key")), true);
    Items values = Items.of(type, "value");
    return (value, out) -> {
      if (!(value instanceof Map<?, ?> map)) {
        throw Misfit.wrongType("a Map", value);
      }
      out.putCount(map.size());
      keys.write(map.keySet(), out);
      values.write(map.values(), out);
    };
  }

  static Collection<?> asCollection(Object value) {
    if (value instanceof Collection<?> items) {
      return items;
    } else if (!value.getClass().isArray()) {
      throw Misfit.wrongType("a Collection or an array", value);
    }
    return IntStream.range(0, Array.getLength(value)).mapToObj(i -> Array.get(value, i)).toList();
  }

  private record Items(Encoder encoder, boolean required) {
    static Items of(JsonNode type, String role) {
      return new Items(Encoder.of(type.path(role)), type.path(role + "-required").asBoolean());
    }

    void write(Collection<?> items, RowWriter out) {
      int bitmap = out.putBitmap(required ? 0 : items.size());
      int index = 0;
      try {
        for (Object item : items) {
          if (item != null) {
            encoder.write(item, out);
            if (!required) {
              out.setPresent(bitmap, index);
            }
          } else if (required) {
            throw new Misfit("a value is required");
          }
          index++;
        }
      } catch (Misfit e) {
        throw e.within("[" + index + "]");
      }
    }
  }
}
