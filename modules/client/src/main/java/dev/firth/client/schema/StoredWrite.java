package dev.firth.client.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.wire.Counts;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.RowWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A write as a spool stores it: its ID and its values, in a form that needs no schema. Each value
 * is a letter for its kind, and then its bytes. Later releases must read these letters as they are.
 */
public record StoredWrite(String id, List<?> rows) {
  private record AsText(char letter, Class<?> type, Function<String, Object> parse) {}

  private static final List<AsText> AS_TEXT =
      List.of(
          new AsText('D', BigDecimal.class, BigDecimal::new),
          new AsText('I', BigInteger.class, BigInteger::new),
          new AsText('Y', LocalDate.class, LocalDate::parse),
          new AsText('H', LocalTime.class, LocalTime::parse),
          new AsText('T', LocalDateTime.class, LocalDateTime::parse),
          new AsText('U', UUID.class, UUID::fromString));

  public byte[] encode() {
    Writer writer = new Writer();
    writer.out.putString(id);
    writer.putAll(rows);
    byte[] bytes = new byte[writer.out.size()];
    writer.out.bytes().get(bytes);
    return bytes;
  }

  public static StoredWrite decode(byte[] bytes) {
    Reader reader = new Reader(bytes);
    return new StoredWrite(reader.text(), reader.values());
  }

  public static String idOf(byte[] bytes) {
    return new Reader(bytes).text();
  }

  private static final class Writer {
    final RowWriter out = new RowWriter(512);

    /** The keys so far. Each is spelled once, and then given by its number. */
    private final Map<String, Integer> names = new HashMap<>();

    void putAll(Collection<?> values) {
      out.putCount(values.size());
      values.forEach(this::put);
    }

    private void put(@Nullable Object value) {
      if (value == null) {
        begin('n');
      } else if (value instanceof Double number) {
        begin('d').putDouble(number);
      } else if (value instanceof Float number) {
        begin('f').putFloat(number);
      } else if (value instanceof Long number) {
        begin('l').putLong(number);
      } else if (value instanceof Integer || value instanceof Short || value instanceof Byte) {
        begin('i').putInt(((Number) value).intValue());
      } else if (value instanceof CharSequence text) {
        begin('s').putString(text.toString());
      } else if (value instanceof Boolean flag) {
        begin('z').putBoolean(flag);
      } else if (value instanceof Instant
          || value instanceof OffsetDateTime
          || value instanceof ZonedDateTime) {
        Instant time = Instant.from((Temporal) value);
        begin('t').putLong(time.getEpochSecond());
        out.putInt(time.getNano());
      } else if (value instanceof byte[] bytes) {
        begin('b').putBinary(bytes, 0, bytes.length);
      } else if (value instanceof ByteBuffer bytes) {
        begin('b').putCount(bytes.remaining());
        out.putRaw(bytes, bytes.position(), bytes.remaining());
      } else if (value instanceof Map<?, ?> map) {
        begin(map instanceof RecordValues ? 'r' : 'm').putCount(map.size());
        map.forEach(this::putEntry);
      } else if (value instanceof Collection || value.getClass().isArray()) {
        begin('a');
        putAll(Containers.asCollection(value));
      } else if (value instanceof Record record) {
        put(RecordValues.of(record));
      } else {
        begin(letterOf(value)).putString(value.toString());
      }
    }

    private void putEntry(@Nullable Object key, @Nullable Object value) {
      if (key instanceof String name) {
        Integer number = names.putIfAbsent(name, names.size());
        if (number == null) {
          begin('K').putString(name);
        } else {
          begin('k').putCount(number);
        }
      } else {
        put(key);
      }
      put(value);
    }

    private static char letterOf(Object value) {
      for (AsText kind : AS_TEXT) {
        if (kind.type().isInstance(value)) {
          return kind.letter();
        }
      }
      throw new FirthException(
          ErrorCode.INVALID, "A spool cannot keep a " + value.getClass().getTypeName());
    }

    private RowWriter begin(char letter) {
      out.putCount(letter);
      return out;
    }
  }

  private static final class Reader {
    private final ByteBuffer in;
    private final List<String> names = new ArrayList<>();

    Reader(byte[] bytes) {
      in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    String text() {
      return new String(bytes(), UTF_8);
    }

    List<@Nullable Object> values() {
      List<@Nullable Object> values = new ArrayList<>();
      for (int left = Counts.getInt(in); left > 0; left--) {
        values.add(value());
      }
      return values;
    }

    private @Nullable Object value() {
      byte letter = in.get();
      return switch (letter) {
        case 'n' -> null;
        case 'd' -> in.getDouble();
        case 'f' -> in.getFloat();
        case 'l' -> in.getLong();
        case 'i' -> in.getInt();
        case 's' -> text();
        case 'z' -> in.get() != 0;
        case 't' -> Instant.ofEpochSecond(in.getLong(), in.getInt());
        case 'b' -> bytes();
        case 'a' -> values();
        case 'm' -> entries(new LinkedHashMap<>());
        case 'r' -> entries(new RecordValues());
        case 'k' -> names.get(Counts.getInt(in));
        case 'K' -> {
          names.add(text());
          yield names.get(names.size() - 1);
        }
        default ->
            AS_TEXT.stream()
                .filter(kind -> kind.letter() == letter)
                .findFirst()
                .orElseThrow()
                .parse()
                .apply(text());
      };
    }

    private Object entries(Map<@Nullable Object, @Nullable Object> into) {
      for (int left = Counts.getInt(in); left > 0; left--) {
        into.put(value(), value());
      }
      return into;
    }

    private byte[] bytes() {
      byte[] bytes = new byte[Counts.getInt(in)];
      in.get(bytes);
      return bytes;
    }
  }
}
