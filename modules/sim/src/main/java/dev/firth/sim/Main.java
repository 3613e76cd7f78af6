package dev.firth.sim;

import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Runs simulated clusters, one for each seed, and exits 1 if any breaks a promise.")
public final class Main implements Callable<Integer> {
  @Option(names = "--seed", description = "The first seed.")
  long seed;

  @Option(names = "--count", description = "How many seeds to run.")
  long count = 1_000;

  @Option(names = "--threads", description = "How many seeds to run at once.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many.")
  int maxFailures = 20;

  @Option(names = "--trace", description = "Run the first seed alone, and print every event.")
  boolean trace;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Main()).execute(args));
  }

  @Override
  public Integer call() {
    if (trace) {
      System.out.println(Simulation.run(seed, System.out));
      return 0;
    }
    Seeds seeds = Seeds.run(seed, count, threads, Duration.ofDays(365), maxFailures);
    seeds.print(System.out);
    return seeds.failures().isEmpty() ? 0 : 1;
  }
}
