package dev.firth.tables;

import dev.firth.runtime.Timing;
import dev.firth.wire.TableRef;

/**
 * The times of day at which a table's versions are cut. They follow from the table alone, so all
 * its owners agree on them, and different tables do not all flush at once.
 */
public final class Ticks {
  public static final long TICK_MS = Timing.TICK_MS;

  private Ticks() {}

  /** The first tick at or after a time. */
  public static long from(TableRef table, long wallMs) {
    return from(table, wallMs, 1);
  }

  /** The same, counting only every so many ticks. */
  public static long from(TableRef table, long wallMs, int every) {
    return wallMs + Math.floorMod(-wallMs - table.hashCode(), every * TICK_MS);
  }
}
