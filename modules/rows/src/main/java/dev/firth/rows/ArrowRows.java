package dev.firth.rows;

import dev.firth.rows.arrow.BatchReader;
import dev.firth.rows.arrow.Budget;
import dev.firth.rows.arrow.Messages;
import dev.firth.rows.arrow.Messages.Framed;
import dev.firth.rows.format.Bytes;
import dev.firth.wire.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Reads the writes of one Arrow stream. For one thread at a time. It keeps none of the buffers that
 * it is given, and each method throws INVALID or TOO_LARGE for data that it cannot take.
 */
public final class ArrowRows {
  private final RowSchema schema;
  private final BatchReader reader;

  private ArrowRows(RowSchema schema, BatchReader reader) {
    this.schema = schema;
    this.reader = reader;
  }

  /** Takes the flatbuffer Message, as in FlightData's data_header. */
  public static ArrowRows bind(RowSchema schema, ByteBuffer schemaMessage) {
    return new ArrowRows(
        schema, Messages.guarded(() -> new BatchReader(schema.row(), schemaMessage)));
  }

  /** Keeps the message if it is a dictionary batch, which is no write, and says whether it was. */
  public boolean acceptDictionary(ByteBuffer header, ByteBuffer body) {
    return Messages.guarded(() -> reader.acceptDictionary(header, body, new Budget()));
  }

  /** The memory that the dictionaries so far take. */
  public long dictionaryBytes() {
    return reader.dictionaryBytes();
  }

  /** Checked rows by ascending bucket, on the heap; empty if the batch has no rows. */
  public List<BucketRows> convert(ByteBuffer batchHeader, ByteBuffer body) {
    Bytes out = new Bytes(body.remaining(), Limits.WRITE_BYTES);
    return schema.split(
        out, Messages.guarded(() -> reader.read(batchHeader, body, new Budget(), 0, out)));
  }

  /** All the batches of an IPC stream, as one write. */
  public static List<BucketRows> parseStream(RowSchema schema, byte[] ipcStream) {
    ByteBuffer stream = ByteBuffer.wrap(ipcStream).order(ByteOrder.LITTLE_ENDIAN);
    Bytes out = new Bytes(ipcStream.length, Limits.WRITE_BYTES);
    return schema.split(out, Messages.guarded(() -> readStream(schema, stream, out)));
  }

  private static int readStream(RowSchema schema, ByteBuffer stream, Bytes out) {
    Framed first = Messages.next(stream);
    if (first == null) {
      throw Messages.malformed("the stream has no schema");
    }
    BatchReader reader = new BatchReader(schema.row(), first.header());
    Budget budget = new Budget();
    int rows = 0;
    for (Framed next = Messages.next(stream); next != null; next = Messages.next(stream)) {
      if (!reader.acceptDictionary(next.header(), next.body(), budget)) {
        rows = reader.read(next.header(), next.body(), budget, rows, out);
      }
    }
    return rows;
  }
}
