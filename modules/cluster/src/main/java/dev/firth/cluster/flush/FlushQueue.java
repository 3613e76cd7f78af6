package dev.firth.cluster.flush;

import static java.util.Comparator.comparingLong;

import dev.firth.runtime.Loop;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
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

  private record Waiter(
      long sinceMs, long arrivedMs, long number, long cost, CompletableFuture<Void> turn) {}

  private final Loop loop;
  private final LongSupplier limit;
  private final Queue<Waiter> waiting =
      new PriorityQueue<>(comparingLong(Waiter::sinceMs).thenComparingLong(Waiter::number));

  /** The flushes that have neither ended nor been overtaken, in the order in which they came. */
  private final NavigableSet<Waiter> timed = new TreeSet<>(comparingLong(Waiter::number));

  private long count;
  private long running;

  /** A flush starts when those under way cost less than the limit. */
  FlushQueue(Loop loop, LongSupplier limit) {
    this.loop = loop;
    this.limit = limit;
  }

  /** Runs a flush in its turn. Its oldest row has been durable since {@code sinceMs}. */
  <T> CompletableFuture<T> run(long cost, long sinceMs, Supplier<CompletableFuture<T>> flush) {
    Waiter waiter = new Waiter(sinceMs, loop.nowMs(), count++, cost, new CompletableFuture<>());
    waiting.add(waiter);
    timed.add(waiter);
    CompletableFuture<T> result =
        waiter.turn().thenCompose(_ -> flush.get()).whenComplete((_, _) -> end(waiter));
    startNext();
    if (!waiter.turn().isDone()) {
      Loop.Timer due = loop.schedule(sinceMs + START_BY_MS - loop.nowMs(), this::startNext);
      var _ = waiter.turn().thenRun(due::cancel);
    }
    return result;
  }

  /** The cost of the flushes that are under way. */
  long running() {
    return running;
  }

  void startNext() {
    while (waiting.peek() instanceof Waiter first
        && (running < limit.getAsLong() || loop.nowMs() - first.sinceMs() >= START_BY_MS)) {
      Waiter next = waiting.remove();
      running += next.cost();
      next.turn().complete(null);
    }
  }

  /**
   * For how long the oldest flush has been here. One that a later flush of about its size has
   * overtaken does not count: it has met a slow server, which says nothing of this node.
   */
  long waitMs() {
    return timed.isEmpty() ? 0 : loop.nowMs() - timed.first().arrivedMs();
  }

  private void end(Waiter ended) {
    running -= ended.cost();
    timed.headSet(ended, true).removeIf(earlier -> earlier.cost() <= 2 * ended.cost());
    if (!waiting.isEmpty()) {
      loop.execute(this::startNext);
    }
  }
}
