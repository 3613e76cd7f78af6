package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.TimeRules;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The properties that say what a table takes from its senders. A value that is not valid, as an
 * earlier release may have stored, counts as the default.
 *
 * @param properties those of the table's that are named here
 */
public record WriteRules(Map<String, String> properties) {
  public static final String UNKNOWN_FIELDS = "firth.unknown-fields";
  public static final String MAX_COLUMNS = "firth.unknown-fields.max-columns";
  public static final String WHOLE_NUMBERS = "firth.unknown-fields.whole-numbers";
  public static final String BAD_ROWS = "firth.bad-rows";
  public static final String WRITE_IDS = "firth.write-ids";
  public static final String EPOCH_UNIT = "firth.time.epoch-unit";
  public static final String NANOS = "firth.time.nanos";
  public static final String PROTOBUF_DESCRIPTOR = "firth.protobuf.descriptor";
  public static final String PROTOBUF_MESSAGE = "firth.protobuf.message";
  public static final String BUCKETING = "firth.bucketing";
  public static final String KAFKA_VALUE = "firth.kafka.value";

  /** The number of buckets to which a table that takes Kafka's producers may be doubled. */
  public static final String KAFKA_MAY_REORDER = "firth.kafka.may-reorder";

  /** The {@link #BUCKETING} of a table that takes Kafka's producers. */
  public static final String BY_PRODUCER = "producer";

  /** Set by Firth: a JSON array of the table's former {@link #conversions}, latest first. */
  public static final String EARLIER = "firth.earlier-rules";

  public static final String RESCUED_COLUMN = "_rescued";
  public static final String BAD_ROW_COLUMN = "_bad_row";
  public static final String BAD_REASON_COLUMN = "_bad_reason";

  /** No table has it: see {@link #withWholeStructs}. */
  private static final String WHOLE_STRUCTS = "whole-structs";

  /** Nor this: see {@link #withFormerReading}. */
  private static final String FORMER_READING = "former-reading";

  private static final Set<String> OWN_COLUMNS =
      Set.of(
          StreamLayout.BUCKET_COLUMN,
          StreamLayout.OFFSET_COLUMN,
          RESCUED_COLUMN,
          BAD_ROW_COLUMN,
          BAD_REASON_COLUMN);

  public static final WriteRules STRICT = new WriteRules(Map.of());

  /** A table keeps every schema, so columns that come one by one take memory by their square. */
  private static final int DEFAULT_MAX_COLUMNS = 200;

  private static final int EARLIER_BYTES = 1 << 20;

  private static final List<String> CONVERSIONS =
      List.of(UNKNOWN_FIELDS, BAD_ROWS, EPOCH_UNIT, NANOS, PROTOBUF_DESCRIPTOR, PROTOBUF_MESSAGE);

  private static final List<String> ALL =
      Stream.concat(
              CONVERSIONS.stream(),
              Stream.of(MAX_COLUMNS, WHOLE_NUMBERS, WRITE_IDS, EARLIER, BUCKETING, KAFKA_VALUE))
          .toList();

  private static final Map<String, List<String>> CHOICES =
      Map.of(
          UNKNOWN_FIELDS,
          List.of("refuse", "add", "rescue"),
          WHOLE_NUMBERS,
          List.of("long", "double"),
          BAD_ROWS,
          List.of("refuse", "rescue"),
          WRITE_IDS,
          List.of("required", "optional"),
          BUCKETING,
          List.of("key", BY_PRODUCER),
          KAFKA_VALUE,
          List.of("json", "raw"),
          EPOCH_UNIT,
          List.of("s", "ms", "us", "ns"),
          NANOS,
          List.of("refuse", "truncate"));

  private static final Pattern COLUMN_COUNT = Pattern.compile("[1-9][0-9]{0,3}");

  public static WriteRules of(Map<String, String> tableProperties) {
    return new WriteRules(only(ALL, tableProperties));
  }

  /** Throws INVALID for a value that is not valid, unless the table has it already. */
  public void check(WriteRules before) {
    for (Map.Entry<String, String> property : properties.entrySet()) {
      String name = property.getKey();
      String value = property.getValue();
      if (before.is(name, value)) {
        continue;
      }
      if (CHOICES.get(name) instanceof List<String> choices && !choices.contains(value)) {
        throw invalid(name, "one of " + String.join(", ", choices), value);
      } else if (name.equals(MAX_COLUMNS) && !COLUMN_COUNT.matcher(value).matches()) {
        throw invalid(name, "from 1 to 9999", value);
      } else if (name.equals(PROTOBUF_DESCRIPTOR) || name.equals(PROTOBUF_MESSAGE)) {
        var _ = ProtobufTypes.message(this);
      }
    }
  }

  public boolean addsFields() {
    return is(UNKNOWN_FIELDS, "add");
  }

  /** Many senders print the double 0.0 as 0, which would make its column one of longs. */
  boolean addsDoubles() {
    return is(WHOLE_NUMBERS, "double");
  }

