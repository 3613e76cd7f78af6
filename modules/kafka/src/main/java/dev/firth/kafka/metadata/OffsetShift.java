package dev.firth.kafka.metadata;

import dev.firth.cluster.follow.Restores;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Converts between Kafka's offsets and rows' {@code _offset}s.
 *
 * <p>A restore gives {@code _offset}s out again, and many consumers keep nothing but the number. So
 * Kafka's offset is the row's plus a base that each restore raises, and its size tells which
 * restore it follows. The whole log is shifted, which leaves no gap for a reader to cross.
 * Immutable.
 */
public final class OffsetShift {
  private final Restores restores;

  /** By epoch. */
  private final NavigableMap<Integer, Long> bases;

  /** By base, the last epoch that had it. Restores by release 0.5.0 left the base at 0. */
  private final NavigableMap<Long, Integer> epochs = new TreeMap<>();

  private final long base;

  public OffsetShift(Restores restores) {
    this.restores = restores;
    bases = restores.offsetBases();
    bases.forEach((epoch, itsBase) -> epochs.put(itsBase, epoch));
    base = bases.lastEntry().getValue();
  }

  /** The leader epoch of every partition. */
  public int epoch() {
    return restores.epoch();
  }

  /**
   * The leader epoch that positions in a table carry. A client asks where such an epoch ends
   * without showing its offset, so the answer cannot tell a table from a later one of its name. A
   * table that has a predecessor therefore gives none, and its positions are judged by a Fetch.
   */
  public int epochIn(long origin) {
    return origin == 0 ? epoch() : RecordBatch.NO_PARTITION_LEADER_EPOCH;
  }

  /** A negative number is no offset, and stays as it is. */
  public long toKafka(long rowOffset) {
    return rowOffset < 0 ? rowOffset : base + rowOffset;
  }

  /** Whether an offset's size alone shows that a client got it before the last restore. */
  public boolean isOld(long kafkaOffset) {
    return kafkaOffset >= 0 && kafkaOffset < base;
  }

  /** For an offset that is not {@linkplain #isOld old}. */
  public long toRow(long kafkaOffset) {
    return kafkaOffset < 0 ? kafkaOffset : kafkaOffset - base;
  }

  /**
   * Whether a client got an offset before the last restore. A table's origin may exceed the step
   * from one base to the next, so an old offset may also lie between the base and the first row.
   */
  public boolean isOld(long kafkaOffset, UUID table, long origin) {
    return kafkaOffset >= 0
        && kafkaOffset < base + (base > 0 && restores.broughtBack(table) ? origin : 0);
  }

  /**
   * The row at which a consumer with any position goes on so as to skip nothing. Empty if it must
   * go back to the bucket's earliest row.
   *
   * @param leaderEpoch negative if the position has none
   */
  public OptionalLong resume(
      long kafkaOffset, int leaderEpoch, UUID table, long origin, int bucket) {
    if (kafkaOffset < 0) {
      return OptionalLong.of(kafkaOffset);
    }
    Map.Entry<Long, Integer> bySize = epochs.floorEntry(kafkaOffset);
    long itsBase = bySize.getKey();
    // Only the leader epoch shows a restore that shifted nothing, or one that is not on record.
    int epoch =
        leaderEpoch >= 0 && bases.getOrDefault(leaderEpoch, itsBase) == itsBase
            ? leaderEpoch
            : bySize.getValue();
    return epoch == epoch() && !isOld(kafkaOffset, table, origin)
        ? OptionalLong.of(kafkaOffset - itsBase)
        : restores.resume(epoch, table, origin, bucket, kafkaOffset - itsBase);
  }

  /**
   * Where the rows that a bucket has kept from a leader epoch end, in that epoch's offsets. Empty
   * if it may have kept none.
   */
  public OptionalLong endOf(int leaderEpoch, UUID table, int bucket) {
    return restores
        .endsOf(leaderEpoch, table)
        .map(
            ends ->
                bucket < ends.size()
                    ? OptionalLong.of(ends.get(bucket) + bases.getOrDefault(leaderEpoch, 0L))
                    : OptionalLong.empty())
        .orElse(OptionalLong.of(Long.MAX_VALUE));
  }
}
