package dev.firth.cluster.directory;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.cluster.log.Tail;
import dev.firth.cluster.time.ClockDate;
import dev.firth.ids.IdSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who owns a bucket, and everything that the owner starts from. A record is replaced by the owner
 * itself, or by a node that has sealed the owner's log. The new one names all the bucket's write
 * IDs, and every row that the head lacks. It is never deleted.
 *
 * @param epoch rises with every swap
 * @param owner null when the last owner left with nobody to hand over to
 * @param closed whether the table has been dropped, which is final
 * @param ids whose {@code through} is the offset that this epoch starts at
 * @param buckets the N by which its keys are chosen, or 0 if it has never been split. The bucket
 *     gets no owner until the table's head has that many.
 * @param tails the rows below this epoch's start that the head may lack, in order
 * @param sinceMs a time of day before which no write of this epoch was acknowledged, or 0
 * @param sinceEra that time's {@link ClockDate#era}
 */
public record BucketRecord(
    int format,
    long epoch,
    String nonce,
    @Nullable Member owner,
    boolean closed,
    IdSnapshot ids,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int buckets,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Tail> tails,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long sinceMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sinceEra) {
  public BucketRecord {
    tails = requireNonNullElse(tails, List.of());
    Records.checkFormat(format);
    requireNonNull(ids);
  }

  /** A record whose earlier rows are all committed. */
  public BucketRecord(
      int format,
      long epoch,
      String nonce,
      @Nullable Member owner,
      boolean closed,
      IdSnapshot ids,
      int buckets) {
    this(format, epoch, nonce, owner, closed, ids, buckets, List.of(), 0, null);
  }

  public ClockDate since() {
    return new ClockDate(sinceMs, sinceEra);
  }

  /** The offset that the head had reached when this was written. */
  public long committedBelow() {
    return tails.isEmpty() ? ids.through() : tails.getFirst().from();
  }

  /** Whether both give a bucket to the same owner, to start from the same place. */
  public boolean sameAs(BucketRecord other) {
    return Objects.equals(owner, other.owner)
        && closed == other.closed
        && ids.equals(other.ids)
        && tails.equals(other.tails)
        && buckets == other.buckets;
  }

  /** The incarnations whose logs may have rows of the bucket that the head lacks. */
  public Stream<Member> holders() {
    return Stream.concat(Stream.ofNullable(owner), tails.stream().map(Tail::writer));
  }

  public boolean ownedBy(Member member) {
    return owner != null && owner.id().equals(member.id());
  }
}
