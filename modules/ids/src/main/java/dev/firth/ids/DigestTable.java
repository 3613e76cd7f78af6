package dev.firth.ids;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What stays in memory of a {@link Batch} that is evicted early: its free-form IDs and their
 * digests, in about a third of the space. On the store such IDs are scattered, so each repeat would
 * cost a read of every run. A numbered writer's digests lie together there, and are left out.
 */
final class DigestTable {
  static final DigestTable EMPTY = new DigestTable(new long[0], new long[0], new long[0], 0, 0);

  private final long[] highs;
  private final long[] lows;
  private final long[] digests;
  private final int schemaId;
  private final int buckets;

  /** The arrays are parallel, in order of {@code highs}. All digests are of rows in one schema. */
  DigestTable(long[] highs, long[] lows, long[] digests, int schemaId, int buckets) {
    this.highs = highs;
    this.lows = lows;
    this.digests = digests;
    this.schemaId = schemaId;
    this.buckets = buckets;
  }

  /** The ID's digest. Null proves nothing, as the store may still have the ID. */
  @Nullable Digest find(IdKey key) {
    int at = Arrays.binarySearch(highs, key.high());
    return at >= 0 && lows[at] == key.low() ? new Digest(schemaId, digests[at], buckets) : null;
  }

  boolean isEmpty() {
    return highs.length == 0;
  }

  long bytes() {
    return 96 + 3L * Long.BYTES * highs.length;
  }
}
