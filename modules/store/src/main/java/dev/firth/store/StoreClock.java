package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's wall clock, held to the store's. Versions are stamped in rising order and expire by age,
 * so one node's fast clock would otherwise misdate a table's history for all.
 */
public final class StoreClock {
  /** S3 gives an object's time in whole seconds. */
  private static final long RESOLUTION_MS = 1_000;

  /** In this time, a monotonic clock drifts by far less than the resolution. */
  private static final long READING_LIFE_MS = 600_000;

  /** The store stamped an object with this time, between two moments of the monotonic clock. */
  private record Reading(long storeMs, long sentMs, long answeredMs, long wallLeadMs) {}

  private final Loop loop;
  private final Storage storage;
  private boolean asked;
  private @Nullable Reading last;
  private @Nullable CompletableFuture<Long> reading;

  public StoreClock(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /** This node's time, or the store's if the node is known to be ahead of that. It never waits. */
  public long wallMs() {
    long nowMs = loop.nowMs();
    long wallMs = loop.wallMs();
    Reading known = last;
    if (known == null) {
      if (asked) {
        refresh();
      }
      return wallMs;
    }
    // Either clock may have jumped: the monotonic one stands still in a suspended machine.
    boolean jumped = Math.abs(wallMs - nowMs - known.wallLeadMs()) > RESOLUTION_MS;
    if (jumped || nowMs - known.answeredMs() > READING_LIFE_MS) {
      refresh();
    }
    long latestMs = known.storeMs() + RESOLUTION_MS + nowMs - known.sentMs();
    return wallMs <= latestMs ? wallMs : known.storeMs() + nowMs - known.answeredMs();
  }

  /**
   * Takes a reading in the background. If the first fails, the next use of the clock tries again.
   */
  public void refresh() {
    asked = true;
    if (reading == null) {
      Futures.logFailure(read(), "Reading the store's clock");
    }
  }

  /**
   * Whether the store has surely held an object for so long. No node's time of day has a say, so
   * this is what a deleter asks. Most calls make no request.
   */
  public CompletableFuture<Boolean> hasAged(Listed object, long ageMs) {
    Reading known = last;
    CompletableFuture<Long> reached =
        known == null || loop.nowMs() - known.answeredMs() > READING_LIFE_MS
            ? read()
            : CompletableFuture.completedFuture(
                known.storeMs() + loop.nowMs() - known.answeredMs());
    return reached.thenApply(storeMs -> storeMs - object.modifiedMs() - RESOLUTION_MS >= ageMs);
  }

  /** A time that the store's clock has reached. */
  public CompletableFuture<Long> read() {
    if (reading != null) {
      return reading;
    }
    CompletableFuture<Long> started = new CompletableFuture<>();
    reading = started;
    String key = "probes/" + loop.nonce() + "/clock";
    long sentMs = loop.nowMs();
    Futures.pipe(
        storage
            .touch(key, new byte[0])
            .thenCompose(_ -> readBack(key, sentMs, loop.nowMs()))
            .thenCompose(storeMs -> storage.delete(List.of(key)).thenApply(_ -> storeMs))
            .whenComplete((_, _) -> reading = null),
        started);
    return started;
  }

  private CompletableFuture<Long> readBack(String key, long sentMs, long answeredMs) {
    return storage
        .listPage(key, "")
        .thenApply(
            listed -> {
              if (listed.isEmpty()) {
                throw new FirthException(ErrorCode.UNAVAILABLE, "The store does not list " + key);
              }
              long storeMs = listed.getFirst().modifiedMs();
              last = new Reading(storeMs, sentMs, answeredMs, loop.wallMs() - loop.nowMs());
              return storeMs;
            });
  }
}
