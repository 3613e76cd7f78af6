package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.RowWriter;
import java.math.BigDecimal;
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
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Prints rows as JSON, and the same rows always alike, since a bad row's bytes are compared. */
public final class JsonLines {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

  private final Set<String> columns;

  /** The schema only tells whether a record's component keeps its own spelling. */
  public JsonLines(JsonNode schema) {
    columns = Set.copyOf(schema.findValuesAsText("name"));
  }

  public byte[] print(Iterable<?> rows) {
    StringBuilder lines = new StringBuilder();
    rows.forEach(row -> lines.append(tree(row)).append('\n'));
    return RowWriter.utf8(lines.toString());
  }

  private JsonNode tree(@Nullable Object value) {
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
      return tree(ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).array());
    } else if (value instanceof Map<?, ?> map) {
      return object(map);
    } else if (value instanceof Collection || value.getClass().isArray()) {
      ArrayNode items = JSON.arrayNode();
      Containers.asCollection(value).forEach(item -> items.add(tree(item)));
      return items;
    }
    return value instanceof Record record
        ? object(RecordValues.of(record))
        : JSON.textNode(text(value));
  }

  private JsonNode object(Map<?, ?> map) {
    Map<String, JsonNode> sorted = new TreeMap<>();
    map.forEach(
        (key, item) -> {
          JsonNode given = tree(key);
          String name = given.isValueNode() ? given.asText() : given.toString();
          boolean asGiven = !(map instanceof RecordValues) || columns.contains(name);
          if (key == null
              || sorted.put(asGiven ? name : RecordValues.inSnakeCase(name), tree(item)) != null) {
            throw new FirthException(ErrorCode.INVALID, "A key is null or given twice: " + name);
          }
        });
    return JSON.objectNode().setAll(sorted);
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
