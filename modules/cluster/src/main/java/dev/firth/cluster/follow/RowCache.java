package dev.firth.cluster.follow;

import dev.firth.runtime.Gate;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the rows that an owner has in memory for followers, over all its tables. */
final class RowCache {
  /**
   * Beyond this size, rows stay only for {@link #BRIEFLY_MS}, as each garbage collection copies
   * them.
   */
  private static final long SMALL_BYTES = 8 << 20;

  private static final long BRIEFLY_MS = 1_000;

  /** For rows that are being copied from the log's buffers. */
  final Gate copying;

  /** For rows that are being read from the store. */
  final Gate loading;

  private final long limit;
  private final SequencedSet<FollowedPart> oldestFirst = new LinkedHashSet<>();
  private long bytes;

  RowCache(long limit) {
    this.limit = limit;
    this.copying = new Gate(limit / 2);
    this.loading = new Gate(limit / 4);
  }

  long used() {
    return bytes + copying.used() + loading.used();
  }

  /** The newest part stays however large it is, or nobody could read it. */
  void put(FollowedPart part, FollowedPart.Rows rows, long nowMs) {
    evict(part);
    while (!oldestFirst.isEmpty()
        && bytes + rows.bytes()
            > (nowMs - oldestFirst.getFirst().cachedMs < BRIEFLY_MS
                ? limit
                : Math.min(limit, SMALL_BYTES))) {
      evict(oldestFirst.getFirst());
    }
    part.rows = rows;
    part.cachedMs = nowMs;
    bytes += rows.bytes();
    oldestFirst.add(part);
  }

  void evict(FollowedPart part) {
    oldestFirst.remove(part);
    bytes -= part.rows.bytes();
    part.rows = FollowedPart.Rows.NONE;
  }
}
