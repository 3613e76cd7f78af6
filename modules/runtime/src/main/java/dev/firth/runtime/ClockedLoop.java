package dev.firth.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A loop with another time of day than its machine's. */
public final class ClockedLoop implements Loop {
  private final Loop loop;
  private final LongSupplier wallMs;

  public ClockedLoop(Loop loop, LongSupplier wallMs) {
    this.loop = loop;
    this.wallMs = wallMs;
  }

  @Override
  public long wallMs() {
    return wallMs.getAsLong();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void admit(Runnable task) {
    loop.admit(task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    return loop.schedule(delayMs, task);
  }

  @Override
  public long nowMs() {
    return loop.nowMs();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public int scale() {
    return loop.scale();
  }

  @Override
  public <T> CompletableFuture<T> compute(Callable<T> work) {
    return loop.compute(work);
  }

  @Override
  public <T> CompletableFuture<T> bulk(Callable<T> work) {
    return loop.bulk(work);
  }

  @Override
  public <T> CompletableFuture<T> serve(Callable<T> work) {
    return loop.serve(work);
  }

  @Override
  public <T> CompletableFuture<T> background(Callable<T> work) {
    return loop.background(work);
  }

  @Override
  public double busy() {
    return loop.busy();
  }

  @Override
  public double utilization() {
    return loop.utilization();
  }

  @Override
  public HeapBudget heap() {
    return loop.heap();
  }
}
