package dev.firth.bench;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Microseconds since the end of the warm-up. Each process sets it by the wall clock once, and it is
 * monotonic from then on.
 */
public final class RunClock {
  private final long zeroNanos;
  private final Instant zero;

  public RunClock(Instant zero) {
    this.zero = zero;
    zeroNanos = ChronoUnit.NANOS.between(Instant.now(), zero) + System.nanoTime();
  }

  public static long micros(double seconds) {
    return Math.round(seconds * 1e6);
  }

  public Instant zero() {
    return zero;
  }

  public long now() {
    return Math.floorDiv(System.nanoTime() - zeroNanos, 1000);
  }

  public void sleepUntil(long micros) throws InterruptedException {
    Thread.sleep(Duration.of(micros - now(), ChronoUnit.MICROS));
  }
}
