package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Checks this node's clock against another node's. A hypervisor can stop all of a machine's clocks,
 * which nothing on that machine can see. The node would then date a write before one that another
 * node had already acknowledged. So a write's date counts only once this node has heard a time that
 * each peer read after the write arrived, since any of them may have been stopped with it.
 *
 * <p>That takes a call to each. For one that does not answer, its heartbeat on the store serves.
 */
final class ClockCheck {
  private static final String ASK = "time";

  private record Waiter(long sinceMs, Set<Member> unheard, CompletableFuture<Void> checked) {}

  private final Context context;
  private final Roster roster;
  private final ClusterClock clock;
  private final Health health;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  ClockCheck(Context context, Roster roster, ClusterClock clock, Health health) {
    this.context = context;
    this.roster = roster;
    this.clock = clock;
    this.health = health;
    context.peers().serve(ASK, _ -> completedFuture(Json.write(clock.time())));
  }

  /** Completes once the clock is at least as late as every live peer's was at this call. */
  CompletableFuture<Void> check() {
    List<Member> asked = roster.successors(context.self()).filter(health::seemsWell).toList();
    Waiter waiter =
        new Waiter(context.loop().nowMs(), new LinkedHashSet<>(asked), new CompletableFuture<>());
    waiters.add(waiter);
    for (Member peer : asked) {
      Futures.on(
          context.peers().call(peer.url(), ASK, new byte[0], Timing.PROBE_TIMEOUT_MS),
          answer -> {
            clock.hear(Json.read(answer, ClusterClock.Time.class), waiter.sinceMs());
            waiter.unheard().remove(peer);
            heard(peer, waiter.sinceMs());
          },
          _ -> health.doubt(peer));
    }
    release();
    return waiter.checked();
  }

  /** Notes that the clock has heard a time which that node read after {@code askedMs}. */
  void heard(Member from, long askedMs) {
    waiters.stream().filter(it -> it.sinceMs() < askedMs).forEach(it -> it.unheard().remove(from));
    release();
  }

  /** Takes in the time of a heartbeat that was sent after a moment. */
  void read(NodeRecord record, long sentAfterMs) {
    if (record.progress().clock() instanceof ClusterClock.Setting setting
        && record.progress().clockBaseMs() instanceof Long baseMs) {
      clock.hear(new ClusterClock.Time(baseMs, setting));
      heard(record.member(), sentAfterMs);
    }
  }

  /** Stops waiting for the nodes that have fallen silent, as those acknowledge nothing. */
  void review() {
    for (Waiter waiter : List.copyOf(waiters)) {
      waiter.unheard().removeIf(peer -> !health.seemsWell(peer));
      if (context.loop().nowMs() - waiter.sinceMs() > Timing.TRIP_MS) {
        List.copyOf(waiter.unheard()).forEach(health::doubt);
      }
    }
    release();
  }

  private void release() {
    while (waiters.peek() instanceof Waiter first && first.unheard().isEmpty()) {
      waiters.remove().checked().complete(null);
    }
  }
}
