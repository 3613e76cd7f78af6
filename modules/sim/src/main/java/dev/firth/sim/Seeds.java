package dev.firth.sim;

import dev.firth.sim.Simulation.Result;
import dev.firth.sim.Simulation.Weather;
import dev.firth.sim.world.Violation;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds on several threads, and sums up what they reached and found. */
public final class Seeds {
  private record Worst(long ms, long seed) {
    Worst max(Worst other) {
      return other.ms > ms ? other : this;
    }
  }

  private final SortedMap<Long, Throwable> failures = new TreeMap<>();
  private final Map<String, Long> seedsByMark = new TreeMap<>();
  private final Map<Weather, Worst> visible = new TreeMap<>();
  private final Map<Weather, Worst> acknowledged = new TreeMap<>();
  private long passed;

  private Seeds() {}

  /** Stops early when the time is up, or after {@code maxFailures}. */
  public static Seeds run(long first, long count, int threads, Duration limit, int maxFailures) {
    Seeds seeds = new Seeds();
    AtomicLong taken = new AtomicLong();
    long startNs = System.nanoTime();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(
            () -> {
              for (long next = taken.getAndIncrement();
                  next < count
                      && System.nanoTime() - startNs < limit.toNanos()
                      && seeds.failures().size() < maxFailures;
                  next = taken.getAndIncrement()) {
                seeds.runOne(first + next);
              }
            });
      }
    }
    return seeds;
  }

  public synchronized SortedMap<Long, Throwable> failures() {
    return new TreeMap<>(failures);
  }

  /** For each situation, how many of the seeds that passed reached it. */
  public synchronized Map<String, Long> reached() {
    return new TreeMap<>(seedsByMark);
  }

  public synchronized void print(PrintStream out) {
    seedsByMark.forEach((mark, seeds) -> out.printf("%8d  %s%n", seeds, mark));
    visible.forEach(
        (weather, worst) -> out.println("slowest to be visible, " + weather + ": " + worst));
    acknowledged.forEach(
        (weather, worst) -> out.println("slowest to be acknowledged, " + weather + ": " + worst));
    failures.forEach(
        (seed, failure) -> {
          String text =
              failure instanceof Violation ? "" + failure.getMessage() : "crash: " + failure;
          out.println("seed " + seed + " FAILED " + text.lines().findFirst().orElse(""));
        });
    out.println(passed + " seeds passed, " + failures.size() + " failed");
  }

  private void runOne(long seed) {
    try {
      passed(seed, Simulation.run(seed, null));
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failed(seed, e);
    }
  }

  private synchronized void passed(long seed, Result result) {
    passed++;
    result.marks().keySet().forEach(mark -> seedsByMark.merge(mark, 1L, Long::sum));
    visible.merge(result.weather(), new Worst(result.slowestVisibleMs(), seed), Worst::max);
    acknowledged.merge(
        result.weather(), new Worst(result.slowestAcknowledgedMs(), seed), Worst::max);
  }

  private synchronized void failed(long seed, Throwable failure) {
    failures.put(seed, failure);
  }
}
