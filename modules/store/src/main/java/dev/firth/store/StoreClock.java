package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells times that the store's clock has surely reached, for those who delete by age. */
public final class StoreClock {
  /** In this time, a monotonic clock drifts by far less than the resolution. */
  private static final long READING_LIFE_MS = 600_000;

  /** What is known of one object's age, in times of the monotonic clock. */
  private static final class Age {
    final long seenMs;

    /** The latest that any reading has made of its put, so that a step ahead cannot age it. */
    long putByMs = Long.MIN_VALUE;

    long keepUntilMs;

    Age(long seenMs) {
      this.seenMs = seenMs;
    }
  }

  private final Map<Listed, Age> ages = new HashMap<>();
  private final Loop loop;
  private final Storage storage;
  private @Nullable ClockReading last;
  private @Nullable CompletableFuture<Long> reading;

  public StoreClock(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /** Takes a reading in the background, so that the first deleter need not wait. */
  public void refresh() {
    Futures.logFailure(read(), "Reading the store's clock");
  }

  /**
   * Whether the store has surely held an object for so long. A node's time of day can only put that
   * off, by at most as long again, so this is what a deleter asks. Most calls make no request.
   */
  public CompletableFuture<Boolean> hasAged(Listed object, long ageMs) {
    Age age = ages.computeIfAbsent(object, _ -> new Age(loop.nowMs()));
    age.keepUntilMs = loop.nowMs() + Math.max(ageMs, READING_LIFE_MS);
    ClockReading known = last;
    if (known != null && loop.nowMs() - known.answeredMs() <= READING_LIFE_MS) {
      long heldMs = known.storeMs() - object.modifiedMs() - ClockReading.RESOLUTION_MS;
      age.putByMs = Math.clamp(known.answeredMs() - heldMs, age.putByMs, age.seenMs);
      if (loop.nowMs() - age.putByMs < ageMs) {
        return CompletableFuture.completedFuture(false);
      }
      boolean watched = loop.nowMs() - age.seenMs >= ageMs;
      // The store's clock may have stepped ahead before this node first saw the object.
      if (!watched && loop.wallMs() - object.modifiedMs() < ageMs) {
        return CompletableFuture.completedFuture(false);
      }
      // It may also have been set back between a reading and a later put.
      if (watched || known.sentMs() >= age.seenMs) {
        return CompletableFuture.completedFuture(true);
      }
    }
    return read().thenCompose(_ -> hasAged(object, ageMs));
  }

  /** A time that the store's clock has reached. */
  public CompletableFuture<Long> read() {
    if (reading != null) {
      return reading;
    }
    CompletableFuture<Long> started = new CompletableFuture<>();
    reading = started;
    Futures.pipe(
        ClockReading.take(loop, storage)
            .thenApply(
                taken -> {
                  last = taken;
                  ages.values().removeIf(age -> age.keepUntilMs < taken.sentMs());
                  return taken.storeMs();
                })
            .whenComplete((_, _) -> reading = null),
        started);
    return started;
  }
}
