package dev.firth.client;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/** The encoded rows of one write, split by bucket. */
public record Rows(TableLayout layout, List<Part> parts) {
  /** The rows of one bucket, from position to limit. The bytes must never change. */
  public record Part(int bucket, int rowCount, ByteBuffer bytes) {}

  public Rows {
    parts = List.copyOf(parts);
    BitSet seen = new BitSet();
    long bytes = 0;
    for (Part part : parts) {
      if (part.bucket() < 0 || part.bucket() >= layout.buckets() || seen.get(part.bucket())) {
        throw new IllegalArgumentException("Bucket " + part.bucket() + " is unknown or repeated");
      } else if (part.rowCount() < 1) {
        throw new IllegalArgumentException("The part for bucket " + part.bucket() + " has no rows");
      }
      seen.set(part.bucket());
      bytes += part.bytes().remaining();
    }
    checkSize(bytes);
  }

  /**
   * The fast path: rows that the caller has put in the row format, with {@link
   * dev.firth.wire.RowWriter} or otherwise. They are not copied, and only the node checks them.
   */
  public static Rows encoded(TableLayout layout, int bucket, int rowCount, ByteBuffer bytes) {
    return new Rows(layout, List.of(new Part(bucket, rowCount, bytes)));
  }

  /** As the other, for several buckets. A malformed part does not stop the others. */
  public static Rows encoded(TableLayout layout, List<Part> parts) {
    return new Rows(layout, parts);
  }

  static void checkSize(long bytes) {
    if (bytes > Limits.WRITE_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A write may hold at most " + Limits.WRITE_BYTES + " bytes");
    }
  }
}
