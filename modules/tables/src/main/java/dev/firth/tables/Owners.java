package dev.firth.tables;

import dev.firth.tables.head.Evidence;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What tables need to know of bucket ownership. Used on the loop. */
public interface Owners {
  /** This node's present incarnation. */
  Peer self();

  /** The nodes that seem well. It is only advice, and may lack this one. */
  List<Peer> members();

  /** How this node has been doing for the last several seconds. */
  Room room();

  /** Whether work that can wait would now take nothing from writes. */
  default boolean hasRoomForUpkeep() {
    return true;
  }

  /** Whether this node owns no bucket. */
  default boolean isSpare() {
    return false;
  }

  /** Calls a handler that an incarnation registered with {@link #serveLetters}, by the store. */
  CompletableFuture<byte[]> callByLetter(String incarnation, String operation, byte[] request);

  void serveLetters(String operation, Function<byte[], CompletableFuture<byte[]>> handler);

  /**
   * A bucket's owner and tails, by its record. One that has none is given one, or fails as {@link
   * BucketClosed}.
   */
  CompletableFuture<Located> locate(TableRef table, int bucket);

  /**
   * Has this node flush a table's rows up to a time, and tells where those of these buckets that it
   * owns then end. If that takes too long, it tells how far it has come.
   */
  CompletableFuture<Ends> ends(TableRef table, List<Integer> buckets, long cutMs);

  /**
   * Flushes the rows that a silent or earlier owner has logged from some offsets on, and tells
   * where those of these buckets that it owns end. The owner keeps them. Fails if that is better
   * left to its heirs.
   */
  default CompletableFuture<Flushed> flushFor(
      TableRef table, Peer owner, List<Integer> buckets, List<Long> from) {
    return CompletableFuture.completedFuture(new Flushed(List.of(), List.of()));
  }

  /** Whether this incarnation goes on and its heartbeats land. If not, it may have heirs. */
  boolean reachesStore();

  /**
   * Makes sure that no node will ever again acknowledge a write to a table whose head is a
   * tombstone. It must succeed before the table's name is used again. Can be repeated.
   */
  CompletableFuture<Void> close(TableRef table, int buckets);

  /** Sees a doubling that the table's head has begun through to its end. Any number may at once. */
  default CompletableFuture<Void> finishDoubling(TableRef table) {
    return CompletableFuture.completedFuture(null);
  }

  /** Completes once the writers of a table of so many buckets have caught up with its handoffs. */
  default CompletableFuture<Void> awaitWriters(TableRef table, int buckets) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Completes once no owner will take new rows for an earlier revision than the table has now.
   * Fails with {@link dev.firth.wire.ErrorCode#UNAVAILABLE} if that takes longer than a handoff.
   */
  default CompletableFuture<Void> announceRevision(TableRef table) {
    return CompletableFuture.completedFuture(null);
  }

  /** Completes once a revision may be shown, as no owner will take new rows for an earlier one. */
  default CompletableFuture<Void> awaitRevision(TableRef table, int revision) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Whether the committer, an owner or an heir knows of damage that keeps a table's rows from being
   * committed.
   */
  default CompletableFuture<Boolean> stoppedByDamage(
      TableRef table, int buckets, @Nullable Peer committer) {
    return CompletableFuture.completedFuture(false);
  }

  /** For how long this process has run since it was last paused. */
  default long awakeMs() {
    return Long.MAX_VALUE;
  }

  /** The offsets at which the records of a table's buckets say that those last changed hands. */
  default CompletableFuture<List<Evidence>> evidence(TableRef table, int buckets) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Whether it falls to this node to look after something. Two nodes may briefly both think so. */
  boolean tends(String name);

  /** The node that {@link #tends} something, if this one knows of any. */
  default Optional<Peer> tender(String name) {
    return Optional.empty();
  }

  /** The ID of this node's present incarnation, for naming the files that it writes. */
  default String incarnation() {
    return self().id();
  }

  /** Whether an incarnation's record, read after this call, is frozen. That never reverts. */
  CompletableFuture<Boolean> frozen(String incarnation);

  /** What this node believes of an incarnation now. It is only advice, and costs no request. */
  default Condition condition(String incarnation) {
    return Condition.WELL;
  }

  /** The nodes that take over from an incarnation, as far as this one knows. */
  default List<Peer> heirs(String incarnation) {
    return List.of();
  }

  /** Has an incarnation that left a call unanswered looked into. See {@link #condition}. */
  default void doubt(String incarnation) {}

  /** A committer's role passes from a full node to a roomy one. The gap keeps it from bouncing. */
  enum Room {
    ROOMY,
    /** It has little CPU to spare, or has only just started. */
    TIGHT,
    /** It has none, or is leaving. */
    FULL
  }

  /** How another node seems from this one. */
  enum Condition {
    WELL,
    /** It does not answer this node, but has not been seen to stop working on the store. */
    OUT_OF_REACH,
    /** It is gone, frozen or silent on the store, or is not on the roster as this node knows it. */
    UNWELL
  }

  /**
   * Where buckets end: below each offset lie all the shares of that bucket before a time of day.
   *
   * @param flushing whether some of those are on offer, and not yet committed
   */
  record Ends(List<End> ends, long throughMs, boolean flushing) {
    public static final Ends NONE = new Ends(List.of(), 0, false);
  }

  /** Flushes, and where their owner's buckets end before each and after the last. */
  record Flushed(List<Flush> flushes, List<Ends> ends) {}

  /** A bucket's owner, and the earlier ones whose sealed logs may hold rows that the head lacks. */
  record Located(Peer owner, List<Earlier> tails) {}

  /** An earlier owner of a bucket, and the offset at which its rows end. */
  record Earlier(Peer owner, long end) {}

  /** One bucket's offset. */
  record End(int bucket, long offset) {}
}
