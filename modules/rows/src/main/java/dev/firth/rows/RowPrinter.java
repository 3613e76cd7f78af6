package dev.firth.rows;

import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.RowBytes;
import dev.firth.rows.arrow.StreamWriter;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Turns rows in their table's current schema into the body of an answer to a follower. Used once.
 */
public final class RowPrinter {
  /**
   * No row is begun past this size. A null takes a bit in a row, and may take 100 bytes in JSON.
   */
  private static final int FULL_BYTES = 16 << 20;

  private static final int RESERVE_STEP_BYTES = 32 << 10;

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

  private record Output(Sink sink, Supplier<byte[]> body) {}

  private final Field row;
  private final List<LoggedRows> runs;
  private final int maxBytes;
  private final LongConsumer reserve;
  private long size;
  private long reserved;
  private long printedRows;

  /**
   * {@code reserve} hears the size that the body is about to reach, and may refuse it by throwing.
   * The body then ends before that row, as it does at {@code maxBytes}. Printing fails only if that
   * is the first row.
   */
  public RowPrinter(
      StreamLayout layout, List<LoggedRows> runs, int maxBytes, LongConsumer reserve) {
    this.row = layout.row(layout.schemaId());
    this.runs = runs;
    this.maxBytes = maxBytes;
    this.reserve = reserve;
  }

  public Printed jsonLines() {
    return print(
        () -> {
          Bytes text = new Bytes(Math.toIntExact(RowRuns.bytes(runs) * 3 / 2), maxBytes);
          JsonRowWriter.Sink counted =
              (bytes, from, length) -> {
                growBy(length);
                text.put(bytes, from, length);
              };
          return new Output(new JsonRowWriter(row, Set.of(), counted)::writeLine, text::toArray);
        });
  }

  public Printed arrow() {
    ByteBuffer position =
        ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return print(
        () -> {
          StreamWriter writer = new StreamWriter(row, POSITION, this::growBy);
          Sink sink =
              (rows, at, bucket, offset) ->
                  writer.add(
                      rows, at, position.clear().put((byte) 0b11).putInt(bucket).putLong(offset));
          return new Output(sink, writer::finish);
        });
  }

  static FirthException tooLarge(LoggedRows first, int maxBytes, String how) {
    return new FirthException(
        ErrorCode.TOO_LARGE,
        "The row at offset %d of bucket %d takes over %d bytes %s"
            .formatted(first.offset(), first.bucket(), maxBytes, how));
  }

  private Printed print(Supplier<Output> outputs) {
    try {
      return print(outputs.get(), Long.MAX_VALUE);
    } catch (FirthException refusal) {
      if (printedRows == 0) {
        throw refusal;
      }
      // Half a row cannot be taken back.
      return print(outputs.get(), printedRows);
    }
  }

  private Printed print(Output output, long mostRows) {
    size = 0;
    printedRows = 0;
    for (LoggedRows run : runs) {
      ByteBuffer rows = RowBytes.littleEndian(run.bytes());
      int at = rows.position();
      for (long offset = run.offset(); offset < run.endOffset(); offset++) {
        if (size >= FULL_BYTES || printedRows == mostRows) {
          return new Printed(output.body().get(), offset, run.bucket());
        }
        at = output.sink().add(rows, at, run.bucket(), offset);
        printedRows++;
      }
    }
    return new Printed(output.body().get(), Long.MAX_VALUE, -1);
  }

  private void growBy(int bytes) {
    size += bytes;
    if (size > maxBytes) {
      throw tooLarge(
          runs.getFirst(),
          maxBytes,
          "in this format. Read it in the other of JSON and Arrow, from a node with more --memory, or by a query");
    } else if (size > reserved) {
      reserve.accept(size + RESERVE_STEP_BYTES);
      reserved = size + RESERVE_STEP_BYTES;
    }
  }
}
