package dev.firth.tables.replay;

import dev.firth.tables.manifest.EntryFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest tells of a file that a node flushed or, in an erasure's root, merged or copied.
 *
 * @param sequence that of the version which added it
 * @param namedMs the start of the second in which it was named, after all its rows were logged
 * @param offsets those of all its buckets together
 */
record FlushedFile(
    String key, long bytes, long sequence, long namedMs, Bounds buckets, Bounds offsets) {
  static final long MEMORY_BYTES = 250;

  /** The lowest and highest value of a column. */
  record Bounds(long lowest, long highest) {
    static Bounds of(EntryFormat.Bounded entry, int fieldId) {
      return new Bounds(
          number(entry.lowerBounds(), fieldId, 0),
          number(entry.upperBounds(), fieldId, Long.MAX_VALUE));
    }

    boolean overlaps(long from, long to) {
      return lowest < to && highest >= from;
    }

    private static long number(
        @Nullable Map<Integer, ByteBuffer> bounds, int fieldId, long unknown) {
      if (bounds == null || !(bounds.get(fieldId) instanceof ByteBuffer bound)) {
        return unknown;
      }
      bound.order(ByteOrder.LITTLE_ENDIAN);
      return bound.remaining() == Integer.BYTES ? bound.getInt() : bound.getLong();
    }
  }

  /** False if it has no row of the bucket from one offset up to, but not including, the other. */
  boolean mayHold(int bucket, long from, long to) {
    return buckets.overlaps(bucket, bucket + 1L) && offsets.overlaps(from, to);
  }
}
