package dev.firth.rows;

import java.nio.ByteBuffer;
import java.util.List;

/** Reads the writes of one Arrow stream. For one thread at a time. */
public final class ArrowRows {
  private ArrowRows() {}

  /** Takes the flatbuffer Message, as in FlightData's data_header. */
  public static ArrowRows bind(RowSchema schema, ByteBuffer schemaMessage) {
    throw new UnsupportedOperationException();
  }

  /** Keeps the message if it is a dictionary batch, which is no write, and says whether it was. */
  public boolean acceptDictionary(ByteBuffer header, ByteBuffer body) {
    throw new UnsupportedOperationException();
  }

  /** Checked rows by ascending bucket, on the heap; empty if the batch has no rows. */
  public List<BucketRows> convert(ByteBuffer batchHeader, ByteBuffer body) {
    throw new UnsupportedOperationException();
  }

  /** All the batches of an IPC stream, as one write. */
  public static List<BucketRows> parseStream(RowSchema schema, byte[] ipcStream) {
    throw new UnsupportedOperationException();
  }
}
