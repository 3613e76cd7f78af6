package dev.firth.tables;

import dev.firth.rows.StreamLayout;
import dev.firth.wire.TableRef;
import java.util.List;

/**
 * A streaming table as one head described it. Immutable, and safe for any thread.
 *
 * @param dataPrefix the key prefix, ending in a slash, under which its flushed files go
 * @param committed for each bucket, the first offset that the head does not hold
 */
public record StreamTable(
    TableRef ref, StreamLayout layout, String dataPrefix, List<Long> committed) {
  /** A table with fewer buckets is taken to be quiet, and starts on one node. */
  public static final int SPREAD_FROM_BUCKETS = 16;
}
