package dev.firth.store;

import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers which parts of the store leave requests waiting while others answer, so that they can
 * be sent less. A part is one of the store's processes or, where the client cannot tell those, one
 * key. Any thread may ask. See journal/decisions/slow-parts-of-the-store.md.
 */
final class SlowParts {
  /** Each sign of slowness is remembered for this long, so a short stall is soon forgotten. */
  private static final long SIGN_MS = 5_000;

  /** Only the slowest process of so many counts, since the rest must take its load. */
  private static final int ONE_IN = 4;

  private final Loop loop;
  private final Store store;
  private final Map<Object, Long> slowUntilMs = new HashMap<>();

  /** When the latest try that has been answered was sent. */
  private volatile long answeredSentMs = Long.MIN_VALUE;

  SlowParts(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  void answered(long sentMs) {
    answeredSentMs = Math.max(answeredSentMs, sentMs);
  }

  long answeredSentMs() {
    return answeredSentMs;
  }

  /** Takes note of a try that is still out. Unless it has been overtaken, the fault may be ours. */
  synchronized void waiting(String key, long sentMs, long bytes) {
    long nowMs = loop.nowMs();
    if (nowMs - sentMs >= Hedges.slowAfterMs(bytes) + Timing.TRIP_MS && answeredSentMs >= sentMs) {
      forgetOld();
      slowUntilMs.merge(
          part(key),
          nowMs + SIGN_MS,
          (untilMs, _) -> Math.min(untilMs + SIGN_MS, nowMs + Timing.MEMORY_MS));
    }
  }

  synchronized boolean any() {
    forgetOld();
    return !slowUntilMs.isEmpty();
  }

  synchronized boolean holds(String key) {
    if (slowUntilMs.isEmpty()
        || !(slowUntilMs.get(part(key)) instanceof Long untilMs)
        || untilMs <= loop.nowMs()) {
      return false;
    }
    return store.processes() == 1
        || slowUntilMs.values().stream().filter(other -> other > untilMs).count()
            < Math.ceilDiv(store.processes(), ONE_IN);
  }

  private void forgetOld() {
    slowUntilMs.values().removeIf(untilMs -> untilMs <= loop.nowMs());
  }

  private Object part(String key) {
    return store.processes() == 1 ? key : store.processOf(key);
  }
}
