package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A token bucket whose waiters go by priority. Its rate may be infinite. */
final class Pacer {
  /** The tokens of so long can be saved up. */
  private static final double BURST_S = 0.25;

  /** This share goes to whoever has waited longest, so that no priority starves. */
  private static final double OLDEST_SHARE = 0.125;

  private static final long MIN_TICK_MS = 5;

  /** The rate may rise meanwhile. */
  private static final long MAX_TICK_MS = 250;

  private record Waiter(int cost, long sinceMs, CompletableFuture<Void> turn) {}

  private final Loop loop;

  /** It holds no empty queue. */
  private final Map<Priority, ArrayDeque<Waiter>> waiting = new EnumMap<>(Priority.class);

  private double perSecond;
  private double tokens;
  private long filledMs;
  private double owedToOldest;
  private volatile long waitedMs = Long.MIN_VALUE;

  Pacer(Loop loop, double perSecond) {
    this.loop = loop;
    this.perSecond = perSecond;
    this.tokens = burst();
    this.filledMs = loop.nowMs();
  }

  double rate() {
    return perSecond;
  }

  void setRate(double perSecond) {
    fill();
    this.perSecond = perSecond;
    tokens = Math.min(tokens, burst());
  }

  double burst() {
    return perSecond * BURST_S;
  }

  /** Whether a request has had to wait since then. This may be asked on any thread. */
  boolean waitedSince(long ms) {
    return waitedMs >= ms;
  }

  /**
   * Completes when a request may be sent. A costly one may overdraw the bucket.
   *
   * @param repeat whether it is a further try, which goes ahead of its priority's first tries
   */
  CompletableFuture<Void> take(Priority priority, int cost, boolean repeat) {
    fill();
    if (waiting.isEmpty() && tokens > 0) {
      tokens -= cost;
      return Futures.done();
    }
    if (waiting.isEmpty()) {
      scheduleRelease();
    }
    waitedMs = loop.nowMs();
    Waiter waiter = new Waiter(cost, loop.nowMs(), new CompletableFuture<>());
    ArrayDeque<Waiter> queue = waiting.computeIfAbsent(priority, _ -> new ArrayDeque<>());
    if (repeat) {
      queue.addFirst(waiter);
    } else {
      queue.addLast(waiter);
    }
    return waiter.turn();
  }

  private void fill() {
    long nowMs = loop.nowMs();
    tokens =
        Double.isInfinite(perSecond)
            ? perSecond
            : Math.min(burst(), tokens + perSecond * (nowMs - filledMs) / 1_000);
    filledMs = nowMs;
  }

  private void scheduleRelease() {
    long refilledInMs = (long) Math.ceil(-tokens * 1_000 / perSecond);
    loop.schedule(Math.clamp(refilledInMs, MIN_TICK_MS, MAX_TICK_MS), this::release);
  }

  private void release() {
    fill();
    waitedMs = loop.nowMs();
    ArrayDeque<Waiter> released = new ArrayDeque<>();
    while (!waiting.isEmpty() && tokens > 0) {
      released.add(next());
      tokens -= released.getLast().cost();
    }
    if (!waiting.isEmpty()) {
      scheduleRelease();
    }
    released.forEach(waiter -> waiter.turn().complete(null));
  }

  private Waiter next() {
    boolean oldest = owedToOldest > 0;
    Map.Entry<Priority, ArrayDeque<Waiter>> first =
        oldest
            ? waiting.entrySet().stream()
                .min(Comparator.comparingLong(queue -> queue.getValue().getFirst().sinceMs()))
                .orElseThrow()
            : waiting.entrySet().iterator().next();
    Waiter waiter = first.getValue().removeFirst();
    if (first.getValue().isEmpty()) {
      waiting.remove(first.getKey());
    }
    owedToOldest += waiter.cost() * (oldest ? OLDEST_SHARE - 1 : OLDEST_SHARE);
    return waiter;
  }
}
