package dev.firth.imports;

import dev.firth.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs at most so many actions at once, in the order offered. Callers bound what they offer. */
final class Lanes {
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int free;
  private boolean starting;

  Lanes(int count) {
    free = count;
  }

  <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    waiting.add(
        () ->
            Futures.pipe(
                Futures.done().thenCompose(_ -> action.get()).whenComplete((_, _) -> release()),
                result));
    startWaiting();
    return result;
  }

  private void release() {
    free++;
    startWaiting();
  }

  /** An action that ends at once comes back here, so a long queue must not become a deep stack. */
  private void startWaiting() {
    if (starting) {
      return;
    }
    starting = true;
    while (free > 0 && !waiting.isEmpty()) {
      free--;
      waiting.remove().run();
    }
    starting = false;
  }
}
