package dev.firth.cluster.flush;

import static java.util.Comparator.comparingLong;

import dev.firth.runtime.Loop;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Gives flushes the CPU and the link to the store, by deadline. Threads and connections share those
 * evenly, so the oldest rows are stored soonest if newer ones wait.
 */
final class FlushQueue {
  /**
   * A flush whose rows are this old starts whatever is under way, which may be stuck. The rest of
   * the 10 s is enough for a slow upload and a commit.
   */
  private static final long START_BY_MS = 6_000;

  private record Waiter(long sinceMs, long number, long cost, CompletableFuture<Void> turn) {}

  /** When the total cost of all flushes so far reached a figure. */
  private record Arrival(long atMs, long total) {}

  private final Loop loop;
  private final LongSupplier limit;
  private final Queue<Waiter> waiting =
      new PriorityQueue<>(comparingLong(Waiter::sinceMs).thenComparingLong(Waiter::number));
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private long count;
  private long arrived;
  private long ended;
  private long running;

  /** A flush starts when those under way cost less than the limit. */
  FlushQueue(Loop loop, LongSupplier limit) {
    this.loop = loop;
    this.limit = limit;
  }

  /** Runs a flush in its turn. Its oldest row has been durable since {@code sinceMs}. */
  <T> CompletableFuture<T> run(long cost, long sinceMs, Supplier<CompletableFuture<T>> flush) {
    arrived += cost;
    arrivals.addLast(new Arrival(loop.nowMs(), arrived));
    Waiter waiter = new Waiter(sinceMs, count++, cost, new CompletableFuture<>());
    waiting.add(waiter);
    CompletableFuture<T> result =
        waiter.turn().thenCompose(_ -> flush.get()).whenComplete((_, _) -> end(cost));
    startNext();
    if (!waiter.turn().isDone()) {
      Loop.Timer due = loop.schedule(sinceMs + START_BY_MS - loop.nowMs(), this::startNext);
      var _ = waiter.turn().thenRun(due::cancel);
    }
    return result;
  }

  /**
   * How far the flushes that have ended lag behind those that have arrived. It goes by their total
   * cost, so one flush that has met a slow server counts for no more than its size.
   */
  long delayMs() {
    return arrivals.isEmpty() ? 0 : loop.nowMs() - arrivals.getFirst().atMs();
  }

  void startNext() {
    while (waiting.peek() instanceof Waiter first
        && (running < limit.getAsLong() || loop.nowMs() - first.sinceMs() >= START_BY_MS)) {
      Waiter next = waiting.remove();
      running += next.cost();
      next.turn().complete(null);
    }
  }

  private void end(long cost) {
    running -= cost;
    ended += cost;
    while (!arrivals.isEmpty() && arrivals.getFirst().total() <= ended) {
      arrivals.removeFirst();
    }
    if (!waiting.isEmpty()) {
      loop.execute(this::startNext);
    }
  }
}
