package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells times that the store's clock has surely reached, for those who delete by age. */
public final class StoreClock {
  /** In this time, a monotonic clock drifts by far less than the resolution. */
  private static final long READING_LIFE_MS = 600_000;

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
   * Whether the store has surely held an object for so long. No node's time of day has a say, so
   * this is what a deleter asks. Most calls make no request.
   */
  public CompletableFuture<Boolean> hasAged(Listed object, long ageMs) {
    ClockReading known = last;
    CompletableFuture<Long> reached =
        known == null || loop.nowMs() - known.answeredMs() > READING_LIFE_MS
            ? read()
            : CompletableFuture.completedFuture(
                known.storeMs() + loop.nowMs() - known.answeredMs());
    return reached.thenApply(
        storeMs -> storeMs - object.modifiedMs() - ClockReading.RESOLUTION_MS >= ageMs);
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
                  return taken.storeMs();
                })
            .whenComplete((_, _) -> reading = null),
        started);
    return started;
  }
}
