package dev.firth.sim.check;

import dev.firth.wire.BucketHash;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One write to one bucket, and what has become of it. */
public final class Write {
  public static final int MAX_ROWS = 4;

  final History history;
  final String id;
  final long serial;
  final int rowCount;
  final @Nullable Write previous;
  long sentMs = -1;
  long sentWallMs;
  boolean loggedAfterDrop;
  boolean erasable;
  boolean erased;
  boolean sentAfterReplacement;
  long ackedMs = -1;
  long ackedWallMs;
  long offset = -1;
  long epoch;

  /** The sendings that may have logged it. Any other is a repeat. */
  Set<Long> firstSendings = new HashSet<>();

  /** Which rows of the original write it has, and their keys. */
  private final int[] originals;

  private final long[] keys;

  /** Its lower and upper halves once its bucket is split, of which one may have no rows. */
  List<Write> halves = List.of();

  /** The shares that no version may lack if it has this one, itself among them. */
  List<Write> siblings = List.of();

  /** The shares of another write under the same ID, of which only one may be taken. */
  List<Write> rivals = List.of();

  /** The epoch that closed its bucket. */
  long splitEpoch;

  /** Whether it is half of a write that was logged before the split. */
  boolean inherited;

  Write(
      History history,
      String id,
      long serial,
      int[] originals,
      long[] keys,
      @Nullable Write previous) {
    this.originals = originals;
    this.keys = keys;
    this.history = history;
    this.id = id;
    this.serial = serial;
    this.rowCount = originals.length;
    this.previous = previous;
  }

  public String id() {
    return id;
  }

  public void goesWith(List<Write> all) {
    siblings = all;
    halves.forEach(half -> half.goesWith(all));
  }

  /** Says, before it is committed, that an erasure may remove its rows from any version. */
  public void mayBeErased() {
    erasable = true;
  }

  /** Says that its erasure has been reported as done, so no follower may get its rows. */
  public void wasErased() {
    erased = true;
  }

  public int rowCount() {
    return rowCount;
  }

  /** What the column {@code value} holds in one of its rows. No other row has the same. */
  public long value(int row) {
    return serial * MAX_ROWS + originals[row];
  }

  public long key(int row) {
    return keys[row];
  }

  public void racesWith(List<Write> others) {
    rivals = others;
  }

  /** The same for all shares and halves of one write. */
  long origin() {
    return siblings.isEmpty() ? serial : siblings.getFirst().serial;
  }

  public int bucketOf(int row, int buckets) {
    return BucketHash.bucket(BucketHash.ofLong(keys[row]), buckets);
  }

  /** Its rows as they fall among the buckets that the store has now. */
  public Stream<Write> pieces() {
    return halves.isEmpty()
        ? Stream.of(this)
        : halves.stream().filter(half -> half.rowCount > 0).flatMap(Write::pieces);
  }

  public int bucket() {
    return history.bucket;
  }

  public boolean isSplit() {
    return !halves.isEmpty();
  }

  /** The lower (0) or upper (1) half, once its bucket has been split. */
  public Write half(int which) {
    return halves.get(which);
  }

  /** Its rows that fall in a bucket that has just been split from its own. */
  Write rowsFor(History half, int buckets, @Nullable Write after) {
    int[] own =
        IntStream.range(0, rowCount).filter(row -> bucketOf(row, buckets) == half.bucket).toArray();
    Write part =
        new Write(
            half,
            id,
            serial,
            IntStream.of(own).map(row -> originals[row]).toArray(),
            IntStream.of(own).mapToLong(row -> keys[row]).toArray(),
            after);
    part.firstSendings = firstSendings;
    part.siblings = siblings;
    part.sentMs = sentMs;
    part.sentWallMs = sentWallMs;
    part.sentAfterReplacement = sentAfterReplacement;
    part.inherited = durable();
    part.offset = offset;
    return part;
  }

  public boolean acknowledged() {
    return ackedMs >= 0 || inHalves(Write::acknowledged);
  }

  public boolean durable() {
    return offset >= 0;
  }

  public boolean visible() {
    return durable() ? offset < history.committed : inHalves(Write::visible);
  }

  private boolean inHalves(Predicate<Write> holds) {
    return !halves.isEmpty() && halves.stream().allMatch(h -> h.rowCount == 0 || holds.test(h));
  }

  @Override
  public String toString() {
    return "write " + id + " of " + history;
  }
}
