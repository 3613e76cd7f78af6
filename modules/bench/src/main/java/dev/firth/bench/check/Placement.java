package dev.firth.bench.check;

/** A write's number and the offset of its share's first row, in a long that sorts by offset. */
final class Placement {
  /** Offsets and write numbers are below this. */
  static final long LIMIT = 1L << 31;

  private Placement() {}

  static long of(long offset, long write) {
    return (offset << 32) | write;
  }

  static long offset(long placement) {
    return placement >>> 32;
  }

  static int write(long placement) {
    return (int) placement;
  }
}
