package dev.firth.cluster.membership;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.store.Stored;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers "is this node well?" for routing, commits, placement and takeover alike. Its answers are
 * advice: who owns a bucket is settled on the store alone.
 */
public final class Health {
  /** A node that may be given buckets, with what it has just said of itself. */
  public record Peer(Member member, Progress progress) {}

  private final Context context;
  private final Watcher watcher;
  private final Reachability reachability;

  public Health(Context context, Watcher watcher, Reachability reachability) {
    this.context = context;
    this.watcher = watcher;
    this.reachability = reachability;
  }

  /** Whether a node is on the roster, with nothing seen against it. */
  public boolean seemsWell(Member member) {
    return watcher.seemsWell(member);
  }

  /** Whether a node has been seen to be gone, frozen, or to miss a heartbeat. */
  public boolean suspect(Member member) {
    return watcher.suspect(member);
  }

  public boolean retired(Member member) {
    return watcher.retired(member);
  }

  /** Whether a node has been doubted and not reached since, though it seems to be alive. */
  public boolean outOfReach(Member member) {
    return reachability.outOfReach(member);
  }

  /** Looks into a node that has left a request unanswered. Calling it often costs no more. */
  public void doubt(Member member) {
    reachability.doubt(member);
  }

  /** Whether a node that this one watches is being replaced, or may be soon. */
  public boolean recovering() {
    return watcher.watches().stream().anyMatch(watch -> suspect(watch.member()));
  }

  /** The members that may be given buckets, by name. */
  public List<Member> healthy() {
    return watcher.healthy();
  }

  /** Asks up to so many other healthy nodes, drawn at random, how they are doing. */
  public CompletableFuture<List<Peer>> sample(int most) {
    return Futures.map(
            watcher.witnesses(context.self(), most),
            member -> NodeRecord.read(context.storage(), member.id()))
        .thenApply(
            records ->
                records.stream()
                    .map(Stored::value)
                    .filter(r -> r.state() == NodeRecord.State.LIVE && !r.progress().draining())
                    .map(r -> new Peer(r.member(), r.progress()))
                    .toList());
  }
}
