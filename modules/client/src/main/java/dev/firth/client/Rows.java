package dev.firth.client;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import dev.firth.wire.RowOrder;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of one write. They are sent whole.
 *
 * @param parts the rows in one piece, or grouped by bucket
 * @param order how the rows of several parts were interleaved, if that is known. Without it they
 *     count as written part by part, in the order of their buckets. That matters only to a repeat
 *     whose first try was before a doubling.
 * @param source what they were encoded from. Without it, they are refused with {@link
 *     ErrorCode#CONFLICT} if they have a value for a column that has been dropped, or whose name
 *     another has taken.
 */
public record Rows(
    TableLayout layout, List<Part> parts, @Nullable RowOrder order, @Nullable Source source) {
  /** Stands for the bucket of a write's only part, if its rows may fall in any. */
  public static final int ANY_BUCKETS = -1;

  /**
   * The values behind some rows, which are encoded again if the table changes before the answer.
   */
  public interface Source {
    /** The same rows, in the same order, with this source. Throws if they do not fit the layout. */
    Rows encode(TableLayout layout);

    /** About how much memory it takes. */
    long bytes();
  }

  /**
   * The rows of one bucket or of {@link #ANY_BUCKETS}, from position to limit. The bytes must never
   * change.
   */
  public record Part(int bucket, int rowCount, ByteBuffer bytes) {}

  public Rows {
    parts = List.copyOf(parts);
    BitSet seen = new BitSet();
    long bytes = 0;
    for (Part part : parts) {
      boolean any = part.bucket() == ANY_BUCKETS && parts.size() == 1;
      if (!any
          && (part.bucket() < 0 || part.bucket() >= layout.buckets() || seen.get(part.bucket()))) {
        throw new IllegalArgumentException("Bucket " + part.bucket() + " is unknown or repeated");
      } else if (part.rowCount() < 1) {
        throw new IllegalArgumentException("The part for bucket " + part.bucket() + " has no rows");
      }
      seen.set(Math.max(0, part.bucket()));
      bytes += part.bytes().remaining();
    }
    checkSize(bytes);
  }

  public Rows(TableLayout layout, List<Part> parts, @Nullable RowOrder order) {
    this(layout, parts, order, null);
  }

  public Rows(TableLayout layout, List<Part> parts) {
    this(layout, parts, null);
  }

  /**
   * The fast path: rows that the caller has put in the row format, with {@link
   * dev.firth.wire.RowWriter} or otherwise. They are not copied, and only the node checks them. The
   * bucket may be {@link #ANY_BUCKETS}.
   */
  public static Rows encoded(TableLayout layout, int bucket, int rowCount, ByteBuffer bytes) {
    return new Rows(layout, List.of(new Part(bucket, rowCount, bytes)));
  }

  /** As the other, for rows that are grouped by bucket. They are copied into one piece. */
  public static Rows encoded(TableLayout layout, List<Part> parts) {
    return new Rows(layout, parts);
  }

  /** The bucket of all the rows, or {@link #ANY_BUCKETS}. */
  int bucket() {
    return parts.size() == 1 ? parts.get(0).bucket() : ANY_BUCKETS;
  }

  /** All the rows, in one piece. */
  Part joined() {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    int rowCount = parts.stream().mapToInt(Part::rowCount).sum();
    Map<Integer, ByteBuffer> byBucket = new TreeMap<>();
    parts.forEach(part -> byBucket.put(part.bucket(), part.bytes().duplicate()));
    if (order != null) {
      return new Part(ANY_BUCKETS, rowCount, order.join(byBucket));
    }
    ByteBuffer all =
        ByteBuffer.allocate(byBucket.values().stream().mapToInt(ByteBuffer::remaining).sum());
    byBucket.values().forEach(all::put);
    return new Part(ANY_BUCKETS, rowCount, all.flip());
  }

  static void checkSize(long bytes) {
    if (bytes > Limits.WRITE_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A write may hold at most " + Limits.WRITE_BYTES + " bytes");
    }
  }
}
