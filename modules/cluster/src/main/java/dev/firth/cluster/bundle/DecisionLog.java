package dev.firth.cluster.bundle;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.bundle.Messages.Request;
import dev.firth.cluster.bundle.Messages.Status;
import dev.firth.cluster.bundle.Messages.Verb;
import dev.firth.cluster.membership.Decisions;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.wire.Timeouts;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Numbers this incarnation's bundles across all tables, and keeps their outcomes for its heartbeats
 * to publish.
 *
 * <p>A commit takes effect at once, because heirs would derive the same outcome from the logs. An
 * abort takes effect only once a heartbeat has stored it, because heirs that found every part
 * logged would otherwise commit the bundle.
 */
final class DecisionLog {
  private final Context context;
  private final OwnerLinks links;
  private final Supplier<Decisions> recorded;
  private final NavigableSet<Long> undecided = new TreeSet<>();
  private final NavigableSet<Long> aborted = new TreeSet<>();

  /** The aborts that no owner needs to hear of any more. */
  private final NavigableSet<Long> acknowledged = new TreeSet<>();

  private long next = 1;

  DecisionLog(Context context, OwnerLinks links, Supplier<Decisions> recorded) {
    this.context = context;
    this.links = links;
    this.recorded = recorded;
  }

  long open() {
    undecided.add(next);
    return next++;
  }

  /** Also for a number of which nobody was sent a part. */
  void commit(long bundle) {
    undecided.remove(bundle);
  }

  /** Completes once the abort is on the store, and then tells the owners. */
  CompletableFuture<Void> abort(List<Long> bundles, Collection<Member> owners) {
    bundles.forEach(undecided::remove);
    aborted.addAll(bundles);
    CompletableFuture<Void> stored = new CompletableFuture<>();
    awaitRecorded(bundles, stored);
    Futures.logFailure(
        stored
            .thenCompose(_ -> Futures.each(owners, owner -> tell(owner, bundles)))
            .thenRun(() -> acknowledged.addAll(bundles)),
        "Aborting bundles");
    return stored;
  }

  /** What the next heartbeat says. */
  Decisions current() {
    long below = undecided.isEmpty() ? next : undecided.first();
    // At or above that number, heirs would take a bundle that is not listed for undecided.
    aborted.removeAll(acknowledged.headSet(below));
    acknowledged.headSet(below).clear();
    return next == 1 ? Decisions.NONE : new Decisions(below, List.copyOf(aborted));
  }

  /** Whether the record has the outcome of every bundle. */
  boolean isRecorded() {
    return next == 1 || recorded.get().below() == next;
  }

  private void awaitRecorded(List<Long> bundles, CompletableFuture<Void> stored) {
    if (recorded.get().aborted().containsAll(bundles)) {
      stored.complete(null);
    } else {
      context.life().after(Timing.TRIP_MS / 8, () -> awaitRecorded(bundles, stored));
    }
  }

  private CompletableFuture<Void> tell(Member owner, List<Long> bundles) {
    CompletableFuture<Void> told = new CompletableFuture<>();
    tell(owner, new Request(Verb.ABORT, context.self().id(), bundles), told);
    return told;
  }

  /** An owner that is frozen hears nothing, and its heirs read the record until they retire it. */
  private void tell(Member owner, Request request, CompletableFuture<Void> told) {
    Runnable again =
        () -> context.life().after(Timeouts.OVERDUE_MS, () -> tell(owner, request, told));
    Futures.on(
        links
            .call(owner, request)
            .thenApply(reply -> reply.status() == Status.YES)
            .exceptionallyCompose(
                _ ->
                    NodeRecord.read(context.storage(), owner.id())
                        .thenApply(found -> found.value().state() == NodeRecord.State.RETIRED)),
        done -> {
          if (done) {
            told.complete(null);
          } else {
            again.run();
          }
        },
        _ -> again.run());
  }
}
