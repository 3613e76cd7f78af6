package dev.firth.rows;

import dev.firth.wire.RowOrder;
import java.nio.ByteBuffer;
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
}
