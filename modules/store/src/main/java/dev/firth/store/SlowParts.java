package dev.firth.store;

import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers which parts of the store leave requests waiting while others answer, so that they can
 * be sent less. A part is one key and, where the client can tell, the process that holds it. Any
 * thread may ask. See journal/decisions/slow-parts-of-the-store.md.
 */
final class SlowParts {
  /** Each sign of slowness is remembered for this long, so a short stall is soon forgotten. */
  private static final long SIGN_MS = 5_000;

  /**
   * A process counts only if at most one in so many is nearly as slow. The rest must take its load,
   * and slow keys that lie on all of them say nothing of any.
   */
  private static final int ONE_IN = 4;

  private final Loop loop;
  private final Store store;

  /** Until when each is taken for slow. */
  private final Map<String, Long> slowKeys = new HashMap<>();

  private final Map<Integer, Long> slowProcesses = new HashMap<>();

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
      mark(slowKeys, key);
      if (store.processes() > 1) {
        mark(slowProcesses, store.processOf(key));
      }
    }
  }

  synchronized boolean any() {
    forgetOld();
    return !slowKeys.isEmpty() || !slowProcesses.isEmpty();
  }

  synchronized boolean holds(String key) {
    return slowKeys.getOrDefault(key, Long.MIN_VALUE) > loop.nowMs() || onSlowProcess(key);
  }

  private boolean onSlowProcess(String key) {
    return !slowProcesses.isEmpty()
        && slowProcesses.get(store.processOf(key)) instanceof Long untilMs
        && untilMs > loop.nowMs()
        && slowProcesses.values().stream().filter(other -> other > untilMs - SIGN_MS).count()
            <= Math.ceilDiv(store.processes(), ONE_IN);
  }

  private <P> void mark(Map<P, Long> slow, P part) {
    long nowMs = loop.nowMs();
    slow.merge(
        part,
        nowMs + SIGN_MS,
        (untilMs, _) -> Math.min(untilMs + SIGN_MS, nowMs + Timing.MEMORY_MS));
  }

  private void forgetOld() {
    slowKeys.values().removeIf(untilMs -> untilMs <= loop.nowMs());
    slowProcesses.values().removeIf(untilMs -> untilMs <= loop.nowMs());
  }
}
