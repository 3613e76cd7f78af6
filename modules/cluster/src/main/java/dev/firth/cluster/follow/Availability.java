package dev.firth.cluster.follow;

/**
 * What a bucket's owner says of the row at an offset.
 *
 * @param committedBelow the table's files have every row below this offset
 * @param end all rows below this offset are durable and decided
 * @param bytes about how much the owner has in memory from the row on
 * @param rowBytes about how large the row is
 * @param revision that of the table, as the owner knows it
 * @param buckets likewise
 */
record Availability(
    Place place,
    long committedBelow,
    long end,
    long bytes,
    int rowBytes,
    int revision,
    int buckets) {

  /** Where the row is. */
  enum Place {
    MEMORY,
    FILES,
    /** It has been logged, and the owner could not get it in time. */
    DELAYED,
    /** The bucket has not come so far. */
    NOT_WRITTEN
  }
}
