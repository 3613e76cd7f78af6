package dev.firth.ids;

import java.util.List;

/**
 * Names the objects that hold all of a bucket's write IDs below an offset. It is small enough to be
 * kept in a bucket record.
 *
 * @param through the first offset whose write is not included
 */
public record IdSnapshot(long through, List<Run> runs) {
  public static final IdSnapshot EMPTY = new IdSnapshot(0, List.of());

  /** An immutable range of an object. */
  public record Run(String key, long position, long length) {}
}
