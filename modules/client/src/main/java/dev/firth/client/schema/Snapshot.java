package dev.firth.client.schema;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Copies rows, so that they can be encoded again whatever their caller has done to them since. */
public final class Snapshot {
  private Snapshot() {}

  /** As {@link #of}, for a row as the caller has given it. */
  public static Object ofRow(@Nullable Object row) {
    if (row == null) {
      throw new FirthException(ErrorCode.INVALID, "A row must be a map or a record, not null");
    }
    return of(row);
  }

  /**
   * A value that an {@link Encoder} takes for this one, and that shares nothing mutable with it.
   */
  public static Object of(Object value) {
    if (value instanceof Map<?, ?> map) {
      return ofEntries(map, Snapshot::orNull);
    } else if (value instanceof Collection<?> items) {
      return ofItems(items);
    } else if (value instanceof Record record) {
      RecordValues copy = RecordValues.of(record);
      copy.replaceAll((name, item) -> orNull(item));
      return copy;
    } else if (value instanceof ByteBuffer bytes) {
      return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
    } else if (value.getClass().isArray()) {
      return ofArray(value);
    }
    return value instanceof CharSequence text ? text.toString() : value;
  }

  /**
   * A copy's values as JSON would carry them. A double that lies halfway between two floats is
   * rounded to the even one, but its text lies a little to one side.
   */
  public static @Nullable Object asText(@Nullable Object copy) {
    if (copy instanceof Double number && isTie(number)) {
      return new BigDecimal(number.toString());
    } else if (copy instanceof Map<?, ?> map) {
      return ofEntries(map, Snapshot::asText);
    } else if (copy instanceof double[] numbers) {
      return allAsText(Arrays.stream(numbers).boxed().toList());
    }
    return copy instanceof List<?> items ? allAsText(items) : copy;
  }

  private static Object ofEntries(Map<?, ?> map, UnaryOperator<@Nullable Object> copyOf) {
    Map<@Nullable Object, @Nullable Object> copy =
        map instanceof RecordValues ? new RecordValues() : new LinkedHashMap<>();
    map.forEach((key, item) -> copy.put(copyOf.apply(key), copyOf.apply(item)));
    return copy;
  }

  private static List<@Nullable Object> allAsText(List<? extends @Nullable Object> items) {
    List<@Nullable Object> spelled = new ArrayList<>(items.size());
    items.forEach(item -> spelled.add(asText(item)));
    return spelled;
  }

  private static boolean isTie(double number) {
    return Double.isFinite(number) && Float.parseFloat(Double.toString(number)) != (float) number;
  }

  private static Object ofArray(Object array) {
    Class<?> type = array.getClass().getComponentType();
    int length = Array.getLength(array);
    if (!type.isPrimitive()) {
      return ofItems(Arrays.asList((Object[]) array));
    }
    Object copy = Array.newInstance(type, length);
    System.arraycopy(array, 0, copy, 0, length);
    return copy;
  }

  private static List<@Nullable Object> ofItems(Collection<? extends @Nullable Object> items) {
    List<@Nullable Object> copy = new ArrayList<>(items.size());
    items.forEach(item -> copy.add(orNull(item)));
    return copy;
  }

  private static @Nullable Object orNull(@Nullable Object value) {
    return value == null ? null : of(value);
  }
}
