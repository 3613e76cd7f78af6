package dev.firth.rows;

import dev.firth.rows.arrow.StreamWriter;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.RowBytes;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Turns rows in their table's current schema into the body of an answer to a follower. */
public final class RowPrinter {
  /**
   * No row is begun past this size. A null takes a bit in a row, and may take 100 bytes in JSON.
   */
  private static final int FULL_BYTES = 16 << 20;

  /** The largest row fits even if each of its bytes is a control character, which takes six. */
  private static final int MAX_JSON_BYTES = 128 << 20;

  private static final Field POSITION =
      Field.row(
          List.of(
              NestedField.required(1, StreamLayout.BUCKET_COLUMN, Types.IntegerType.get()),
              NestedField.required(2, StreamLayout.OFFSET_COLUMN, Types.LongType.get())),
          PartitionSpec.unpartitioned());

  /**
   * The first of some rows, with {@code _bucket} and {@code _offset}.
   *
   * @param leftFrom the offset of the first row that found no room, or {@link Long#MAX_VALUE}
   * @param leftIn that row's bucket, or -1
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Printed(byte[] body, long leftFrom, int leftIn) {}

  private interface Sink {
    /** Takes the row at an index, and returns its end. */
    int add(ByteBuffer rows, int at, int bucket, long offset);
  }

  private RowPrinter() {}

  public static Printed jsonLines(StreamLayout layout, List<LoggedRows> runs) {
    Bytes text = new Bytes(Math.toIntExact(RowRuns.bytes(runs) * 3 / 2), MAX_JSON_BYTES);
    JsonRowWriter writer =
        new JsonRowWriter(layout.row(layout.schemaId()), Set.of(), appendingTo(text));
    return print(runs, writer::writeLine, text::size, text::toArray);
  }

  public static Printed arrow(StreamLayout layout, List<LoggedRows> runs) {
    StreamWriter writer = new StreamWriter(layout.row(layout.schemaId()), POSITION);
    ByteBuffer position =
        ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    Sink sink =
        (rows, at, bucket, offset) ->
            writer.add(rows, at, position.clear().put((byte) 0b11).putInt(bucket).putLong(offset));
    return print(runs, sink, writer::bodyBytes, writer::finish);
  }

  private static Printed print(
      List<LoggedRows> runs, Sink sink, LongSupplier size, Supplier<byte[]> body) {
    for (LoggedRows run : runs) {
      ByteBuffer rows = RowBytes.littleEndian(run.bytes());
      int at = rows.position();
      for (long offset = run.offset(); offset < run.endOffset(); offset++) {
        if (size.getAsLong() >= FULL_BYTES) {
          return new Printed(body.get(), offset, run.bucket());
        }
        at = sink.add(rows, at, run.bucket(), offset);
      }
    }
    return new Printed(body.get(), Long.MAX_VALUE, -1);
  }

  private static OutputStream appendingTo(Bytes text) {
    return new OutputStream() {
      @Override
      public void write(int one) {
        text.putByte(one);
      }

      @Override
      public void write(byte[] bytes, int from, int length) {
        text.put(bytes, from, length);
      }
    };
  }
}
