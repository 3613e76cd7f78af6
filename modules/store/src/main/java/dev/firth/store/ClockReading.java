package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The store stamped an object with a time, between two moments of the monotonic clock. */
public record ClockReading(long storeMs, long sentMs, long answeredMs) {
  /** S3 gives an object's time in whole seconds. */
  static final long RESOLUTION_MS = 1_000;

  /** Writes an object and lists it. It is written once, so no late copy can stamp it again. */
  public static CompletableFuture<ClockReading> take(Loop loop, Storage storage) {
    String key = "probes/" + loop.nonce() + "/clock";
    long sentMs = loop.nowMs();
    return storage
        .put(key, new byte[0])
        .thenCompose(
            _ -> {
              long answeredMs = loop.nowMs();
              return storage
                  .listPage(key, "")
                  .thenApply(found -> new ClockReading(timeOf(key, found), sentMs, answeredMs));
            })
        .whenComplete(
            (_, _) -> Futures.logFailure(storage.delete(List.of(key)), "Deleting " + key));
  }

  /** The store's clock is at least so far ahead of the monotonic one. */
  public long leastLeadMs() {
    return storeMs - roundingMs() - answeredMs;
  }

  public long mostLeadMs() {
    return storeMs + roundingMs() - sentMs;
  }

  /** A store may round either way, and each of the two clocks drops a part of a millisecond. */
  private long roundingMs() {
    return storeMs % RESOLUTION_MS == 0 ? RESOLUTION_MS : 2;
  }

  private static long timeOf(String key, List<Listed> listed) {
    if (listed.isEmpty()) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "The store does not list " + key);
    }
    return listed.getFirst().modifiedMs();
  }
}
