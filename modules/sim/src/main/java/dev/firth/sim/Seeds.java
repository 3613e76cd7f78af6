package dev.firth.sim;

import dev.firth.sim.Simulation.Result;
import dev.firth.sim.world.Violation;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** Runs a range of seeds on several threads, and sums up what they reached and found. */
public final class Seeds {
  /** A run that passed. The slowest are reported for each kind. */
  public record Passed(String kind, long visibleMs, long acknowledgedMs, Set<String> marks) {}

  private record Worst(long ms, long seed) {
    Worst max(Worst other) {
      return other.ms > ms ? other : this;
    }
  }

  private final SortedMap<Long, Throwable> failures = new TreeMap<>();
  private final Map<String, Long> seedsByMark = new TreeMap<>();
  private final Map<String, Worst> visible = new TreeMap<>();
  private final Map<String, Worst> acknowledged = new TreeMap<>();
  private final LongFunction<Passed> family;
  private long passed;

  private Seeds(LongFunction<Passed> family) {
    this.family = family;
  }

  /** Stops early when the time is up, or after {@code maxFailures}. */
  public static Seeds run(long first, long count, int threads, Duration limit, int maxFailures) {
    return run(Seeds::forSafety, first, count, threads, limit, maxFailures);
  }

  /** The same for any family of seeds, which throws when a seed fails. */
  public static Seeds run(
      LongFunction<Passed> family,
      long first,
      long count,
      int threads,
      Duration limit,
      int maxFailures) {
    Seeds seeds = new Seeds(family);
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
    visible.forEach((kind, worst) -> out.println("slowest to be visible, " + kind + ": " + worst));
    acknowledged.forEach(
        (kind, worst) -> out.println("slowest to be acknowledged, " + kind + ": " + worst));
    failures.forEach(
        (seed, failure) -> {
          String text =
              failure instanceof Violation ? "" + failure.getMessage() : "crash: " + failure;
          out.println("seed " + seed + " FAILED " + text.lines().findFirst().orElse(""));
        });
    out.println(passed + " seeds passed, " + failures.size() + " failed");
  }

  public static Passed withFollowers(long seed) {
    return summary(Simulation.runWithFollowers(seed, null));
  }

  /** The family of seeds that also have Kafka's producers. */
  public static Passed withProducers(long seed) {
    return summary(Simulation.runWithProducers(seed, null));
  }

  static Passed forSafety(long seed) {
    return summary(Simulation.run(seed, null));
  }

  private static Passed summary(Result result) {
    return new Passed(
        result.weather().name(),
        result.slowestVisibleMs(),
        result.slowestAcknowledgedMs(),
        result.marks().keySet());
  }

  private void runOne(long seed) {
    try {
      passed(seed, family.apply(seed));
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failed(seed, e);
    }
  }

  private synchronized void passed(long seed, Passed result) {
    passed++;
    result.marks().forEach(mark -> seedsByMark.merge(mark, 1L, Long::sum));
    visible.merge(result.kind(), new Worst(result.visibleMs(), seed), Worst::max);
    acknowledged.merge(result.kind(), new Worst(result.acknowledgedMs(), seed), Worst::max);
  }

  private synchronized void failed(long seed, Throwable failure) {
    failures.put(seed, failure);
  }
}
