package dev.firth.cluster.membership;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a process may rejoin after its incarnation has ended. The delay doubles with each
 * failure that closely follows the last, and lasts while the cause does. But a faulty node is
 * better than none, so it rejoins sooner if the rest of the cluster fails.
 */
public final class RejoinBackoff {
  private final Loop loop;
  private final StallMeter stalls;
  private long stayMs;
  private long returnedMs = Watch.NEVER;

  public RejoinBackoff(Loop loop, StallMeter stalls) {
    this.loop = loop;
    this.stalls = stalls;
  }

  /** Completes when the next incarnation may start. It is given the last one's judge. */
  public CompletableFuture<Void> after(Health last) {
    long endedMs = loop.nowMs();
    boolean again = endedMs - returnedMs < Timing.MEMORY_MS;
    // One that gave way waits out its own takeover, so as to have no part in that.
    long leastMs = last.gaveWay() ? Timing.SLOW_TAKEOVER_MS : Timing.TRIP_MS;
    stayMs = Math.clamp(again ? 2 * stayMs : 0, leastMs, Timing.MEMORY_MS);
    long jitterMs = loop.random().nextLong(stayMs / 4);
    return loop.sleep(
            Math.min(stayMs, Timing.SLOW_TAKEOVER_MS) + Math.min(jitterMs, Timing.LATE_MS))
        .thenCompose(_ -> last.selfCheck().cleared())
        .thenCompose(_ -> whileNotNeeded(last, endedMs + stayMs))
        .thenCompose(_ -> whileCutOff(last))
        .thenRun(() -> returnedMs = loop.nowMs());
  }

  /** It would be given buckets again, whose writes would wait for a second takeover. */
  private CompletableFuture<Void> whileCutOff(Health last) {
    return last.cutOff().thenCompose(cut -> cut ? whileCutOff(last) : Futures.done());
  }

  private CompletableFuture<Void> whileNotNeeded(Health last, long untilMs) {
    boolean hindered = last.gaveWay() && (!stalls.smooth() || last.selfCheck().logIsStuck());
    if (loop.nowMs() >= untilMs && !hindered) {
      return Futures.done();
    }
    return last.sample(Health.WITNESSES)
        .thenCompose(
            well ->
                well.isEmpty()
                    ? Futures.done()
                    : loop.sleep(Timing.LATE_MS).thenCompose(_ -> whileNotNeeded(last, untilMs)));
  }
}
