package dev.firth.cluster.follow;

import dev.firth.runtime.Gate;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the rows that an owner has in memory for followers, over all its tables. */
final class RowCache {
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

  /** The newest part stays however large it is, or nobody could read it. */
  void put(FollowedPart part, FollowedPart.Rows rows) {
    evict(part);
    while (bytes + rows.bytes() > limit && !oldestFirst.isEmpty()) {
      evict(oldestFirst.getFirst());
    }
    part.rows = rows;
    bytes += rows.bytes();
    oldestFirst.add(part);
  }

  void evict(FollowedPart part) {
    oldestFirst.remove(part);
    bytes -= part.rows.bytes();
    part.rows = FollowedPart.Rows.NONE;
  }
}
