package dev.firth.client.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.BucketHash;
import dev.firth.wire.Counts;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Limits;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds rows to a table's limits on partitions. A builder can then refuse the one row that is past
 * them. Immutable.
 */
public final class Partitions {
  private static final long HOUR_MICROS = 3_600_000_000L;

  /** A step from a struct, which has these fields, down to one of them. */
  private record Step(List<JsonNode> fields, int place) {
    JsonNode field() {
      return fields.get(place);
    }
  }

  /** A partition field. Its argument is the N of {@code bucket[N]} or {@code truncate[N]}. */
  private record Source(List<Step> path, String type, String transform, int argument) {}

  private final List<Source> sources = new ArrayList<>();
  private final int limit;

  /** Takes the columns that writers fill, and the partition spec, in Iceberg's JSON. */
  public Partitions(List<JsonNode> columns, JsonNode spec) {
    limit = Limits.partitions(columns.stream().mapToInt(c -> leaves(c.path("type"))).sum());
    for (JsonNode field : spec.path("fields")) {
      List<Step> path = pathTo(field.path("source-id").asInt(), columns);
      String[] transform = field.path("transform").asText().split("[\\[\\]]", -1);
      if (!path.isEmpty()) {
        String type = path.get(path.size() - 1).field().path("type").asText();
        int argument = transform.length > 1 ? Integer.parseInt(transform[1]) : 0;
        sources.add(new Source(path, type, transform[0], argument));
      }
    }
  }

  /** Adds an encoded row's partition to those of its write, or throws {@link Misfit}. */
  public void admit(ByteBuffer row, Set<List<@Nullable Object>> seen) {
    if (sources.isEmpty()) {
      return;
    }
    List<@Nullable Object> partition = new ArrayList<>(sources.size());
    for (Source source : sources) {
      partition.add(valueIn(row, source));
    }
    if (seen.size() >= limit && !seen.contains(partition)) {
      throw new Misfit(
          ErrorCode.TOO_LARGE,
          "the rows fall in more than %d partitions. Send them in several writes".formatted(limit));
    }
    seen.add(partition);
  }

  private static @Nullable Object valueIn(ByteBuffer row, Source source) {
    ByteBuffer value = row;
    for (Step step : source.path()) {
      value = RowScanner.next(step.fields(), step.place(), value.slice());
      if (!value.hasRemaining()) {
        return null;
      }
    }
    try {
      return transformed(value, source);
    } catch (Misfit e) {
      Misfit named = e;
      for (int i = source.path().size() - 1; i >= 0; i--) {
        named = named.within(source.path().get(i).field().path("name").asText());
      }
      throw named;
    }
  }

  private static @Nullable Object transformed(ByteBuffer value, Source source) {
    String type = source.type();
    boolean counted = type.equals("string") || type.equals("binary");
    return switch (source.transform()) {
      case "identity" -> kept(counted ? content(value) : value);
      case "bucket" -> BucketHash.bucket(RowScanner.hash(type, value), source.argument());
      case "truncate" ->
          counted ? kept(prefix(content(value), source)) : roundedDown(value, source);
      case "year" -> LocalDate.ofEpochDay(day(value, type)).getYear();
      case "month" -> LocalDate.ofEpochDay(day(value, type)).withDayOfMonth(1);
      case "day" -> day(value, type);
      case "hour" -> hour(value.getLong());
      default -> null;
    };
  }

  private static ByteBuffer content(ByteBuffer counted) {
    int length = Counts.getInt(counted);
    return counted.slice(counted.position(), length);
  }

  private static ByteBuffer kept(ByteBuffer value) {
    if (value.remaining() > Limits.PARTITION_VALUE_BYTES) {
      throw new Misfit(
          ErrorCode.TOO_LARGE,
          "it gives a partition value of %d bytes, and the limit is %d"
              .formatted(value.remaining(), Limits.PARTITION_VALUE_BYTES));
    }
    return ByteBuffer.allocate(value.remaining()).put(value).flip();
  }

  private static ByteBuffer prefix(ByteBuffer value, Source source) {
    if (source.type().equals("binary")) {
      return value.slice(0, Math.min(value.remaining(), source.argument()));
    }
    int[] points = UTF_8.decode(value).codePoints().limit(source.argument()).toArray();
    return UTF_8.encode(new String(points, 0, points.length));
  }

  private static BigInteger roundedDown(ByteBuffer value, Source source) {
    String type = source.type();
    BigInteger number = RowScanner.number(value);
    BigInteger rounded = number.subtract(number.mod(BigInteger.valueOf(source.argument())));
    boolean fits =
        type.startsWith("decimal")
            ? rounded.abs().toString().length() <= Integer.parseInt(type.split("[(,]", -1)[1])
            : rounded.bitLength() < Byte.SIZE * value.limit();
    if (!fits) {
      throw outOfRange();
    }
    return rounded;
  }

  private static long day(ByteBuffer value, String type) {
    return type.equals("date") ? value.getInt() : Math.floorDiv(value.getLong(), 24 * HOUR_MICROS);
  }

  private static long hour(long micros) {
    if (micros < -Integer.MAX_VALUE * HOUR_MICROS || micros > Integer.MAX_VALUE * HOUR_MICROS) {
      throw outOfRange();
    }
    return Math.floorDiv(micros, HOUR_MICROS);
  }

  private static Misfit outOfRange() {
    return new Misfit("the value is out of range for the table's partitions");
  }

  /** Empty if writers do not fill that field. */
  private static List<Step> pathTo(int id, List<JsonNode> fields) {
    for (int place = 0; place < fields.size(); place++) {
      List<JsonNode> children = new ArrayList<>();
      fields.get(place).path("type").path("fields").forEach(children::add);
      List<Step> path = pathTo(id, children);
      if (!path.isEmpty() || fields.get(place).path("id").asInt() == id) {
        path.add(0, new Step(fields, place));
        return path;
      }
    }
    return new ArrayList<>();
  }

  private static int leaves(JsonNode type) {
    int leaves = type.isTextual() ? 1 : 0;
    for (JsonNode field : type.path("fields")) {
      leaves += leaves(field.path("type"));
    }
    for (String role : List.of("element", "key", "value")) {
      leaves += type.has(role) ? leaves(type.get(role)) : 0;
    }
    return leaves;
  }
}
