package dev.firth.bench.check;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Runs as many tasks at once as fit in a part of the heap. One that needs more runs alone. */
public final class HeapShare {
  private static final int MOST_MB = 2048;

  private final int budgetMb =
      (int) Math.min(MOST_MB, Runtime.getRuntime().maxMemory() / 4 / (1 << 20));
  private final Semaphore freeMb = new Semaphore(budgetMb, true);

  public <T> T with(long bytes, Supplier<T> task) throws InterruptedException {
    int permits = (int) Math.min(bytes >> 20, budgetMb);
    freeMb.acquire(permits);
    try {
      return task.get();
    } finally {
      freeMb.release(permits);
    }
  }
}
