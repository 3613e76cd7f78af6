package dev.firth.client.schema;

import static java.time.temporal.ChronoUnit.MICROS;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.RowWriter;
import dev.firth.wire.TypedJson;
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
import java.time.temporal.Temporal;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Prints rows as {@link TypedJson}. The same rows always give the same bytes, since those of a
 * rescued row are compared in a retry.
 */
public final class JsonLines {
  /** The mark stands unescaped only before a type's name. UTF-8 has no lone surrogates. */
  private static final Pattern ALSO_ESCAPED = Pattern.compile("[" + TypedJson.MARK + "\\p{Cs}]");

  private JsonLines() {}

  public static byte[] print(Iterable<?> rows) {
    StringBuilder lines = new StringBuilder();
    rows.forEach(row -> lines.append(json(row)).append('\n'));
    return RowWriter.utf8(lines.toString());
  }

  private static String json(@Nullable Object value) {
    if (value == null || value instanceof Boolean || isInteger(value)) {
      return String.valueOf(value);
    } else if (value instanceof CharSequence text) {
      return string(text.toString());
    } else if (value instanceof BigDecimal) {
      return labelled("number", value.toString());
    } else if (value instanceof Number number) {
      String text = Double.toString(number.doubleValue());
      return Double.isFinite(number.doubleValue()) ? text : labelled("double", text);
    } else if (value instanceof byte[] bytes) {
      return base64("bytes", bytes);
    } else if (value instanceof ByteBuffer buffer) {
      return base64(
          "binary", ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).array());
    } else if (value instanceof Map<?, ?> map) {
      return object(map);
    } else if (value instanceof Collection || value.getClass().isArray()) {
      return Containers.asCollection(value).stream()
          .map(JsonLines::json)
          .collect(joining(",", "[", "]"));
    } else if (value instanceof Record record) {
      return object(RecordValues.of(record));
    }
    return value instanceof UUID ? labelled("uuid", value.toString()) : time(value);
  }

  private static boolean isInteger(@Nullable Object value) {
    return value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte
        || value instanceof BigInteger;
  }

  private static String object(Map<?, ?> map) {
    Map<String, String> sorted = new TreeMap<>();
    map.forEach(
        (key, item) -> {
          if (sorted.put(name(key, map instanceof RecordValues), json(item)) != null) {
            throw new FirthException(ErrorCode.INVALID, "A key is given twice: " + key);
          }
        });
    return sorted.entrySet().stream()
        .map(member -> member.getKey() + ":" + member.getValue())
        .collect(joining(",", "{", "}"));
  }

  /** JSON's names are strings, so a key that is none goes as its JSON inside one. */
  private static String name(@Nullable Object key, boolean ofRecord) {
    if (ofRecord && key instanceof String name && !RecordValues.inSnakeCase(name).equals(name)) {
      return labelled("component", name);
    }
    String json = json(key);
    return json.startsWith("\"") ? json : labelled("json", escaped(json));
  }

  private static String time(Object value) {
    if (value instanceof LocalDate) {
      return labelled("date", value.toString());
    } else if (value instanceof LocalTime time) {
      return labelled("time", DateTimeFormatter.ISO_LOCAL_TIME.format(time.truncatedTo(MICROS)));
    } else if (value instanceof LocalDateTime time) {
      return labelled(
          "timestamp", DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time.truncatedTo(MICROS)));
    } else if (value instanceof Instant
        || value instanceof OffsetDateTime
        || value instanceof ZonedDateTime) {
      return labelled("timestamptz", Instant.from((Temporal) value).truncatedTo(MICROS).toString());
    }
    throw new FirthException(
        ErrorCode.INVALID, "No column takes a " + value.getClass().getTypeName());
  }

  private static String base64(String type, byte[] bytes) {
    return labelled(type, Base64.getEncoder().encodeToString(bytes));
  }

  private static String string(String text) {
    String escaped =
        ALSO_ESCAPED
            .matcher(escaped(text))
            .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
    return text.startsWith(TypedJson.MARK) ? labelled("string", escaped) : '"' + escaped + '"';
  }

  private static String escaped(String text) {
    return new String(JsonStringEncoder.getInstance().quoteAsString(text));
  }

  private static String labelled(String type, String escaped) {
    return '"' + TypedJson.MARK + type + ":" + escaped + '"';
  }
}
