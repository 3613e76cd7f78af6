package dev.firth.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.tables.Membership;
import dev.firth.tables.Peer;
import dev.firth.wire.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Who should be a table's next committer. Nodes are ranked by a hash of table and node, so nodes
 * whose rosters differ a little still agree on the first, and each table has an order of its own.
 */
final class Candidates {
  private static final String PROBE = "tables.probe";

  /** With a tenth of the nodes dead, this many are all dead for one table in ten thousand. */
  private static final int PROBED = 4;

  private record Answer(Membership.Room room) {}

  private record Probe(Peer peer, CompletableFuture<Answer> answer) {}

  private final Loop loop;
  private final Membership owners;
  private final Peers peers;

  Candidates(Context context, Peers peers) {
    this.loop = context.loop();
    this.owners = context.owners();
    this.peers = peers;
    peers.serve(
        PROBE,
        _ ->
            owners.reachesStore()
                ? completedFuture(Json.write(new Answer(owners.room())))
                : failedFuture(Refusals.outOfTouch()));
  }

  /** The nodes that seem well, best first. */
  List<Peer> order(TableName table) {
    return owners.members().stream()
        .map(peer -> Map.entry(UUID.nameUUIDFromBytes((table + peer.id()).getBytes(UTF_8)), peer))
        .sorted(Comparator.comparing(Map.Entry::getKey))
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * Of the first few nodes in order, the first that has room, or else that answers. If none does,
   * this node is cut off, and others may be. It then chooses itself, after a wait in which any that
   * rank well above it can name themselves in the head.
   */
  CompletableFuture<Peer> successor(TableName table, Set<String> passedOver) {
    Peer self = owners.self();
    List<Peer> order = order(table).stream().filter(p -> !passedOver.contains(p.id())).toList();
    int rank = Math.max(0, order.indexOf(self));
    int doublings = Integer.SIZE - Integer.numberOfLeadingZeros(rank / PROBED);
    List<Probe> probes = probe(order);
    return first(probes, Membership.Room.ROOMY)
        .thenCompose(
            roomy ->
                roomy.isPresent() ? completedFuture(roomy) : first(probes, Membership.Room.FULL))
        .thenCompose(
            found ->
                found.isPresent()
                    ? completedFuture(found.get())
                    : loop.sleep(doublings * 2L * Timing.TRIP_MS).thenApply(_ -> self));
  }

  /** One of the first few nodes in order that has room to spare. */
  CompletableFuture<Optional<Peer>> withRoom(TableName table) {
    return first(probe(order(table)), Membership.Room.ROOMY);
  }

  private static CompletableFuture<Optional<Peer>> first(
      List<Probe> probes, Membership.Room worst) {
    CompletableFuture<Optional<Peer>> first = completedFuture(Optional.empty());
    for (Probe probe : probes) {
      CompletableFuture<Optional<Peer>> fit =
          probe
              .answer()
              .handle((answer, error) -> error == null && answer.room().compareTo(worst) <= 0)
              .thenApply(fits -> fits ? Optional.of(probe.peer()) : Optional.empty());
      first = first.thenCompose(found -> found.isPresent() ? completedFuture(found) : fit);
    }
    return first;
  }

  /** Asks the first few all at once. Once another node has answered, the rest get a trip more. */
  private List<Probe> probe(List<Peer> order) {
    List<Probe> probes =
        order.stream()
            .filter(peer -> owners.condition(peer.id()) != Membership.Condition.OUT_OF_REACH)
            .limit(PROBED)
            .map(peer -> new Probe(peer, probe(peer).copy()))
            .toList();
    Runnable giveUp = () -> probes.forEach(probe -> probe.answer().cancel(false));
    for (Probe probe : probes) {
      if (!probe.peer().equals(owners.self())) {
        Futures.on(probe.answer(), _ -> loop.schedule(Timing.TRIP_MS, giveUp), _ -> {});
      }
    }
    return probes;
  }

  private CompletableFuture<Answer> probe(Peer peer) {
    return peer.equals(owners.self())
        ? completedFuture(new Answer(owners.room()))
        : peers
            .call(peer.url(), PROBE, new byte[0], Timing.CALL_MS)
            .thenApply(reply -> Json.read(reply, Answer.class))
            .exceptionallyCompose(
                error -> {
                  owners.doubt(peer.id());
                  return failedFuture(error);
                });
  }
}
