package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.core.JsonParser;
import dev.firth.rows.text.RowParser;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.DateTimeUtil;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.Test;

/**
 * Sends the same random rows in every format, into columns of every type, and reads the files with
 * Iceberg. Each value must be stored as it was sent, or its row must be refused or marked as bad.
 */
class FormatsAgreeTest {
  private static final int SEEDS = 600;

  /** The first example of each kind of fault. */
  private final Map<String, String> faults = new TreeMap<>();

  private final Set<String> conversions = new HashSet<>();
  private int rescuedFields;

  @Test
  void eachValueIsStoredExactlyOrRefusedOrRescued() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      SentRows sent = new SentRows(seed);
      RowSchema rescuing = table(sent, "rescue", "rescue");
      RowSchema refusing = table(sent, "rescue", "refuse");
      for (Format format : formats(sent)) {
        Conversion.Source write = format.source(format.body(sent, rescuing));
        List<Record> stored = Layouts.read(rescuing, new Conversion(rescuing, "").read(write));

        assertThat(stored).hasSameSizeAs(sent.rows);
        for (int i = 0; i < stored.size(); i++) {
          new Comparison(format, seed).check(sent.rows.get(i), stored.get(i));
        }
        assertThat(catchThrowable(() -> new Conversion(refusing, "").read(write)))
            .as("%s, seed %d", format, seed)
            .matches(
                refusal ->
                    refusal instanceof FirthException
                        || (refusal == null && stored.stream().noneMatch(FormatsAgreeTest::isBad)));
      }
    }

    assertThat(faults).isEmpty();
    assertThat(rescuedFields).isGreaterThan(5000);
    assertThat(conversions)
        .hasSizeGreaterThan(150)
        .contains(
            "PROTOBUF binary as string",
            "PROTOBUF string as binary",
            "PROTOBUF long as double",
            "PROTOBUF double as long",
            "PROTOBUF double as float");
  }

  private static List<Format> formats(SentRows sent) {
    return Stream.of(Format.values())
        .filter(format -> sent.suitsProtobuf || format != Format.PROTOBUF)
        .toList();
  }

  private static RowSchema table(SentRows sent, String unknownFields, String badRows) {
    Stream<String> descriptor =
        sent.suitsProtobuf
            ? Stream.of(
                WriteRules.PROTOBUF_MESSAGE,
                "Row",
                WriteRules.PROTOBUF_DESCRIPTOR,
                Format.descriptor(sent))
            : Stream.of();
    Stream<String> rules =
        Stream.of(WriteRules.UNKNOWN_FIELDS, unknownFields, WriteRules.BAD_ROWS, badRows);
    return Layouts.with(sent.table, Stream.concat(rules, descriptor).toArray(String[]::new));
  }

  private static boolean isBad(Record row) {
    return row.getField(WriteRules.BAD_ROW_COLUMN) != null;
  }

  private final class Comparison {
    private final Format format;
    private final int seed;

    Comparison(Format format, int seed) {
      this.format = format;
      this.seed = seed;
    }

    void check(Record sent, Record stored) throws IOException {
      boolean mustFit = checkMembers(sent, stored, isBad(stored));
      if (isBad(stored)) {
        require(!mustFit, "refusal", sent, stored.getField(WriteRules.BAD_REASON_COLUMN));
      } else {
        Map<String, Object> unknown = new HashMap<>();
        findUnknown("", sent, stored, unknown);
        checkRescued(unknown, (String) stored.getField(WriteRules.RESCUED_COLUMN));
      }
    }

    /** A bad row may lack only the values that might not fit. Returns whether all must fit. */
    private boolean checkMembers(Record sent, Record stored, boolean bad) {
      boolean mustFit = true;
      for (NestedField column : stored.struct().fields()) {
        Type type = sent.struct().fieldType(column.name());
        if (type == null) {
          continue;
        }
        Object value = sent.getField(column.name());
        Object kept = stored.getField(column.name());
        boolean fits = value == null || alwaysFits(type, column.type());
        mustFit &= fits;
        String conversion = type.isNestedType() ? "nested" : type + " as " + column.type();
        if (kept != null) {
          conversions.add(format + " " + conversion);
        }
        if (value instanceof Record members && column.type().isStructType()) {
          require(
              kept instanceof Record keptMembers
                  && (checkMembers(members, keptMembers, bad) || !fits),
              "struct",
              value,
              kept);
        } else {
          require(same(value, kept) || (kept == null && bad && !fits), conversion, value, kept);
        }
      }
      return mustFit;
    }

    private void findUnknown(String path, Object sent, Object stored, Map<String, Object> into) {
      if (sent != null && stored == null) {
        into.put(path.substring(1), sent);
      } else if (sent instanceof Record struct) {
        for (NestedField field : struct.struct().fields()) {
          String name = field.name();
          findUnknown(
              path + "." + name, struct.getField(name), ((Record) stored).getField(name), into);
        }
      } else if (sent instanceof List<?> list) {
        for (int i = 0; i < list.size(); i++) {
          findUnknown(path + "[" + i + "]", list.get(i), ((List<?>) stored).get(i), into);
        }
      } else if (sent instanceof Map<?, ?> map) {
        ((Map<?, ?>) stored)
            .forEach(
                (kept, value) -> {
                  for (Object key : map.keySet().stream().filter(key -> same(key, kept)).toList()) {
                    // Arrow's keys have no text of their own, and are spelled as their column's.
                    Object named = format == Format.ARROW ? kept : key;
                    String text = named instanceof Float ? named.toString() : Format.text(named);
                    findUnknown(path + "[" + text + "]", map.get(key), value, into);
                  }
                });
      }
    }

    private void checkRescued(Map<String, Object> unknown, String rescued) throws IOException {
      try (JsonParser json = RowParser.JSON.createParser(rescued == null ? "{}" : rescued)) {
        json.nextToken();
        while (json.nextFieldName() instanceof String path) {
          json.nextToken();
          rescuedFields++;
          Object value = unknown.remove(path);
          require(value != null && spells(json.getText(), value), "rescue", path, rescued);
        }
      }
      require(unknown.isEmpty(), "rescue", unknown, rescued);
    }

    private void require(boolean holds, String kind, Object sent, Object stored) {
      if (!holds) {
        faults.putIfAbsent(
            format + " " + kind, "seed %d: %s became %s%n".formatted(seed, sent, stored));
      }
    }

    private boolean same(Object sent, Object stored) {
      if (sent == null || stored == null) {
        boolean empty = List.of().equals(stored) || Map.of().equals(stored);
        return sent == null && (stored == null || (empty && format == Format.PROTOBUF));
      }
      return switch (stored) {
        case Record struct ->
            struct.struct().fields().stream()
                .map(NestedField::name)
                .allMatch(name -> same(((Record) sent).getField(name), struct.getField(name)));
        case List<?> list ->
            sent instanceof List<?> items
                && items.size() == list.size()
                && IntStream.range(0, list.size()).allMatch(i -> same(items.get(i), list.get(i)));
        case Map<?, ?> map ->
            sent instanceof Map<?, ?> entries
                && entries.size() == map.size()
                && entries.entrySet().stream().allMatch(entry -> isIn(entry, map));
        // JSON has only strings for all but numbers, and a binary column reads them as base64.
        case ByteBuffer bytes when format == Format.JSON ->
            bytes.equals(ByteBuffer.wrap(Base64.getDecoder().decode(Format.text(sent))));
        default -> sameValue(format == Format.JSON ? Format.text(sent) : sent, stored);
      };
    }

    private boolean isIn(Map.Entry<?, ?> sent, Map<?, ?> stored) {
      return stored.entrySet().stream()
          .anyMatch(
              kept -> same(sent.getKey(), kept.getKey()) && same(sent.getValue(), kept.getValue()));
    }
  }

  private static boolean sameValue(Object sent, Object stored) {
    if (meaning(sent).equals(meaning(stored))) {
      return true;
    } else if (sent instanceof ByteBuffer || stored instanceof ByteBuffer) {
      return false;
    } else if (sent instanceof String text) {
      return spells(text, stored);
    } else if (stored instanceof String text) {
      return spells(text, sent);
    } else if (sent instanceof Double wide && stored instanceof Float nearest) {
      return spells(new BigDecimal(wide).toString(), nearest);
    }
    // A fraction such as 0.1 fills a decimal by its shortest text.
    return (!(stored instanceof Number)
            || (stored instanceof BigDecimal decimal && decimal.stripTrailingZeros().scale() > 0))
        && spells(Format.text(sent), stored);
  }

  /** Equal for values that only differ in their types. */
  private static Object meaning(Object value) {
    return switch (value) {
      case Float number -> meaning(number.doubleValue());
      case Double number -> Double.isFinite(number) ? meaning(new BigDecimal(number)) : number;
      case Number number -> new BigDecimal(number.toString()).stripTrailingZeros();
      case String text -> ByteBuffer.wrap(text.getBytes(UTF_8));
      case UUID uuid -> UUIDUtil.convertToByteBuffer(uuid);
      case LocalDate date -> date.atStartOfDay().atOffset(UTC);
      case LocalDateTime time -> time.atOffset(UTC);
      default -> value;
    };
  }

  /** A float is the nearest to the text, but is not zero or infinite in place of a number. */
  private static boolean spells(String text, Object value) {
    return switch (value) {
      case Float number ->
          number.equals(Float.valueOf(text))
              && ((number != 0 && !number.isInfinite())
                  || number.doubleValue() == Double.parseDouble(text));
      case Double number -> number.equals(Double.valueOf(text));
      case Number _ -> meaning(value).equals(meaning(new BigDecimal(text)));
      case Boolean truth -> List.of(truth.toString(), truth ? "1" : "0").contains(text);
      case LocalTime _ -> value.equals(LocalTime.parse(text));
      case LocalDateTime _, OffsetDateTime _ when text.matches("[0-9]+") ->
          meaning(value).equals(DateTimeUtil.timestamptzFromMicros(Long.parseLong(text)));
      case LocalDate _, LocalDateTime _, OffsetDateTime _ ->
          meaning(value)
              .equals(
                  meaning(
                      text.contains("T")
                          ? LocalDateTime.parse(text.replace("Z", ""))
                          : LocalDate.parse(text)));
      default -> text.equals(Format.text(value));
    };
  }

  private static boolean alwaysFits(Type sent, Type column) {
    return column.isPrimitiveType()
        ? TypeUtil.isPromotionAllowed(sent, column.asPrimitiveType())
        : column.asNestedType().fields().stream()
            .allMatch(
                part -> alwaysFits(sent.asNestedType().field(part.fieldId()).type(), part.type()));
  }
}
