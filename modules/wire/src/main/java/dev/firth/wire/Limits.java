package dev.firth.wire;

/** Limits that clients and nodes both enforce. */
public final class Limits {
  /** The longest write ID, in UTF-8 bytes. */
  public static final int WRITE_ID_BYTES = 256;

  /** The largest write, both as sent and once encoded. */
  public static final int WRITE_BYTES = 32 << 20;

  /** What a share costs a node beyond its rows, as bytes that would cost the same. Measured. */
  public static final int SHARE_COST_BYTES = 8_000;

  public static final int BUCKETS = 1024;

  /** A node reuses direct buffers whose fixed size is a power of two from here to the next. */
  public static final int LEAST_BLOCK_BYTES = 32 << 10;

  public static final int BLOCK_BYTES = 256 << 10;

  /** The most partitions that one write may fall in. */
  public static final int PARTITIONS = 10_000;

  /** Partitions times columns, which lowers that limit for tables of over 250 columns. */
  public static final int COLUMN_CHUNKS = 250 * PARTITIONS;

  /**
   * A value is copied into its manifest and into every later manifest list. Other engines also put
   * it in file names, and S3 takes no longer name than this.
   */
  public static final int PARTITION_VALUE_BYTES = 1024;

  private Limits() {}

  /** The most partitions in one write to a table that has so many primitive columns. */
  public static int partitions(int columns) {
    return Math.max(1, Math.min(COLUMN_CHUNKS / Math.max(1, columns), PARTITIONS));
  }
}
