package dev.firth.imports;

import dev.firth.store.Listed;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** What a status shows of the parts that have been won. It is far smaller than their records. */
record Tally(Plan plan, SortedMap<Integer, Count> parts) {
  /**
   * One part's figures.
   *
   * @param wonMs when the store got its record
   */
  record Count(int etagHash, long wonMs, int files, long rows, long bytes, long badRows) {
    static Count of(Listed stored, PartRecord record) {
      return new Count(
          stored.etag().hashCode(),
          stored.modifiedMs(),
          record.files(),
          record.rows(),
          record.bytes(),
          record.badRows());
    }

    /** If the store loses a part's record, another attempt may win the part. */
    boolean isOf(Listed stored) {
      return etagHash == stored.etag().hashCode() && wonMs == stored.modifiedMs();
    }
  }

  List<Integer> missing() {
    return IntStream.range(0, plan.request().parts())
        .filter(part -> !parts.containsKey(part))
        .boxed()
        .toList();
  }

  List<Integer> withBadRows() {
    return parts.entrySet().stream()
        .filter(part -> part.getValue().badRows() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  long sum(ToLongFunction<Count> figure) {
    return parts.values().stream().mapToLong(figure).sum();
  }
}
