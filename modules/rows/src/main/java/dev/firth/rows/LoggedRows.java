package dev.firth.rows;

import java.nio.ByteBuffer;

/** One share's encoded rows, with the place that the log gave them. */
public record LoggedRows(int bucket, long offset, int rowCount, int schemaId, ByteBuffer bytes) {
  /** Rounded up. The share must have a row. */
  int meanRowBytes() {
    return Math.ceilDiv(bytes.remaining(), rowCount);
  }
}
