package dev.firth.tables;

import dev.firth.tables.manifest.Entries;
import java.util.List;
import java.util.stream.Stream;

/**
 * Uploaded files that hold exactly the rows of some offset ranges. A version takes a flush whole,
 * and only if every range starts at the head's offset for its bucket.
 *
 * <p>Each share has a time of day that lies between its sending and its acknowledgement.
 *
 * @param ranges an empty one says where an idle bucket of the same owner ends
 * @param oldestAckMs the time of the first share
 * @param throughMs no share in the flush is later than this, and no later share of these buckets is
 *     earlier
 * @param tie the sum of a number for each part of a bundle that it holds. A bundle's numbers are
 *     random and add up to zero, so flushes whose sum is zero hold no bundle in part.
 */
public record Flush(
    List<Range> ranges, List<Entries> files, long oldestAckMs, long throughMs, long tie) {
  private static final long UNDATED = -1;

  /** A flush that holds no part of a bundle. */
  public Flush(List<Range> ranges, List<Entries> files, long oldestAckMs, long throughMs) {
    this(ranges, files, oldestAckMs, throughMs, 0);
  }

  /** The offsets {@code from} up to, but not including, {@code to}. */
  public record Range(int bucket, long from, long to) {
    public boolean idle() {
      return from == to;
    }

    /** Its bucket's offset. Offsets from before a doubling may lack it, and are then behind it. */
    private long in(List<Long> offsets) {
      return bucket < offsets.size() ? offsets.get(bucket) : -1;
    }
  }

  /** The same, with nothing known of its shares' times but that none is later than this one. */
  public Flush undated(long latestMs) {
    return new Flush(ranges, files, UNDATED, latestMs, tie);
  }

  public Flush tiedBy(long sum) {
    return new Flush(ranges, files, oldestAckMs, throughMs, sum);
  }

  /** Whether its times also tell of the shares that are not in it. */
  public boolean dated() {
    return oldestAckMs != UNDATED;
  }

  /** The ranges that have rows. An idle bucket may move on without making the flush stale. */
  public Stream<Range> rows() {
    return ranges.stream().filter(range -> !range.idle());
  }

  public boolean continues(List<Long> offsets) {
    return rows().allMatch(range -> range.in(offsets) == range.from());
  }

  public boolean isBelow(List<Long> offsets) {
    return rows().allMatch(range -> range.in(offsets) >= range.to());
  }

  /** Whether some of its rows lie below the offsets and some do not, so it can never be taken. */
  public boolean isSplitBy(List<Long> offsets) {
    return !isBelow(offsets) && rows().anyMatch(range -> range.in(offsets) > range.from());
  }
}