  /** Whether no new column may have the name, as Firth or an engine adds such a one itself. */
  public boolean reserves(Field struct, String name) {
    String lower = name.toLowerCase(Locale.ROOT);
    return OWN_COLUMNS.contains(lower)
        || (struct.id == Field.ROW_ID
            && (EngineColumns.has(name)
                || (producersChooseBuckets() && KafkaColumns.ALL.contains(lower))));
  }

  public boolean rescuesFields() {
    return is(UNKNOWN_FIELDS, "rescue");
  }

  public boolean rescuesRows() {
    return is(BAD_ROWS, "rescue");
  }

  /**
   * These rules, but a bad member costs its whole struct, as in the bad rows that nodes once
   * stored. It is for comparing a retry with those, and no such row may be stored.
   */
  public WriteRules withWholeStructs() {
    return with(WHOLE_STRUCTS);
  }

  /**
   * These rules as nodes up to 0.6.0 applied them: a protobuf field needs a column even if it was
   * not sent, and any line of JSON can be a row. It too is only for comparing a retry.
   */
  public WriteRules withFormerReading() {
    return with(FORMER_READING);
  }

  private WriteRules with(String flag) {
    Map<String, String> more = new TreeMap<>(properties);
    more.put(flag, "true");
    return new WriteRules(more);
  }

  boolean hasFormerReading() {
    return properties.containsKey(FORMER_READING);
  }

  boolean savesMembers() {
    return !properties.containsKey(WHOLE_STRUCTS);
  }

  public boolean requiresIds() {
    return !is(WRITE_IDS, "optional");
  }

  /** Whether the table takes Kafka's producers, so that a row's bucket need not be its key's. */
  public boolean producersChooseBuckets() {
    return is(BUCKETING, BY_PRODUCER);
  }

  /** Whether a Kafka record's value is kept as bytes, and not read as JSON. */
  public boolean hasRawValues() {
    return is(KAFKA_VALUE, "raw");
  }

  /** The most primitive columns that writes may widen the table to. */
  public int maxColumns() {
    String count = properties.getOrDefault(MAX_COLUMNS, "");
    return COLUMN_COUNT.matcher(count).matches() ? Integer.parseInt(count) : DEFAULT_MAX_COLUMNS;
  }

  public TimeRules times() {
    TimeUnit unit =
        switch (properties.getOrDefault(EPOCH_UNIT, "")) {
          case "s" -> TimeUnit.SECONDS;
          case "ms" -> TimeUnit.MILLISECONDS;
          case "us" -> TimeUnit.MICROSECONDS;
          case "ns" -> TimeUnit.NANOSECONDS;
          default -> null;
        };
    return new TimeRules(unit, is(NANOS, "truncate"));
  }

  /** The optional columns that rescued data goes to, by name. */
  public Map<String, Type> rescueColumns() {
    Map<String, Type> columns = new LinkedHashMap<>();
    if (rescuesFields()) {
      columns.put(RESCUED_COLUMN, Types.StringType.get());
    }
    if (rescuesRows()) {
      columns.put(BAD_ROW_COLUMN, Types.BinaryType.get());
      columns.put(BAD_REASON_COLUMN, Types.StringType.get());
    }
    return columns;
  }

  /** The properties that decide which rows a write's bytes become. */
  public Map<String, String> conversions() {
    return only(CONVERSIONS, properties);
  }

  /** Whether the table has any {@link #conversions}, or ever had. */
  public boolean everConverted() {
    return !properties.isEmpty() && (properties.containsKey(EARLIER) || !conversions().isEmpty());
  }

  /** Every way in which the table has read writes, starting with today's. */
  public List<WriteRules> history() {
    List<WriteRules> all = new ArrayList<>(List.of(new WriteRules(conversions())));
    byte[] earlier = properties.getOrDefault(EARLIER, "[]").getBytes(UTF_8);
    for (JsonNode entry : Json.read(earlier, JsonNode.class)) {
      Map<String, String> former = new TreeMap<>();
      entry.properties().forEach(field -> former.put(field.getKey(), field.getValue().asText()));
      all.add(new WriteRules(former));
    }
    return all;
  }

  /** The value of {@link #EARLIER} once the next rules have taken the place of these. */
  public @Nullable String earlierAfter(WriteRules next) {
    if (conversions().equals(next.conversions())) {
      return properties.get(EARLIER);
    }
    List<Map<String, String>> kept = new ArrayList<>();
    int bytes = 0;
    for (WriteRules former : history()) {
      bytes += Json.write(former.properties).length;
      if (bytes <= EARLIER_BYTES && !former.properties.equals(next.conversions())) {
        kept.add(former.properties);
      }
    }
    return new String(Json.write(kept), UTF_8);
  }

  private boolean is(String name, String value) {
    return value.equals(properties.get(name));
  }

  private static Map<String, String> only(List<String> names, Map<String, String> properties) {
    Map<String, String> found = new TreeMap<>();
    for (String name : names) {
      if (properties.get(name) instanceof String value) {
        found.put(name, value);
      }
    }
    return found;
  }

  private static FirthException invalid(String name, String expected, String value) {
    return new FirthException(
        ErrorCode.INVALID,
        "%s must be %s, not '%s'".formatted(name, expected, BadValue.shorten(value)));
  }
}
