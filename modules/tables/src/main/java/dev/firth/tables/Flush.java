package dev.firth.tables;

import dev.firth.tables.manifest.Entries;
import java.util.List;

/**
 * Uploaded files that hold exactly the rows of some offset ranges. A version takes a flush whole,
 * and only if every range starts at the head's offset for its bucket.
 *
 * @param oldestAckMs the wall time at which the oldest of the rows was logged
 * @param throughMs the wall time before which everything acknowledged for these buckets is in this
 *     flush or an earlier one
 */
public record Flush(List<Range> ranges, List<Entries> files, long oldestAckMs, long throughMs) {
  /** The offsets {@code from} up to, but not including, {@code to}. */
  public record Range(int bucket, long from, long to) {}
}
