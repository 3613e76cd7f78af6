package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks this node's clock against another node's. A hypervisor can stop all of a machine's clocks,
 * which nothing on that machine can see. The node would then date a write before one that another
 * node had already acknowledged. So a write's date counts only once this node has heard a time that
 * a peer read after the write arrived.
 *
 * <p>That takes one call. If the peer does not answer, the next probe of any node serves, or in a
 * network partition a heartbeat on the store.
 */
final class ClockCheck {
  private static final String ASK = "time";

  private record Waiter(long sinceMs, CompletableFuture<Void> checked) {}

  private final Context context;
  private final Roster roster;
  private final ClusterClock clock;
  private final Predicate<Member> seemsWell;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The node that is asked. It stays the same until another answers sooner. */
  private @Nullable Member peer;

  ClockCheck(Context context, Roster roster, Predicate<Member> seemsWell) {
    this.context = context;
    this.roster = roster;
    this.clock = context.clock();
    this.seemsWell = seemsWell;
    context.peers().serve(ASK, _ -> completedFuture(Json.write(clock.time())));
  }

  /** Completes once the clock is at least as late as a peer's was at this call. */
  CompletableFuture<Void> check() {
    Member asked = choosePeer();
    if (asked == null) {
      return Futures.done();
    }
    Waiter waiter = new Waiter(context.loop().nowMs(), new CompletableFuture<>());
    waiters.add(waiter);
    Futures.on(
        context.peers().call(asked.url(), ASK, new byte[0], Timing.PROBE_TIMEOUT_MS),
        answer -> {
          clock.hear(Json.read(answer, ClusterClock.Time.class), waiter.sinceMs());
          releaseWhile(_ -> !waiter.checked().isDone());
        },
        _ -> {});
    return waiter.checked();
  }

  /** Notes that the clock has heard a time which that node read after {@code askedMs}. */
  void heard(Member from, long askedMs) {
    if (waiters.peek() instanceof Waiter first && first.sinceMs() < askedMs) {
      peer = from;
      releaseWhile(waiter -> waiter.sinceMs() < askedMs);
    }
  }

  /** Takes in the time of a heartbeat that was sent after a moment. */
  void read(NodeRecord record, long sentAfterMs) {
    if (record.progress().clock() instanceof ClusterClock.Setting setting
        && record.progress().clockBaseMs() instanceof Long baseMs) {
      clock.hear(new ClusterClock.Time(baseMs, setting));
      heard(record.member(), sentAfterMs);
    }
  }

  /** Ends the waits if every other node has fallen silent, as then none acknowledges anything. */
  void review() {
    if (!waiters.isEmpty() && choosePeer() == null) {
      releaseWhile(_ -> true);
    }
  }

  private @Nullable Member choosePeer() {
    if (peer == null || !seemsWell.test(peer)) {
      peer = roster.successors(context.self()).filter(seemsWell).findFirst().orElse(null);
    }
    return peer;
  }

  private void releaseWhile(Predicate<Waiter> condition) {
    while (waiters.peek() instanceof Waiter first && condition.test(first)) {
      waiters.remove().checked().complete(null);
    }
  }
}
