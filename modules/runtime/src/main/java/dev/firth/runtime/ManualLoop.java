package dev.firth.runtime;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A loop whose clock moves only when it is told to, for tests of protocol code. */
public final class ManualLoop implements Loop {
  private static final long START_WALL_MS = 1_800_000_000_000L;
  private static final long PATIENCE_MS = 600_000;

  private record Task(long dueMs, long order, Runnable action) {}

  private final TreeSet<Task> tasks =
      new TreeSet<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::order));
  private final RandomGenerator random;
  private long startWallMs;
  private long nowMs;
  private long scheduled;

  public ManualLoop(long seed) {
    this(seed, START_WALL_MS);
  }

  public ManualLoop(long seed, long startWallMs) {
    this.startWallMs = startWallMs;
    random = new SplittableRandom(seed);
  }

  /** Runs everything that falls due in the next {@code ms}. */
  public void advance(long ms) {
    long endMs = nowMs + ms;
    while (runNext(endMs)) {}
    nowMs = endMs;
  }

  /** Runs tasks until the future completes, and returns its value or throws its failure. */
  public <T> T await(CompletableFuture<T> future) {
    long endMs = nowMs + PATIENCE_MS;
    while (!future.isDone()) {
      if (!runNext(endMs)) {
        throw new IllegalStateException("The future did not complete");
      }
    }
    if (future.isCompletedExceptionally() && future.exceptionNow() instanceof RuntimeException e) {
      throw e;
    }
    return future.join();
  }

  private boolean runNext(long endMs) {
    if (tasks.isEmpty() || tasks.first().dueMs() > endMs) {
      return false;
    }
    Task task = tasks.removeFirst();
    nowMs = task.dueMs();
    task.action().run();
    return true;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable action) {
    Task task = new Task(nowMs + Math.max(0, delayMs), scheduled++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public long wallMs() {
    return startWallMs + nowMs;
  }

  /** Sets the time of day forward or back. The monotonic clock and the timers do not move. */
  public void stepWallClock(long ms) {
    startWallMs += ms;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public <T> CompletableFuture<T> compute(Callable<T> work) {
    return Futures.callOn(this, work);
  }

  @Override
  public <T> CompletableFuture<T> background(Callable<T> work) {
    return compute(work);
  }
}
