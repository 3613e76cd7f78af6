package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells from their heartbeats on the store whether nodes have stopped. */
public final class Liveness {
  private Liveness() {}

  /** One of the members that still beats, if any does. A spare may be silent for seconds. */
  public static CompletableFuture<Optional<Member>> firstHeard(
      Loop loop, Storage storage, List<Member> members) {
    return live(storage, members)
        .thenCompose(
            before ->
                heardWithin(loop, storage, before, Timing.SILENT_MS)
                    .thenCompose(
                        heard ->
                            heard.isPresent()
                                ? completedFuture(heard)
                                : heardWithin(loop, storage, before, Timing.SPARE_BEAT_MS)));
  }

  /**
   * The records of those that have neither left nor been taken over. A damaged record is left out:
   * its node cannot swap it, and so has stopped beating.
   */
  public static CompletableFuture<List<Stored<NodeRecord>>> live(
      Storage storage, List<Member> members) {
    return Futures.map(members, member -> readable(storage, member))
        .thenApply(
            all ->
                all.stream()
                    .flatMap(Optional::stream)
                    .filter(record -> record.value().state() == NodeRecord.State.LIVE)
                    .toList());
  }

  private static CompletableFuture<Optional<Stored<NodeRecord>>> readable(
      Storage storage, Member member) {
    return NodeRecord.read(storage, member.id())
        .thenApply(Optional::of)
        .exceptionallyCompose(
            Futures.catching(DamagedException.class, _ -> completedFuture(Optional.empty())));
  }

  private static CompletableFuture<Optional<Member>> heardWithin(
      Loop loop, Storage storage, List<Stored<NodeRecord>> before, long waitMs) {
    if (before.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    return loop.sleep(waitMs)
        .thenCompose(_ -> live(storage, before.stream().map(old -> old.value().member()).toList()))
        .thenApply(
            after ->
                after.stream()
                    .filter(record -> !before.contains(record))
                    .map(record -> record.value().member())
                    .findFirst());
  }
}
