package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Peers;
import dev.firth.store.Stored;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Freezes a node that still reaches the store but that no other node can reach, since its
 * heartbeats would otherwise keep buckets that nobody can write to. Several witnesses must all
 * answer and agree, so that the node that is itself cut off, or one side of a split, freezes
 * nobody.
 */
public final class Reachability {
  private static final Logger LOG = LoggerFactory.getLogger(Reachability.class);

  private static final String PING = "ping";
  private static final String TRY = "try-to-reach";
  private static final long PING_TIMEOUT_MS = 2_000;
  private static final long TRY_TIMEOUT_MS = Peers.DIAL_TIMEOUT_MS + 500;
  private static final long PAUSE_MS = 2_000;
  private static final int WITNESSES = 6;

  /** A freeze races with the node's heartbeats. */
  private static final int FREEZE_TRIES = 12;

  private final Context context;
  private final Watcher watcher;
  private final Set<Member> checking = new HashSet<>();

  public Reachability(Context context, Watcher watcher) {
    this.context = context;
    this.watcher = watcher;
    context.peers().serve(PING, request -> completedFuture(request));
    context
        .peers()
        .serve(TRY, request -> reaches(Json.read(request, Member.class)).thenApply(Json::write));
  }

  /** Looks into a node that has left a forwarded write unanswered. */
  public void doubt(Member member) {
    if (watcher.seemsWell(member) && checking.add(member)) {
      Futures.logFailure(
          isolated(member)
              .thenCompose(is -> is ? freeze(member) : Futures.done())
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

  private CompletableFuture<Boolean> isolated(Member member) {
    List<Member> others = new ArrayList<>(watcher.healthy());
    others.removeIf(other -> context.isSelf(other) || other.url().equals(member.url()));
    Collections.shuffle(others, context.loop().random());
    List<Member> witnesses = others.stream().limit(WITNESSES).toList();
    if (witnesses.isEmpty()) {
      return completedFuture(false);
    }
    return Futures.map(witnesses, witness -> confirms(witness, member))
        .thenCombine(reaches(member), (agreed, reached) -> !reached && !agreed.contains(false));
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
        .thenCompose(found -> freeze(found.orElseThrow(), FREEZE_TRIES));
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
