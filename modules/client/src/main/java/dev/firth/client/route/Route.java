package dev.firth.client.route;

import dev.firth.wire.TableRef;
import org.jspecify.annotations.Nullable;

/** One bucket, and its owner as last heard by any client of the group. It is only ever a hint. */
public final class Route {
  private final TableRef table;
  private final int bucket;
  private volatile @Nullable Node owner;

  public Route(TableRef table, int bucket) {
    this.table = table;
    this.bucket = bucket;
  }

  public TableRef table() {
    return table;
  }

  public int bucket() {
    return bucket;
  }

  public @Nullable Node owner() {
    return owner;
  }

  public void learn(@Nullable Node node) {
    // Every ack comes here, from every I/O thread: a needless write would bounce the cache line.
    if (owner != node) {
      owner = node;
    }
  }
}
