package dev.firth.cli.table;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Iceberg's values in the JSON that writes take, so that what is scanned can be written again. */
public final class JsonValues {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

  private JsonValues() {}

  public static ObjectNode of(Record row, List<String> columns) {
    ObjectNode object = JSON.objectNode();
    columns.forEach(column -> object.set(column, of(row.getField(column))));
    return object;
  }

  private static JsonNode of(@Nullable Object value) {
    return switch (value) {
      case null -> JSON.nullNode();
      case Boolean flag -> JSON.booleanNode(flag);
      case Float number -> JSON.numberNode(number);
      case Double number -> JSON.numberNode(number);
      case BigDecimal number -> JSON.textNode(number.toPlainString());
      case Number number -> JSON.numberNode(number.longValue());
      case byte[] bytes -> JSON.binaryNode(bytes);
      case ByteBuffer bytes -> JSON.binaryNode(ByteBuffers.toByteArray(bytes));
      case LocalTime time -> JSON.textNode(DateTimeFormatter.ISO_TIME.format(time));
      case LocalDateTime time -> JSON.textNode(DateTimeFormatter.ISO_DATE_TIME.format(time));
      case OffsetDateTime time -> JSON.textNode(DateTimeFormatter.ISO_DATE_TIME.format(time));
      case List<?> list -> JSON.arrayNode().addAll(list.stream().map(JsonValues::of).toList());
      case Map<?, ?> map -> ofMap(map);
      case Record struct ->
          of(struct, struct.struct().fields().stream().map(Types.NestedField::name).toList());
      default -> JSON.textNode(value.toString());
    };
  }

  private static JsonNode ofMap(Map<?, ?> map) {
    ObjectNode object = JSON.objectNode();
    map.forEach(
        (key, value) -> {
          JsonNode name = of(key);
          object.set(name.isContainerNode() ? name.toString() : name.asText(), of(value));
        });
    return object;
  }
}
