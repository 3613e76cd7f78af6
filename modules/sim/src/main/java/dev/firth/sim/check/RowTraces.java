package dev.firth.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.firth.sim.world.SimStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;

/** Searches every object on the store for the rows of some writes. */
public final class RowTraces {
  private static final int VALUE_FIELD = 2;

  private final Set<Long> values = new HashSet<>();

  public RowTraces(List<Write> writes) {
    writes.forEach(
        write -> IntStream.range(0, write.rowCount).forEach(row -> values.add(write.value(row))));
  }

  /** The keys of the objects that have one of the rows, or have its value as a bound. */
  public List<String> in(SimStore store) {
    return store.keysUnder("").stream()
        .filter(key -> holds(key, requireNonNull(store.peek(key))))
        .toList();
  }

  private boolean holds(String key, byte[] bytes) {
    try {
      if (key.endsWith(".parquet") && bytes[0] != 0) {
        return new ParquetView(bytes).column("value").stream().anyMatch(values::contains);
      }
      if (key.endsWith(".avro")) {
        return AvroView.records(bytes).stream()
            .filter(entry -> entry.hasField("data_file"))
            .anyMatch(entry -> hasBound((GenericRecord) entry.get("data_file")));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String text = new String(bytes, ISO_8859_1);
    return values.stream().map(RowTraces::inRowFormat).anyMatch(text::contains);
  }

  private boolean hasBound(GenericRecord file) {
    return Stream.of(file.get("lower_bounds"), file.get("upper_bounds"))
        .flatMap(bounds -> ((List<?>) bounds).stream())
        .map(GenericRecord.class::cast)
        .filter(bound -> bound.get("key").equals(VALUE_FIELD))
        .anyMatch(
            bound ->
                values.contains(
                    ((ByteBuffer) bound.get("value")).order(ByteOrder.LITTLE_ENDIAN).getLong()));
  }

  private static String inRowFormat(long value) {
    ByteBuffer columns =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return new String(columns.putLong(value).putInt((int) ~value).array(), ISO_8859_1);
  }
}
