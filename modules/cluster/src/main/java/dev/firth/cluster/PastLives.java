package dev.firth.cluster;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.store.Storage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Timeouts;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tracks this process's earlier incarnations that logged rows. A drain waits until they are all
 * retired, because until then rows that they acknowledged may be uncommitted.
 */
final class PastLives {
  private final Loop loop;
  private final Storage storage;
  private final Set<String> unretired = new LinkedHashSet<>();

  /** When each acknowledged the oldest write that was invisible at its end. */
  private final Map<Member, Long> invisibleSinceMs = new HashMap<>();

  PastLives(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  void ended(Member incarnation) {
    // Those that are retired by now are forgotten, so that the set stays small.
    var _ = review();
    unretired.add(incarnation.id());
  }

  /** Takes over the age of invisible writes from an incarnation's last status. */
  void inherit(NodeStatus last) {
    if (last.oldestInvisibleMs() > oldestInvisibleMs(last.members())) {
      invisibleSinceMs.put(last.self(), loop.nowMs() - last.oldestInvisibleMs());
    }
  }

  /** It counts until the roster, which is empty while it is not known, lacks its incarnation. */
  long oldestInvisibleMs(List<Member> roster) {
    if (!roster.isEmpty()) {
      invisibleSinceMs.keySet().retainAll(roster);
    }
    return invisibleSinceMs.values().stream().mapToLong(ms -> loop.nowMs() - ms).max().orElse(0);
  }

  /** Completes when all of them are retired, or when a handoff's time is up. */
  CompletableFuture<Void> awaitRetired() {
    return unretired.isEmpty()
        ? Futures.done()
        : Futures.within(
                loop, Timeouts.HANDOFF_MS, "A takeover", await(loop.nowMs() + Timeouts.HANDOFF_MS))
            .exceptionally(_ -> null);
  }

  void requireNone() {
    if (!unretired.isEmpty()) {
      throw new FirthException(
          ErrorCode.UNAVAILABLE,
          "The node was out of service, and its buckets have not been taken over. The rows that it"
              + " acknowledged stay in its log until another node does that.");
    }
  }

  private CompletableFuture<Void> await(long untilMs) {
    return review()
        .thenCompose(
            _ ->
                unretired.isEmpty() || loop.nowMs() >= untilMs
                    ? Futures.done()
                    : loop.sleep(Timing.TRIP_MS).thenCompose(_ -> await(untilMs)));
  }

  private CompletableFuture<Void> review() {
    return Futures.each(
        List.copyOf(unretired),
        id ->
            NodeRecord.read(storage, id)
                .thenApply(
                    found ->
                        found.value().state() == NodeRecord.State.RETIRED && unretired.remove(id))
                .exceptionally(_ -> false));
  }
}
