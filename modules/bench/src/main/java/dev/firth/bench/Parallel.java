package dev.firth.bench;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;

/** Runs blocking work on virtual threads. */
public final class Parallel {
  private static final int MOST_AT_ONCE = 256;

  /** Work that may fail in any way. */
  public interface Work<T, R> {
    R apply(T item) throws Exception;
  }

  /** Like {@link Work}, with no result. */
  public interface Action<T> {
    void accept(T item) throws Exception;
  }

  private Parallel() {}

  /** The results in the items' order. On a failure the rest is interrupted, and it is thrown. */
  public static <T, R> List<R> map(Collection<T> items, Work<T, R> work) {
    return map(items, MOST_AT_ONCE, work);
  }

  /** Like {@link #map(Collection, Work)}, on at most this many items at a time. */
  public static <T, R> List<R> map(Collection<T> items, int atOnce, Work<T, R> work) {
    Semaphore room = new Semaphore(atOnce);
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<R>> started = new ArrayList<>();
      for (T item : items) {
        room.acquire();
        started.add(
            threads.submit(
                () -> {
                  try {
                    return work.apply(item);
                  } finally {
                    room.release();
                  }
                }));
      }
      List<R> results = new ArrayList<>();
      for (Future<R> result : started) {
        results.add(result.get());
      }
      return results;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted", e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(String.valueOf(e.getCause()), e);
    } finally {
      threads.shutdownNow();
    }
  }

  /** Starts one task, on a thread that does not keep the process alive. */
  public static <R> Future<R> start(Callable<R> task) {
    FutureTask<R> result = new FutureTask<>(task);
    Thread.ofPlatform().daemon().start(result);
    return result;
  }

  public static <T> void forEach(Collection<T> items, Action<T> action) {
    map(
        items,
        item -> {
          action.accept(item);
          return item;
        });
  }
}
