package dev.firth.imports.pages;

import dev.firth.imports.footer.Misfit;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.parquet.column.values.bloomfilter.XxHash;
import org.apache.parquet.io.api.Binary;

/** Refuses a map that has a key twice. It keeps 8 bytes for each key of one map at a time. */
final class DistinctKeys {
  /** A few bytes of a page can stand for billions of keys. */
  private static final int MOST_KEYS = 1 << 22;

  private static final int PIECE_BYTES = 64 << 10;

  private final String column;
  private final XxHash hash = new XxHash();
  private long[] keys = new long[16];
  private int count;

  DistinctKeys(String column) {
    this.column = column;
  }

  /** Takes a value as {@link ChunkDecoder} hands it over. */
  void add(Object key) {
    if (count == MOST_KEYS) {
      throw new Misfit("column '%s' has a map of over %d entries", column, MOST_KEYS);
    } else if (count == keys.length) {
      keys = Arrays.copyOf(keys, 2 * count);
    }
    keys[count++] =
        switch (key) {
          case Binary bytes -> hashOf(bytes.toByteBuffer());
          case Double real -> Double.doubleToLongBits(real);
          case Long whole -> whole;
          // Each int, float and boolean has a hash code of its own.
          default -> key.hashCode();
        };
  }

  /** XxHash cannot read a mapped page, and a key may be too large to copy to the heap at once. */
  private long hashOf(ByteBuffer key) {
    long sum = 0;
    while (key.hasRemaining()) {
      byte[] piece = new byte[Math.min(key.remaining(), PIECE_BYTES)];
      key.get(piece);
      sum = 31 * sum + hash.hashBytes(piece);
    }
    return sum;
  }

  void endMap() {
    Arrays.sort(keys, 0, count);
    for (int i = 1; i < count; i++) {
      if (keys[i] == keys[i - 1]) {
        throw new Misfit("column '%s' has a map with the same key twice", column);
      }
    }
    count = 0;
  }
}
