package dev.firth.client.route;

import dev.firth.wire.TableRef;

/**
 * Chooses which node coordinates a write of several buckets. Each coordinator calls every owner, so
 * a table's writers share a few coordinators, and more only if their writes are large.
 */
public final class Coordinators {
  private static final int FOR_SMALL_WRITES = 4;
  private static final int FOR_LARGE_WRITES = 16;
  private static final int LARGE_WRITE_BYTES = 128 << 10;

  private Coordinators() {}

  /**
   * The bucket to whose owner the write goes. The candidates are adjacent: buckets are dealt to
   * nodes in turn, so evenly spaced ones could all have the same owner.
   */
  public static int bucket(TableRef table, int buckets, int home, int bytes) {
    int count = bytes < LARGE_WRITE_BYTES ? FOR_SMALL_WRITES : FOR_LARGE_WRITES;
    return Math.floorMod(table.hashCode() + (long) home % count, buckets);
  }
}
