package dev.firth.runtime;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;

/** Counts durations in fixed buckets. Safe for any thread, and allocates nothing to count one. */
public final class Histogram {
  private static final long[] BOUNDS_MS = {
    10, 25, 50, 100, 150, 200, 300, 400, 500, 750, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 7_500,
    10_000, 15_000, 30_000
  };

  /** The last is for durations above all bounds. */
  private final LongAdder[] counts = new LongAdder[BOUNDS_MS.length + 1];

  private final LongAdder sumMs = new LongAdder();

  public Histogram() {
    Arrays.setAll(counts, _ -> new LongAdder());
  }

  public void observe(long ms) {
    int bucket = 0;
    while (bucket < BOUNDS_MS.length && ms > BOUNDS_MS[bucket]) {
      bucket++;
    }
    counts[bucket].increment();
    sumMs.add(Math.max(0, ms));
  }

  /** Each bucket's upper bound. The last is infinite. */
  public static double[] boundsInSeconds() {
    return DoubleStream.concat(
            Arrays.stream(BOUNDS_MS).mapToDouble(ms -> ms / 1e3),
            DoubleStream.of(Double.POSITIVE_INFINITY))
        .toArray();
  }

  /** Each bucket's own count, without those below it. */
  public long[] counts() {
    return Arrays.stream(counts).mapToLong(LongAdder::sum).toArray();
  }

  public double sumInSeconds() {
    return sumMs.doubleValue() / 1e3;
  }
}
