package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loop whose time of day is the store's, which is the one clock that all nodes share. Versions
 * are cut, dated and expired by it.
 *
 * <p>The time is the monotonic clock plus a lead, which readings of the store's clock keep between
 * two bounds. The machine's own time of day only picks the lead within those. So a machine's clock
 * may be wrong, or jump, by any amount.
 */
public final class StoreTimeLoop implements Loop {
  private static final Logger LOG = LoggerFactory.getLogger(StoreTimeLoop.class);

  private static final long LOOK_EVERY_MS = 500;

  /** Readings come less and less often, down to this. The quickest of them gives the bounds. */
  private static final long LONGEST_PAUSE_MS = 16_000;

  /** The pause of a node that has no use for the time of day. */
  private static final long IDLE_PAUSE_MS = 600_000;

  /** A quartz clock drifts by less than one part in so many. */
  private static final long DRIFT = 10_000;

  /** A smaller jump of the machine's clock waits for the next reading. */
  private static final long JUMP_MS = 100;

  private final Loop loop;
  private final Storage storage;
  private final CompletableFuture<Void> known = new CompletableFuture<>();
  private long leastLeadMs = Long.MIN_VALUE / 2;
  private long mostLeadMs = Long.MAX_VALUE / 2;
  private volatile long leadMs;

  /** The lead of the machine's time of day when the last reading was begun. */
  private long machineLeadMs;

  private long pauseMs = LOOK_EVERY_MS;
  private long readMs;
  private volatile boolean wanted = true;
  private boolean reading;
  private boolean stopped;

  public StoreTimeLoop(Loop loop, Store store) {
    this.loop = loop;
    this.storage = new Storage(loop, store);
    this.leadMs = machineLeadMs();
  }

  /** Completes once the store's time is known. Until then, the time of day is the machine's. */
  public CompletableFuture<Void> start() {
    readMs = loop.nowMs() - pauseMs;
    look();
    return known;
  }

  /** Takes no more readings. A start that is still waiting never completes. */
  public void stop() {
    stopped = true;
  }

  @Override
  public long wallMs() {
    wanted = true;
    return loop.nowMs() + leadMs;
  }

  private long machineLeadMs() {
    return loop.wallMs() - loop.nowMs();
  }

  private void look() {
    if (stopped) {
      return;
    }
    loop.schedule(LOOK_EVERY_MS, this::look);
    // The store's clock may have jumped too, or the monotonic one stood still in a suspension.
    if (Math.abs(machineLeadMs() - machineLeadMs) > JUMP_MS) {
      pauseMs = LOOK_EVERY_MS;
      wanted = true;
    }
    long sinceMs = loop.nowMs() - readMs;
    if (reading || sinceMs < (wanted ? pauseMs : IDLE_PAUSE_MS)) {
      return;
    }
    reading = true;
    readMs += sinceMs;
    machineLeadMs = machineLeadMs();
    leastLeadMs -= sinceMs / DRIFT;
    mostLeadMs += sinceMs / DRIFT;
    Futures.on(
        ClockReading.take(loop, storage).whenComplete((_, _) -> reading = false),
        this::learn,
        error -> LOG.warn("Could not read the store's clock; trying again: {}", error.toString()));
  }

  private void learn(ClockReading taken) {
    pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    // A slow reading tells little, and another should follow before the time is needed.
    wanted = taken.answeredMs() - taken.sentMs() > LOOK_EVERY_MS;
    leastLeadMs = Math.max(leastLeadMs, taken.leastLeadMs());
    mostLeadMs = Math.min(mostLeadMs, taken.mostLeadMs());
    if (leastLeadMs > mostLeadMs) {
      leastLeadMs = taken.leastLeadMs();
      mostLeadMs = taken.mostLeadMs();
    }
    long machineMs = machineLeadMs();
    if (possible(machineMs)) {
      leadMs = machineMs;
    } else if (!possible(leadMs)) {
      leadMs = leastLeadMs + (mostLeadMs - leastLeadMs) / 2;
    }
    if (!stopped) {
      known.complete(null);
    }
  }

  private boolean possible(long someLeadMs) {
    return leastLeadMs <= someLeadMs && someLeadMs <= mostLeadMs;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void admit(Runnable task) {
    loop.admit(task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    return loop.schedule(delayMs, task);
  }

  @Override
  public long nowMs() {
    return loop.nowMs();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public int scale() {
    return loop.scale();
  }

  @Override
  public <T> CompletableFuture<T> compute(Callable<T> work) {
    return loop.compute(work);
  }

  @Override
  public <T> CompletableFuture<T> bulk(Callable<T> work) {
    return loop.bulk(work);
  }

  @Override
  public <T> CompletableFuture<T> serve(Callable<T> work) {
    return loop.serve(work);
  }

  @Override
  public <T> CompletableFuture<T> background(Callable<T> work) {
    return loop.background(work);
  }

  @Override
  public double busy() {
    return loop.busy();
  }

  @Override
  public double utilization() {
    return loop.utilization();
  }
}
