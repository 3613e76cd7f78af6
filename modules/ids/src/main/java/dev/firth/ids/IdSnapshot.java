package dev.firth.ids;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * Names the objects that hold all of a bucket's write IDs below an offset. It is small enough to be
 * kept in a bucket record.
 *
 * @param through the first offset whose write is not included
 */
public record IdSnapshot(long through, List<Run> runs) {
  public static final IdSnapshot EMPTY = new IdSnapshot(0, List.of());

  /** The range of an object that holds the directory of one immutable set of IDs. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Run(String key, long position, long length) {}
}
