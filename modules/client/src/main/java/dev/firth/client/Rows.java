package dev.firth.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import dev.firth.wire.RowOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of one write, split by bucket.
 *
 * @param order how the parts' rows were interleaved, if that is known. Without it, a repeat that a
 *     doubling has parted since its first try is refused with {@link ErrorCode#SHARE_PARTED}.
 * @param source what they were encoded from. Without it, they are refused with {@link
 *     ErrorCode#CONFLICT} if they have a value for a column that has been dropped, or whose name
 *     another has taken.
 */
public record Rows(
    TableLayout layout, List<Part> parts, @Nullable RowOrder order, @Nullable Source source) {
  /**
   * The values behind some rows, which are encoded again if the table changes before the answer.
   */
  public interface Source {
    /** The same rows, in the same order, with this source. Throws if they do not fit the layout. */
    Rows encode(TableLayout layout);

    /** About how much memory it takes. */
    long bytes();
  }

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

  public Rows(TableLayout layout, List<Part> parts, @Nullable RowOrder order) {
    this(layout, parts, order, null);
  }

  public Rows(TableLayout layout, List<Part> parts) {
    this(layout, parts, null);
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

  /** The same rows among any N that the table has had, or none if their order is not known. */
  List<Part> among(int buckets) {
    if (buckets >= layout.buckets()) {
      return parts.stream()
          .flatMap(part -> layout.split(part.rowCount(), part.bytes(), buckets).stream())
          .toList();
    } else if (order == null) {
      return List.of();
    }
    List<Part> joined = new ArrayList<>();
    for (var group : parts.stream().collect(groupingBy(p -> p.bucket() % buckets)).entrySet()) {
      List<Part> own = group.getValue();
      joined.add(
          new Part(
              group.getKey(),
              own.stream().mapToInt(Part::rowCount).sum(),
              order.join(own.stream().collect(toMap(Part::bucket, Part::bytes)))));
    }
    return joined;
  }

  static void checkSize(long bytes) {
    if (bytes > Limits.WRITE_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A write may hold at most " + Limits.WRITE_BYTES + " bytes");
    }
  }
}
