package dev.firth.importer;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Does blocking work on several items at once. */
final class Parallel {
  interface Action<T> {
    void accept(T item) throws IOException;
  }

  private Parallel() {}

  /** The first failure stops the rest, and is thrown as it was once all have stopped. */
  static <T> void each(List<T> items, int atOnce, Action<T> action) throws IOException {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(atOnce, Thread.ofPlatform().daemon().factory())) {
      CompletionService<T> work = new ExecutorCompletionService<>(threads);
      for (T item : items) {
        var _ =
            work.submit(
                () -> {
                  action.accept(item);
                  return item;
                });
      }
      try {
        for (int i = 0; i < items.size(); i++) {
          work.take().get();
        }
      } finally {
        threads.shutdownNow();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Stopped");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }
}
