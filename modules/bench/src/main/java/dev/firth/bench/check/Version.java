package dev.firth.bench.check;

/**
 * A table version that the catalog offered.
 *
 * @param snapshot its Iceberg snapshot, as JSON
 * @param seen when a reader first had it, or a later one, in microseconds on the run's clock
 */
public record Version(long sequence, String snapshot, long seen) {}
