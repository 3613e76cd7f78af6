package dev.firth.cluster.follow;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.SharedReads;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells whether a follower's offsets were given out in a past that a restore has undone.
 *
 * <p>A stamp names the last stored heartbeat of the node that answered. Node records are never
 * deleted and their counters only rise, so a store that lacks that heartbeat has gone back. Nor
 * does the last heartbeat in a backup count if its node ran on, which {@link Restores} tell.
 *
 * <p>A follower that read after the backup may still be behind it. So a stamp also names the
 * restores' epoch, by which the follower's offsets can be held against the backup's. Used on the
 * loop.
 */
public final class Stamps {
  private static final Pattern TEXT =
      Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})(?:-(1?[0-9]{1,9}))?");

  /** A heartbeat that is on the store. */
  public record Stamp(String incarnation, long counter) {}

  private final Restores restores;
  private final Supplier<Stamp> lastHeartbeat;
  private final SharedReads<String, Optional<NodeRecord>> records;

  /** By incarnation, the highest counter that needs no read of the store. */
  private final Map<String, Long> known = new HashMap<>();

  public Stamps(Storage storage, Restores restores, Supplier<Stamp> lastHeartbeat) {
    this.restores = restores;
    this.lastHeartbeat = lastHeartbeat;
    records =
        new SharedReads<>(
            id ->
                storage
                    .get(NodeRecord.key(id))
                    .thenApply(found -> Stored.parse(found, NodeRecord.class).map(Stored::value)));
  }

  /** The stamp for an answer whose rows have been read. */
  public String now() {
    return now(restores.epoch());
  }

  /**
   * The same for an answer that takes a follower no further than these offsets, in all its buckets.
   * The stamp names the first epoch that had every row below them, since a later restore may know
   * nothing of the epochs after that.
   */
  public String now(UUID table, Map<Integer, Long> offsets) {
    return now(restores.firstEpochWith(table, offsets));
  }

  private String now(int epoch) {
    Stamp own = lastHeartbeat.get();
    known.put(own.incarnation(), Long.MAX_VALUE);
    return own.incarnation() + "-" + own.counter() + "-" + epoch;
  }

  /** Whether the store is a copy from before the stamp. */
  public CompletableFuture<Boolean> isUndone(String text) {
    Matcher parts = parse(text);
    Stamp stamp = new Stamp(parts.group(1), Long.parseLong(parts.group(2)));
    return isKnown(stamp)
        ? CompletableFuture.completedFuture(false)
        : records
            .read(stamp.incarnation())
            .thenApply(
                record -> {
                  if (record.isPresent() && restores.corruptKey().isPresent()) {
                    requireNotLast(record.get(), stamp, restores.corruptKey().get());
                  }
                  record.ifPresent(
                      found -> learn(found, restores.mayHaveCutShort(stamp.incarnation())));
                  return !isKnown(stamp);
                });
  }

  /**
   * The offset below which each bucket of the backup that ended the stamp's epoch still has the
   * rows that were read. It is empty if the restore is not on record, or if the stamp is of release
   * 0.5.0 and has no epoch.
   */
  public Optional<List<Long>> keptBelow(String text, StreamTable table) {
    String epoch = parse(text).group(3);
    return Optional.ofNullable(epoch)
        .flatMap(number -> restores.endsOf(Integer.parseInt(number), table.ref().uuid()))
        .map(
            ends ->
                ends.isEmpty() ? Collections.nCopies(table.firstBuckets(), table.origin()) : ends);
  }

  /** Only a restore's record tells whether its last heartbeat of a node counts. */
  private static void requireNotLast(NodeRecord record, Stamp stamp, String corruptKey) {
    if (stamp.counter() == lastHeartbeat(record)) {
      // A node that runs settles the question with its next heartbeat.
      throw new FirthException(
          record.state() == NodeRecord.State.LIVE ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
          corruptKey
              + " is corrupt, so a restore may have undone this position. Put that object back, or follow the table anew");
    }
  }

  private boolean isKnown(Stamp stamp) {
    return stamp.counter() <= known.getOrDefault(stamp.incarnation(), -1L);
  }

  /** A restore stops every node, so one that beats beside this node has no undone heartbeats. */
  private void learn(NodeRecord record, boolean cutShort) {
    long counter = lastHeartbeat(record) - (cutShort ? 1 : 0);
    if (record.state() == NodeRecord.State.LIVE) {
      known.merge(record.member().id(), counter, (was, is) -> is > was ? Long.MAX_VALUE : was);
    } else {
      known.merge(record.member().id(), counter, Math::max);
    }
  }

  /** A drain ends in one swap that is no heartbeat, and a takeover in two. */
  private static long lastHeartbeat(NodeRecord record) {
    return switch (record.state()) {
      case LIVE -> record.counter();
      case FROZEN -> record.counter() - 1;
      case RETIRED -> record.counter() - (record.progress().draining() ? 1 : 2);
    };
  }

  private static Matcher parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new FirthException(ErrorCode.INVALID, "'stamp' must be the Firth-Stamp of an answer");
    }
    return parts;
  }
}
