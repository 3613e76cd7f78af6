package dev.firth.standin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A loop in real time, for protocol code that talks to real servers. */
final class ThreadLoop implements Loop, AutoCloseable {
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final RandomGenerator random = new SplittableRandom();

  <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> work) {
    return Futures.done().thenComposeAsync(_ -> work.get(), this);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    var scheduled = thread.schedule(task, delayMs, MILLISECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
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

  @Override
  public void close() {
    thread.close();
  }
}
