package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.RowWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Prints rows as JSON, and the same rows always alike, since a bad row's bytes are compared. */
public final class JsonLines {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

  private static final JsonNode NO_TYPE = JSON.missingNode();

  private final JsonNode schema;
  private final Set<String> columns;
  private final boolean addsFields;
  private final IdentityHashMap<JsonNode, Map<String, JsonNode>> fieldTypes =
      new IdentityHashMap<>();

  public JsonLines(JsonNode schema, boolean addsFields) {
    this.schema = schema;
    this.addsFields = addsFields;
    columns = Set.copyOf(schema.findValuesAsText("name"));
  }

  public byte[] print(Iterable<?> rows) {
    StringBuilder lines = new StringBuilder();
    rows.forEach(row -> lines.append(marked(row, schema)).append('\n'));
    return RowWriter.utf8(lines.toString());
  }

  /** The path of a field that the table would add, and whose JSON would give it another type. */
  public @Nullable String untypedField(Collection<?> rows) {
    return addsFields ? untypedAmong(rows, schema, "") : null;
  }

  private @Nullable String untypedAmong(Collection<?> items, JsonNode type, String path) {
    for (Object item : items) {
      String found = untypedIn(item, type, path);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** The type is missing inside a new field. */
  private @Nullable String untypedIn(@Nullable Object value, JsonNode type, String path) {
    boolean isNew = type.isMissingNode();
    if (value == null) {
      return null;
    } else if (value instanceof byte[]
        || value instanceof ByteBuffer
        || value instanceof Temporal
        || value instanceof BigDecimal) {
      return isNew ? path : null;
    } else if (value instanceof Record record) {
      return untypedIn(RecordValues.of(record), type, path);
    } else if ((value instanceof Collection || value.getClass().isArray())
        && (isNew || type.has("element"))) {
      return untypedAmong(Containers.asCollection(value), type.path("element"), path);
    } else if (value instanceof Map<?, ?> map
        && (isNew || type.has("fields") || type.has("value"))) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        String name = nameOfMember(map, entry.getKey());
        String inner = path.isEmpty() ? name : path + "." + name;
        String found = untypedIn(entry.getValue(), typeOfMember(type, name), inner);
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }

  /** A value that would be misread goes inside an object, so that the node finds its row bad. */
  private JsonNode marked(@Nullable Object value, JsonNode type) {
    JsonNode tree = tree(value, type);
    String label = value == null ? null : misreadKind(value, type.asText());
    return label == null ? tree : JSON.objectNode().set(label, tree);
  }

  /** What the value is, if a column of this type would take its JSON for another value. */
  private @Nullable String misreadKind(Object value, String type) {
    if (value instanceof byte[] || value instanceof ByteBuffer) {
      return type.equals("string") ? "bytes" : null;
    } else if (value instanceof CharSequence) {
      return type.equals("binary") || type.startsWith("fixed") ? "text" : null;
    } else if (value instanceof Temporal) {
      return type.equals(value instanceof LocalDateTime ? "timestamptz" : "timestamp")
          ? "time"
          : null;
    } else if ((type.equals("float") || type.equals("double"))
        && (value instanceof Integer || value instanceof Long || value instanceof BigInteger)) {
      BigInteger size = new BigInteger(value.toString()).abs();
      int significantBits = size.bitLength() - size.getLowestSetBit();
      return significantBits > (type.equals("float") ? 24 : 53) ? "integer" : null;
    }
    return null;
  }

  private JsonNode typeOfMember(JsonNode structOrMap, String name) {
    return fieldTypes
        .computeIfAbsent(structOrMap, JsonLines::typesByName)
        .getOrDefault(name, structOrMap.path("value"));
  }

  private static Map<String, JsonNode> typesByName(JsonNode struct) {
    Map<String, JsonNode> types = new HashMap<>();
    for (JsonNode field : struct.path("fields")) {
      types.put(field.path("name").asText(), field.path("type"));
      field.path("former-names").forEach(name -> types.put(name.asText(), field.path("type")));
    }
    return types;
  }

  private JsonNode tree(@Nullable Object value, JsonNode type) {
    if (value == null) {
      return JSON.nullNode();
    } else if (value instanceof Boolean flag) {
      return JSON.booleanNode(flag);
    } else if (value instanceof Double || value instanceof Float) {
      return JSON.numberNode(((Number) value).doubleValue());
    } else if (value instanceof Number) {
      return JSON.numberNode(new BigDecimal(value.toString()));
    } else if (value instanceof byte[] bytes) {
      return JSON.binaryNode(bytes);
    } else if (value instanceof ByteBuffer buffer) {
      return tree(ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).array(), type);
    } else if (value instanceof Map<?, ?> map) {
      return object(map, type);
    } else if (value instanceof Collection || value.getClass().isArray()) {
      ArrayNode items = JSON.arrayNode();
      Containers.asCollection(value).forEach(item -> items.add(marked(item, type.path("element"))));
      return items;
    }
    return value instanceof Record record
        ? object(RecordValues.of(record), type)
        : JSON.textNode(text(value));
  }

  private JsonNode object(Map<?, ?> map, JsonNode type) {
    Map<String, JsonNode> sorted = new TreeMap<>();
    map.forEach(
        (key, item) -> {
          String name = nameOfMember(map, key);
          if (key == null || sorted.put(name, marked(item, typeOfMember(type, name))) != null) {
            throw new FirthException(ErrorCode.INVALID, "A key is null or given twice: " + name);
          }
        });
    return JSON.objectNode().setAll(sorted);
  }

  private String nameOfMember(Map<?, ?> map, @Nullable Object key) {
    JsonNode given = tree(key, NO_TYPE);
    String name = given.isValueNode() ? given.asText() : given.toString();
    boolean asGiven = !(map instanceof RecordValues) || columns.contains(name);
    return asGiven ? name : RecordValues.inSnakeCase(name);
  }

  private static String text(Object value) {
    if (value instanceof CharSequence || value instanceof UUID || value instanceof LocalDate) {
      return value.toString();
    } else if (value instanceof LocalTime time) {
      return DateTimeFormatter.ISO_LOCAL_TIME.format(time.truncatedTo(ChronoUnit.MICROS));
    } else if (value instanceof LocalDateTime time) {
      return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time.truncatedTo(ChronoUnit.MICROS));
    } else if (value instanceof Instant
        || value instanceof OffsetDateTime
        || value instanceof ZonedDateTime) {
      return Instant.from((Temporal) value).truncatedTo(ChronoUnit.MICROS).toString();
    }
    throw new FirthException(
        ErrorCode.INVALID, "No column takes a " + value.getClass().getTypeName());
  }
}
