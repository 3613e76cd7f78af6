package dev.firth.store;

/** How an object is cut into parts, which the store copies side by side. */
public record CopyPlan(long bytes, long partBytes) {
  private static final long WHOLE_BYTES = 1L << 30;
  private static final long PART_BYTES = 256L << 20;
  private static final int MOST_PARTS = 10_000;
  private static final int MOST_AT_ONCE = 16;

  public static CopyPlan of(long bytes) {
    return new CopyPlan(
        bytes,
        bytes <= WHOLE_BYTES
            ? Math.max(1, bytes)
            : Math.max(PART_BYTES, Math.ceilDiv(bytes, MOST_PARTS)));
  }

  public int parts() {
    return (int) Math.max(1, Math.ceilDiv(bytes, partBytes));
  }

  public int atOnce() {
    return Math.min(parts(), MOST_AT_ONCE);
  }

  /** How many requests follow each other. A copy in parts is also begun and completed. */
  public int rounds() {
    return parts() == 1 ? 1 : 2 + Math.ceilDiv(parts(), MOST_AT_ONCE);
  }
}
