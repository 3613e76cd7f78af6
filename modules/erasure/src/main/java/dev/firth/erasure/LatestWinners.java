package dev.firth.erasure;

import dev.firth.erasure.LatestRound.Input;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Loop;
import dev.firth.tables.iceberg.Definition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Where each key's latest row lies, among the files searched so far. Rows rank by the ordering
 * column and then by their offsets. One whose key or ordering value is null or NaN does not count.
 */
final class LatestWinners {
  /** A key's place in the map, without its text. */
  private static final int KEY_BYTES = 160;

  record Winner(long order, long offset, long origin, Input input, int position) {
    /** A tie goes to the source's file, in which an engine may have changed the row. */
    Winner or(Winner other) {
      int rank =
          order == other.order
              ? Long.compare(offset, other.offset)
              : Long.compare(order, other.order);
      return rank > 0 || (rank == 0 && input.source != null) ? this : other;
    }
  }

  private final Loop loop;
  private final Definition table;
  private final Schema schema;
  private final int orderId;
  private final LongConsumer charge;
  private final Map<Object, Winner> winners = new HashMap<>();

  /** Tells {@code charge} of the memory that it takes. */
  LatestWinners(Loop loop, Definition table, int orderId, LongConsumer charge) {
    this.loop = loop;
    this.table = table;
    this.schema = TypeUtil.join(table.schema(), new Schema(LatestWriter.originIn(table)));
    this.orderId = orderId;
    this.charge = charge;
  }

  /** A number that ranks as the value does, and stays the same when its column is widened. */
  static long order(Number value) {
    if (value instanceof Double || value instanceof Float) {
      // Adding zero turns -0.0 into 0.0.
      long bits = Double.doubleToLongBits(value.doubleValue() + 0.0);
      return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }
    return value.longValue();
  }

  /** Takes in those rows of a file, at positions that lie near each other, which have some keys. */
  CompletableFuture<Void> search(
      Input input, ParquetObject file, BitSet rows, Predicate<Object> wanted) {
    int from = Math.max(0, rows.nextSetBit(0));
    int count = rows.length() - from;
    @Nullable Object[] keys = new Object[count];
    @Nullable Number[] orders = new Number[count];
    long[] offsets = new long[count];
    long[] origins = new long[count];
    Arrays.fill(origins, input.source == null ? 0 : input.source.origin());
    Map<Integer, ObjIntConsumer<@Nullable Object>> columns = new HashMap<>();
    add(columns, orderId, (value, at) -> orders[at - from] = (Number) value);
    add(
        columns,
        id(table.properties().get(StreamLayout.KEY_PROPERTY)),
        (value, at) -> keys[at - from] = value);
    add(
        columns,
        id(StreamLayout.OFFSET_COLUMN),
        (value, at) -> offsets[at - from] = value instanceof Long n ? n : -1);
    if (input.source == null) {
      add(
          columns,
          LatestWriter.ORIGIN_ID,
          (value, at) -> origins[at - from] = value instanceof Long n ? n : 0);
    }
    Callable<Boolean> compare =
        () -> {
          for (int i = 0; i < count; i++) {
            if (keys[i] instanceof Object key
                && orders[i] instanceof Number by
                && !Double.isNaN(by.doubleValue())
                && wanted.test(key)) {
              offer(key, new Winner(order(by), offsets[i], origins[i], input, from + i));
            }
          }
          return true;
        };
    return file.scan(schema, FileFields.mappingOf(table), rows, columns)
        .thenCompose(_ -> loop.background(compare))
        .thenAccept(_ -> {});
  }

  /** Takes out the rows that the last version had from files with these origins. */
  synchronized Map<Object, Winner> removeFrom(Set<Long> origins) {
    Map<Object, Winner> lost = new HashMap<>();
    winners.forEach(
        (key, row) -> {
          if (row.input.source == null && origins.contains(row.origin)) {
            lost.put(key, row);
          }
        });
    lost.keySet().forEach(winners::remove);
    charge.accept(-(long) KEY_BYTES * lost.size());
    return lost;
  }

  synchronized Map<Input, List<Winner>> byInput() {
    return winners.values().stream()
        .collect(Collectors.groupingBy(Winner::input, LinkedHashMap::new, Collectors.toList()));
  }

  private synchronized void offer(Object key, Winner row) {
    int known = winners.size();
    winners.merge(key, row, Winner::or);
    if (winners.size() > known) {
      charge.accept(KEY_BYTES + (key instanceof String text ? text.length() : 0));
    }
  }

  private int id(@Nullable String column) {
    return schema.asStruct().field(column).fieldId();
  }

  /** One column may serve twice, as when rows are ordered by their offsets. */
  private static void add(
      Map<Integer, ObjIntConsumer<@Nullable Object>> columns,
      int id,
      ObjIntConsumer<@Nullable Object> use) {
    columns.merge(
        id,
        use,
        (first, _) ->
            (value, at) -> {
              first.accept(value, at);
              use.accept(value, at);
            });
  }
}
