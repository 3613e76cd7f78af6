package dev.firth.client;

import dev.firth.client.schema.Misfit;
import dev.firth.wire.RowWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks and encodes the rows of one write for one layout. For one thread. */
final class RowsEncoder {
  private static final int FIRST_BYTES = 512;

  final TableLayout layout;
  private final RowWriter out = new RowWriter(FIRST_BYTES);
  private final Set<List<@Nullable Object>> partitions = new HashSet<>();
  private int bucket;
  private int rowCount;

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
      int own = layout.bucketOfRow(values);
      append(values);
      bucket = rowCount++ == 0 || own == bucket ? own : Rows.ANY_BUCKETS;
    } catch (Misfit e) {
      throw e.at("Row " + (rowCount + 1));
    }
  }

  int bytes() {
    return out.size();
  }

  Rows build(Rows.Source source) {
    List<Rows.Part> parts =
        rowCount == 0 ? List.of() : List.of(new Rows.Part(bucket, rowCount, out.bytes()));
    return new Rows(layout, parts, null, source);
  }

  private void append(@Nullable Object[] values) {
    int start = out.size();
    try {
      layout.encoder().writeFields(values, out);
      Rows.checkSize(out.size());
      layout.partitions().admit(out.bytes().position(start), partitions);
    } catch (RuntimeException e) {
      out.truncate(start);
      throw e;
    }
  }
}
