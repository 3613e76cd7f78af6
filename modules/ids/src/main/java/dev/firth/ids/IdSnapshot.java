package dev.firth.ids;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names the objects that hold all of a bucket's write IDs below an offset. It is small enough to be
 * kept in a bucket record.
 *
 * @param through the first offset whose write is not included
 * @param recent where the offsets and digests of the last minute's writes are
 */
public record IdSnapshot(
    long through, List<Run> runs, @JsonSetter(nulls = Nulls.AS_EMPTY) List<Details> recent) {
  public static final IdSnapshot EMPTY = new IdSnapshot(0, List.of(), List.of());

  /** The range of an object that holds the directory of one immutable set of IDs. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Run(String key, long position, long length) {}

  /** The range of an object that holds the writes of one checkpoint, made at that time. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Details(String key, int position, int length, int checksum, long wallMs) {}

  /** Every object that the snapshot names. */
  public Stream<String> keys() {
    return Stream.concat(runs.stream().map(Run::key), recent.stream().map(Details::key));
  }
}
