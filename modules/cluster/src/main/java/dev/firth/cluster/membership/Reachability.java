package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Peers;
import dev.firth.store.Stored;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which live nodes cannot be reached from here. One that no other node can reach either is
 * frozen, so that its buckets go where writes need no detour. Several witnesses must all answer and
 * agree, so that the node that is itself cut off, or one side of a split, freezes nobody.
 */
public final class Reachability {
  private static final Logger LOG = LoggerFactory.getLogger(Reachability.class);

  private static final String PING = "ping";
  private static final String TRY = "try-to-reach";
  private static final long PING_TIMEOUT_MS = 2_000;
  private static final long TRY_TIMEOUT_MS = Peers.DIAL_TIMEOUT_MS + 500;
  private static final long PAUSE_MS = 2_000;
  private static final long PING_PAUSE_MS = 250;
  private static final int WITNESSES = 6;

  /** A freeze races with the node's heartbeats. */
  private static final int FREEZE_TRIES = 12;

  private final Context context;
  private final Watcher watcher;
  private final Set<Member> doubted = new HashSet<>();
  private final Set<Member> pinging = new HashSet<>();
  private final Set<Member> checking = new HashSet<>();

  public Reachability(Context context, Watcher watcher) {
    this.context = context;
    this.watcher = watcher;
    context.peers().serve(PING, request -> completedFuture(request));
    context
        .peers()
        .serve(TRY, request -> reaches(Json.read(request, Member.class)).thenApply(Json::write));
  }

  /** Whether a node has been doubted and not reached since, though it seems to be alive. */
  public boolean outOfReach(Member member) {
    return doubted.contains(member) && watcher.seemsWell(member);
  }

  /** Looks into a node that has left a forwarded write unanswered, or is still out of reach. */
  public void doubt(Member member) {
    if (!watcher.seemsWell(member) || !pinging.add(member)) {
      return;
    }
    doubted.removeIf(other -> !watcher.seemsWell(other));
    doubted.add(member);
    CompletableFuture<Boolean> reaches = reaches(member);
    Futures.logFailure(reaches.thenAccept(reached -> pinged(member, reached)), "Pinging");
    if (checking.add(member)) {
      Futures.logFailure(
          reaches
              .thenCombine(othersFail(member), (reached, agreed) -> !reached && agreed)
              .thenCompose(isolated -> isolated ? freeze(member) : Futures.done())
              .whenComplete(
                  (_, _) -> context.life().after(PAUSE_MS, () -> checking.remove(member))),
          "Checking on " + member.name());
    }
  }

  /**
   * Freezes earlier processes at this node's address, which cannot be reached now that this one has
   * it. After a restart of every node, that saves waiting out their silence.
   */
  public CompletableFuture<Void> freezePredecessors(List<Member> members) {
    return Futures.each(
        members.stream()
            .filter(member -> !context.isSelf(member) && member.url().equals(context.self().url()))
            .toList(),
        this::freeze);
  }

  private void pinged(Member member, boolean reached) {
    if (reached) {
      doubted.remove(member);
      pinging.remove(member);
    } else {
      context.life().after(PING_PAUSE_MS, () -> pinging.remove(member));
    }
  }

  private CompletableFuture<Boolean> othersFail(Member member) {
    return Futures.map(watcher.witnesses(member, WITNESSES), witness -> confirms(witness, member))
        .thenApply(agreed -> !agreed.isEmpty() && !agreed.contains(false));
  }

  private CompletableFuture<Boolean> confirms(Member witness, Member member) {
    return context
        .peers()
        .call(witness.url(), TRY, Json.write(member), TRY_TIMEOUT_MS)
        .handle((answer, error) -> error == null && !Json.read(answer, Boolean.class));
  }

  /** A node that answers calls but can be passed no shares is as good as cut off. */
  private CompletableFuture<Boolean> reaches(Member member) {
    CompletableFuture<Boolean> forwards = context.peers().canForward(member.url());
    return context
        .peers()
        .call(member.url(), PING, new byte[0], PING_TIMEOUT_MS)
        .handle((_, error) -> error == null)
        .thenCompose(answered -> answered ? forwards : completedFuture(false));
  }

  private CompletableFuture<Void> freeze(Member member) {
    return NodeRecord.read(context.storage(), member.id())
        .thenCompose(found -> freeze(found, FREEZE_TRIES));
  }

  private CompletableFuture<Void> freeze(Stored<NodeRecord> record, int triesLeft) {
    NodeRecord seen = record.value();
    if (seen.state() != NodeRecord.State.LIVE || triesLeft == 0 || context.life().over()) {
      return Futures.done();
    }
    if (triesLeft == FREEZE_TRIES) {
      LOG.warn("Freezing {}, as no other node can reach it", seen.member().name());
    }
    return NodeRecord.move(
            context.loop(), context.storage(), record, NodeRecord.State.FROZEN, seen.progress())
        .thenCompose(next -> freeze(next, triesLeft - 1));
  }
}
