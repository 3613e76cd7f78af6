package dev.firth.rows;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.firth.wire.RowOrder;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of one write that fall in one bucket, in the order written.
 *
 * @param order that of all the write's rows, or null if these are all
 */
public record BucketRows(int bucket, int rowCount, ByteBuffer bytes, @Nullable RowOrder order) {
  public BucketRows(int bucket, int rowCount, ByteBuffer bytes) {
    this(bucket, rowCount, bytes, null);
  }

  /** All the rows of a write that has some, in the order written. */
  public static ByteBuffer joined(List<BucketRows> parts) {
    return parts.size() == 1
        ? parts.getFirst().bytes
        : requireNonNull(parts.getFirst().order)
            .join(parts.stream().collect(toMap(BucketRows::bucket, BucketRows::bytes)));
  }
}
