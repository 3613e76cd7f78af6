package dev.firth.client;

import dev.firth.client.schema.Misfit;
import dev.firth.wire.RowOrder;
import dev.firth.wire.RowWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks and encodes the rows of one write for one layout. For one thread. */
final class RowsEncoder {
  private static final int FIRST_BYTES = 512;

  private static final class Bucket {
    final RowWriter out = new RowWriter(FIRST_BYTES);
    final Set<List<@Nullable Object>> partitions = new HashSet<>();
    int rowCount;
  }

  final TableLayout layout;
  private final Map<Integer, Bucket> buckets = new TreeMap<>();
  private final RowOrder order = new RowOrder();
  private int rowCount;
  private int bytes;

  RowsEncoder(TableLayout layout) {
    this.layout = layout;
  }

  static RowsEncoder of(TableLayout layout, List<Object> rows) {
    RowsEncoder encoder = new RowsEncoder(layout);
    rows.forEach(encoder::add);
    return encoder;
  }

  /** A row that does not fit is refused, and leaves the encoder as it was. */
  void add(Object row) {
    try {
      @Nullable Object[] values = layout.encoder().valuesOf(row);
      append(values, layout.bucketOfRow(values));
    } catch (Misfit e) {
      throw e.at("Row " + (rowCount + 1));
    }
  }

  int bytes() {
    return bytes;
  }

  Rows build(Rows.Source source) {
    List<Rows.Part> parts =
        buckets.entrySet().stream()
            .filter(entry -> entry.getValue().rowCount > 0)
            .map(e -> new Rows.Part(e.getKey(), e.getValue().rowCount, e.getValue().out.bytes()))
            .toList();
    return new Rows(layout, parts, parts.size() > 1 ? order.copy() : null, source);
  }

  private void append(@Nullable Object[] values, int number) {
    Bucket bucket = buckets.computeIfAbsent(number, unused -> new Bucket());
    int start = bucket.out.size();
    try {
      layout.encoder().writeFields(values, bucket.out);
      Rows.checkSize((long) bytes + bucket.out.size() - start);
      layout.partitions().admit(bucket.out.bytes().position(start), bucket.partitions);
    } catch (RuntimeException e) {
      bucket.out.truncate(start);
      throw e;
    }
    bytes += bucket.out.size() - start;
    order.add(number, bucket.out.size() - start);
    bucket.rowCount++;
    rowCount++;
  }
}
