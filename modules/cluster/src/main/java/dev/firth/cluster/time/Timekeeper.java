package dev.firth.cluster.time;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.ClockReading;
import dev.firth.store.Storage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the cluster's clock to the store's. Every node reads the store's when it starts, and one
 * goes on doing so. That one sets the cluster's clock when a run of readings agree with each other
 * and not with it. A machine's own time of day only picks a time among those that the readings
 * allow.
 */
public final class Timekeeper {
  private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);

  private static final long LOOK_EVERY_MS = 250;

  /** Readings that bear the clock out come less and less often, down to this. */
  private static final long LONGEST_PAUSE_MS = 16_000;

  /** So many readings in a row are unlikely all to come from one odd machine of the store. */
  private static final int RUN = 8;

  /** It takes so many once the store's machines have been seen to disagree. */
  private static final int LONG_RUN = 64;

  /** A quartz clock drifts by less than one part in so many. */
  private static final long DRIFT = 10_000;

  /** A smaller jump of the machine's clock waits for the next reading. */
  private static final long JUMP_MS = 100;

  /**
   * A slower reading allows too many times, so a node tries for one this quick before it starts.
   */
  private static final long QUICK_MS = 400;

  /** By then a newcomer has heard the cluster's time, if there is a cluster. */
  private static final long LISTEN_MS = 2_000;

  /** The leads over the monotonic clock that the store's may have. */
  private record Bounds(long leastMs, long mostMs) {
    static Bounds of(ClockReading reading, long nowMs) {
      long driftMs = (nowMs - reading.sentMs()) / DRIFT;
      return new Bounds(reading.leastLeadMs() - driftMs, reading.mostLeadMs() + driftMs);
    }

    Bounds and(Bounds other) {
      return new Bounds(Math.max(leastMs, other.leastMs), Math.min(mostMs, other.mostMs));
    }

    boolean isEmpty() {
      return leastMs > mostMs;
    }

    boolean allow(long leadMs) {
      return leastMs <= leadMs && leadMs <= mostMs;
    }

    long pick(long preferredMs) {
      return allow(preferredMs) ? preferredMs : leastMs + (mostMs - leastMs) / 2;
    }
  }

  private final Loop machine;
  private final Storage storage;
  private final ClusterClock clock;
  private final BooleanSupplier keeps;
  private final Deque<ClockReading> readings = new ArrayDeque<>();
  private final CompletableFuture<Void> known = new CompletableFuture<>();

  /** The lead of the machine's time of day when the last reading was begun. */
  private long machineLeadMs;

  /** How many of the latest readings agree with each other, up to a long run. */
  private int run;

  private boolean runBeganWithJump;

  /** A clock that jumps twice within one run is more likely that of several machines. */
  private boolean divided;

  private long pauseMs;
  private long readMs;
  private long keepsSinceMs;
  private boolean reading;
  private boolean stopped;

  /** {@code keeps} tells whether this is the node that keeps the time. Two at once do no harm. */
  public Timekeeper(Loop machine, Storage storage, ClusterClock clock, BooleanSupplier keeps) {
    this.machine = machine;
    this.storage = storage;
    this.clock = clock;
    this.keeps = keeps;
  }

  /** Completes once the store's time is known. Until then, the time of day is the machine's. */
  public CompletableFuture<Void> start() {
    readMs = machine.nowMs();
    look();
    return known;
  }

  /** Takes no more readings. A start that is still waiting never completes. */
  public void stop() {
    stopped = true;
  }

  private void look() {
    if (stopped) {
      return;
    }
    machine.schedule(LOOK_EVERY_MS, this::look);
    long nowMs = machine.nowMs();
    if (!keeps.getAsBoolean()) {
      keepsSinceMs = nowMs;
      if (known.isDone()) {
        return;
      }
    } else if (!clock.isSet() && nowMs - keepsSinceMs >= LISTEN_MS) {
      clock.set(clock.aimedLeadMs());
    }
    // The store's clock may have jumped too, or the monotonic one stood still in a suspension.
    boolean jumped = Math.abs(machineLeadMs() - machineLeadMs) > JUMP_MS;
    if (!reading && (jumped || nowMs - readMs >= pauseMs)) {
      read();
    }
  }

  private void read() {
    reading = true;
    readMs = machine.nowMs();
    machineLeadMs = machineLeadMs();
    Futures.on(
        ClockReading.take(machine, storage).whenComplete((_, _) -> reading = false),
        this::learn,
        error -> LOG.warn("Could not read the store's clock; trying again: {}", error.toString()));
  }

  private void learn(ClockReading taken) {
    if (stopped) {
      return;
    }
    long nowMs = machine.nowMs();
    Bounds latest = Bounds.of(taken, nowMs);
    extendRun(latest, nowMs);
    readings.addLast(taken);
    if (readings.size() > RUN) {
      readings.removeFirst();
    }
    if (!known.isDone()) {
      boolean vague = taken.answeredMs() - taken.sentMs() > QUICK_MS;
      if (vague && readings.size() < RUN) {
        return;
      }
      clock.start(latest.pick(machineLeadMs()));
      keepsSinceMs = nowMs;
      known.complete(null);
    }
    Bounds all = readings.stream().map(one -> Bounds.of(one, nowMs)).reduce(latest, Bounds::and);
    boolean agree = !all.isEmpty();
    if ((agree ? all : latest).allow(clock.aimedLeadMs())) {
      pauseMs = Math.clamp(2 * pauseMs, 2 * LOOK_EVERY_MS, LONGEST_PAUSE_MS);
      return;
    }
    pauseMs = 0;
    if (agree && readings.size() == RUN && !divided && clock.isSet() && !clock.announced()) {
      long leadMs = all.pick(machineLeadMs());
      LOG.info("Setting the cluster's clock by {} ms", leadMs - clock.aimedLeadMs());
      clock.set(leadMs);
    }
  }

  private void extendRun(Bounds latest, long nowMs) {
    Bounds common =
        readings.reversed().stream()
            .limit(run)
            .map(one -> Bounds.of(one, nowMs))
            .reduce(latest, Bounds::and);
    if (common.isEmpty()) {
      divided |= runBeganWithJump && run < RUN;
      runBeganWithJump = true;
      run = 0;
    }
    run = Math.min(run + 1, LONG_RUN);
    divided &= run < LONG_RUN;
  }

  private long machineLeadMs() {
    return machine.wallMs() - machine.nowMs();
  }
}
