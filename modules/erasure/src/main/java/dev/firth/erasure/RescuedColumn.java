package dev.firth.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Json;
import dev.firth.tables.Conditions;
import dev.firth.tables.iceberg.Definition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Judges what was rescued of a row by a condition on one column. A row is spared only on proof that
 * it was sent with a value that does not match. Its stored value is no proof: a torn line may have
 * another row joined to it, and a key that cannot be read is taken from the write's ID, which may
 * be a gateway's.
 */
final class RescuedColumn {
  private static final ObjectReader ONE_VALUE =
      Json.MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  private final Type type;
  private final boolean isKey;
  private final Predicate<@Nullable Object> test;

  /** Every path that the column has had, with dots between its parts. */
  private final List<String> paths;

  /** The texts that the condition's {@code =} asks of a string column, in lower case. */
  private final List<String> texts;

  /** Null is all that matches, so no field that was rescued can. */
  private final boolean asksForNull;

  RescuedColumn(
      Definition table,
      Types.NestedField column,
      List<Conditions.Term> terms,
      Predicate<@Nullable Object> test) {
    List<Conditions.Term> own =
        terms.stream().filter(term -> term.fieldId() == column.fieldId()).toList();
    String key = table.properties().get(StreamLayout.KEY_PROPERTY);
    this.type = column.type();
    this.isKey = key != null && key.equals(table.schema().findColumnName(column.fieldId()));
    this.test = test;
    this.paths =
        table.schemas().values().stream()
            .map(schema -> schema.findColumnName(column.fieldId()))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    this.texts =
        own.stream()
            .filter(term -> term.operation() == Expression.Operation.EQ)
            .filter(_ -> type instanceof Types.StringType)
            .map(term -> lower(term.value()))
            .toList();
    this.asksForNull =
        own.stream().anyMatch(term -> term.operation() == Expression.Operation.IS_NULL);
  }

  /** Whether a rescue stores this in the place of a value that it could not read. */
  static boolean isPlaceholder(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case Number number -> number.doubleValue() == 0;
      case Boolean flag -> !flag;
      case UUID uuid -> uuid.equals(new UUID(0, 0));
      case ByteBuffer bytes -> bytes.equals(ByteBuffer.allocate(bytes.remaining()));
      default -> value.toString().isEmpty();
    };
  }

  /**
   * Whether a bad row's original proves that the row does not match, given that its stored value
   * does not. That takes one whole JSON object which has the column's field.
   *
   * @param wasRead whether the stored value is no placeholder
   */
  boolean isRuledOutBy(Object original, boolean wasRead) {
    List<JsonNode> sent =
        parse(original).stream()
            .flatMap(row -> paths.stream().flatMap(path -> find(row, path)))
            .toList();
    return !sent.isEmpty()
        && ((wasRead && !isKey && sent.size() == 1) || sent.stream().allMatch(this::isAnother));
  }

  /**
   * Whether a row's unknown fields may hold a matching value: under a name that the column has had,
   * or as the very text that is asked for, under any name.
   */
  boolean mayBeAmong(Object fields) {
    return !asksForNull && parse(fields).map(all -> mayBeIn(all, false)).orElse(true);
  }

  private boolean mayBeIn(JsonNode node, boolean named) {
    if (node.isObject()) {
      return node.properties().stream()
          .anyMatch(field -> mayBeIn(field.getValue(), named || isName(field.getKey())));
    } else if (node.isArray()) {
      return node.valueStream().anyMatch(item -> mayBeIn(item, named));
    }
    return (named && !isAnother(node)) || texts.stream().anyMatch(lower(node.asText())::contains);
  }

  /** A rescued field's name may be a whole path, or only its last part. */
  private boolean isName(String name) {
    return paths.stream().anyMatch(path -> lastPart(path).equalsIgnoreCase(lastPart(name)));
  }

  /** Whether JSON is beyond doubt a value of the column that fails the condition. */
  private boolean isAnother(JsonNode sent) {
    if (sent.isNull()) {
      return !isKey && !test.test(null);
    }
    String text = sent.asText();
    if (!(sent.isTextual() || sent.isIntegralNumber()) || text.indexOf('\uFFFD') >= 0) {
      return false;
    }
    try {
      return switch (type.typeId()) {
        case STRING -> !test.test(text);
        case INTEGER -> !test.test(Integer.valueOf(text));
        case LONG -> !test.test(Long.valueOf(text));
        case UUID -> !test.test(UUID.fromString(text));
        default -> false;
      };
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** A dot may part the names of nested objects, or belong to one name. */
  private static Stream<JsonNode> find(JsonNode object, String path) {
    return object.properties().stream()
        .flatMap(
            field ->
                path.equals(field.getKey())
                    ? Stream.of(field.getValue())
                    : path.startsWith(field.getKey() + ".")
                        ? find(field.getValue(), path.substring(field.getKey().length() + 1))
                        : Stream.empty());
  }

  private static Optional<JsonNode> parse(Object rescued) {
    Object text = rescued instanceof ByteBuffer bytes ? UTF_8.decode(bytes.duplicate()) : rescued;
    try {
      return Optional.of(ONE_VALUE.readTree(text.toString())).filter(JsonNode::isObject);
    } catch (JsonProcessingException _) {
      return Optional.empty();
    }
  }

  private static String lastPart(String path) {
    return path.substring(path.lastIndexOf('.') + 1);
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
