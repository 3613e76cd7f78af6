package dev.firth.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets work start, in the order asked, while the weights of the running work fit a limit. */
public final class Gate {
  private record Waiter(long weight, CompletableFuture<Void> turn) {}

  private final ArrayDeque<Waiter> waiting = new ArrayDeque<>();
  private long limit;
  private long used;
  private boolean admitting;

  public Gate(long limit) {
    this.limit = limit;
  }

  public long limit() {
    return limit;
  }

  public long used() {
    return used;
  }

  public void setLimit(long limit) {
    this.limit = limit;
    admit();
  }

  /** Runs the work when there is room. Work heavier than the limit runs alone. */
  public <T> CompletableFuture<T> run(long weight, Supplier<CompletableFuture<T>> work) {
    return acquire(weight).thenCompose(_ -> work.get()).whenComplete((_, _) -> release(weight));
  }

  /** Takes room when there is some, for a caller that will release it, perhaps in parts. */
  public CompletableFuture<Void> acquire(long weight) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.addLast(new Waiter(weight, turn));
    admit();
    return turn;
  }

  /** Counts work that is under way already, so that other work waits for its end. */
  public <T> CompletableFuture<T> count(long weight, CompletableFuture<T> work) {
    used += weight;
    return work.whenComplete((_, _) -> release(weight));
  }

  /** Whether work of this weight would start at once. */
  public boolean admits(long weight) {
    return waiting.isEmpty() && fits(weight);
  }

  private boolean fits(long weight) {
    return used == 0 || used + weight <= limit;
  }

  public void release(long weight) {
    used -= weight;
    admit();
  }

  /** Work that ends at once comes back here, and a long queue must not become a deep stack. */
  private void admit() {
    if (admitting) {
      return;
    }
    admitting = true;
    while (!waiting.isEmpty() && fits(waiting.getFirst().weight())) {
      Waiter next = waiting.removeFirst();
      used += next.weight();
      next.turn().complete(null);
    }
    admitting = false;
  }
}
