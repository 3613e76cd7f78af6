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
 * @param digests those of all writes, except the ones that were stored before digests were
 * @param sha256Only false if an earlier release may have stored some of the IDs, by its own hash
 * @param homed false if a release up to 0.3.0 has stored some of the IDs, and so not in their homes
 */
public record IdSnapshot(
    long through,
    List<Run> runs,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Details> recent,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Digests> digests,
    boolean sha256Only,
    boolean homed) {
  public static final IdSnapshot EMPTY = emptyAt(0);

  public IdSnapshot {
    sha256Only |= runs.isEmpty();
    homed |= runs.isEmpty();
  }

  /** That of a bucket which begins at this offset. */
  public static IdSnapshot emptyAt(long offset) {
    return new IdSnapshot(offset, List.of(), List.of(), List.of(), true, true);
  }

  /** The range of an object that holds the directory of one immutable set of IDs. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Run(String key, long position, long length) {}

  /**
   * The range of an object that holds the writes of one checkpoint, made at that time, and the
   * {@link Digest#buckets} of them all.
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Details(
      String key, int position, int length, int checksum, long wallMs, int buckets) {
    Details closedUnder(int count) {
      return buckets == 0 ? new Details(key, position, length, checksum, wallMs, count) : this;
    }
  }

  /** A run of digests, the size of its blocks, and the {@link Digest#buckets} of them all. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Digests(Run directory, long bytes, int buckets) {
    Digests closedUnder(int count) {
      return buckets == 0 ? new Digests(directory, bytes, count) : this;
    }
  }

  /**
   * What both halves of one of so many buckets start from. A half sees only its own rows of a
   * retry, so it must know which offsets and digests are of a wider bucket's rows.
   */
  public IdSnapshot forHalves(int buckets) {
    List<Digests> inherited = digests.stream().map(run -> run.closedUnder(buckets)).toList();
    List<Details> details = recent.stream().map(some -> some.closedUnder(buckets)).toList();
    return new IdSnapshot(through, runs, details, inherited, sha256Only, homed);
  }

  /** Every object that the snapshot names. */
  public Stream<String> keys() {
    Stream<Run> all = Stream.concat(runs.stream(), digests.stream().map(Digests::directory));
    return Stream.concat(all.map(Run::key), recent.stream().map(Details::key));
  }
}
