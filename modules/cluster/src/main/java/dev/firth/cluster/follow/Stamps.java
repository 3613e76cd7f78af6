package dev.firth.cluster.follow;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.Futures;
import dev.firth.runtime.SharedReads;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a follower's offsets were given out in a past that a restore has undone.
 *
 * <p>A stamp names the last stored heartbeat of the node that answered. Node records are never
 * deleted and their counters only rise, so a store that lacks that heartbeat has gone back. Nor
 * does the last heartbeat in a backup count if its node ran on, which {@link Restores} tell. Used
 * on the loop.
 */
public final class Stamps {
  private static final Pattern TEXT = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})");

  /** A heartbeat that is on the store. */
  public record Stamp(String incarnation, long counter) {}

  private final Storage storage;
  private final Supplier<Stamp> lastHeartbeat;
  private final SharedReads<String, Optional<NodeRecord>> records;

  /** By incarnation, the highest counter that needs no read of the store. */
  private final Map<String, Long> known = new HashMap<>();

  private @Nullable CompletableFuture<Restores> restores;

  public Stamps(Storage storage, Supplier<Stamp> lastHeartbeat) {
    this.storage = storage;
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
    Stamp own = lastHeartbeat.get();
    known.put(own.incarnation(), Long.MAX_VALUE);
    return own.incarnation() + "-" + own.counter();
  }

  /** Fails with {@link ErrorCode#CONFLICT} if the store is a copy from before the stamp. */
  public CompletableFuture<Void> require(@Nullable String text) {
    if (text == null) {
      return Futures.done();
    }
    Stamp stamp = parse(text);
    return isKnown(stamp)
        ? Futures.done()
        : records
            .read(stamp.incarnation())
            .thenAcceptBoth(
                restores(),
                (record, past) -> {
                  if (record.isPresent() && past.corruptKey().isPresent()) {
                    requireNotLast(record.get(), stamp, past.corruptKey().get());
                  }
                  record.ifPresent(
                      found -> learn(found, past.mayHaveCutShort(stamp.incarnation())));
                  if (!isKnown(stamp)) {
                    throw new FirthException(
                        ErrorCode.CONFLICT,
                        "The cluster has gone back to a copy from before this position, whose offsets may now hold other rows. Follow the table anew, from the time of the backup");
                  }
                });
  }

  private CompletableFuture<Restores> restores() {
    if (restores == null || restores.isCompletedExceptionally()) {
      restores = Restores.load(storage);
    }
    return restores;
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

  private static Stamp parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new FirthException(ErrorCode.INVALID, "'stamp' must be the Firth-Stamp of an answer");
    }
    return new Stamp(parts.group(1), Long.parseLong(parts.group(2)));
  }
}
