package dev.firth.rows.format;

import java.util.function.Supplier;

/**
 * Converts a write with the faults of 0.4.0, which changed some protobuf values and rescued some
 * rows wrongly. A table remembers the digest of the rows that it stored, so the retry of such a
 * write is recognised only in that form. Rows that are read in this way must never be stored.
 */
public final class LegacyReading {
  private static final ScopedValue<Boolean> ACTIVE = ScopedValue.newInstance();

  private LegacyReading() {}

  /** Runs a conversion on this thread. */
  public static <T> T of(Supplier<T> conversion) {
    return ScopedValue.where(ACTIVE, true).call(conversion::get);
  }

  public static boolean isActive() {
    return ACTIVE.isBound();
  }
}
