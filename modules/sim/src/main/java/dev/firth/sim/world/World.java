package dev.firth.sim.world;

import dev.firth.runtime.Loop;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Simulated time and chance: one queue of events, on one thread, decided by one seed. */
public final class World {
  private static final long START_WALL_MS = 1_800_000_000_000L;

  private static final class Event implements Comparable<Event>, Loop.Timer {
    final long atMs;
    final long order;
    @Nullable Runnable action;

    Event(long atMs, long order, Runnable action) {
      this.atMs = atMs;
      this.order = order;
      this.action = action;
    }

    @Override
    public int compareTo(Event other) {
      return atMs != other.atMs ? Long.compare(atMs, other.atMs) : Long.compare(order, other.order);
    }

    @Override
    public void cancel() {
      action = null;
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final long seed;
  private final SplittableRandom random;
  private final @Nullable PrintStream trace;
  private final Map<String, Long> marks = new TreeMap<>();
  private long nowMs;
  private long skippedMs;
  private long scheduled;
  private long fingerprint;
  private @Nullable Violation violation;
  private String running = "";

  public World(long seed, @Nullable PrintStream trace) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.trace = trace;
  }

  /** The time that events are scheduled in, which {@link #skip} does not move. */
  public long nowMs() {
    return nowMs;
  }

  /** The true time of day. */
  public long wallMs() {
    return START_WALL_MS + nowMs + skippedMs;
  }

  /** Moves every clock on, as if everything had been paused for that long. */
  public void skip(long ms) {
    skippedMs += ms;
  }

  public Loop.Timer after(long delayMs, Runnable action) {
    Event event = new Event(nowMs + Math.max(0, delayMs), scheduled++, action);
    events.add(event);
    return event;
  }

  public void run(long ms) {
    runUntil(() -> false, ms);
  }

  /** Runs events until the condition holds or the time is up, and tells whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    long endMs = nowMs + limitMs;
    SimLogging.enter(this);
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.atMs > endMs) {
        nowMs = endMs;
        running = "";
        return false;
      }
      events.remove();
      nowMs = event.atMs;
      running = "";
      if (event.action != null) {
        event.action.run();
      }
      if (violation != null) {
        throw violation;
      }
    }
    return true;
  }

  /**
   * Ends the run after the present event. Checks run inside the nodes' callbacks, where an
   * exception could be swallowed, so this does not throw.
   */
  public void fail(String rule, String message) {
    if (violation == null) {
      violation = new Violation(rule, "at " + nowMs + " ms, " + message);
    }
  }

  /** For checks made between events. */
  public void require(boolean condition, String rule, Supplier<String> message) {
    if (!condition) {
      fail(rule, message.get());
    }
    if (violation != null) {
      throw violation;
    }
  }

  public long seed() {
    return seed;
  }

  /** Counts a situation, so that tests can show that seeds reach it. */
  public void mark(String situation) {
    marks.merge(situation, 1L, Long::sum);
    trace(() -> "# " + situation);
  }

  public Map<String, Long> marks() {
    return marks;
  }

  public void trace(Supplier<String> line) {
    if (trace != null) {
      trace.printf("%7d %s%s%n", nowMs, running.isEmpty() ? "" : running + " ", line.get());
    }
  }

  /** Adds something that happened to the digest by which two runs are compared. */
  public void digest(long value) {
    fingerprint = (fingerprint * 31 + nowMs) * 31 + value;
  }

  public long fingerprint() {
    return fingerprint;
  }

  public RandomGenerator random() {
    return random;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  public <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  @SafeVarargs
  public final <T> T oneOf(T... items) {
    return items[random.nextInt(items.length)];
  }

  RandomGenerator splitRandom() {
    return random.split();
  }

  void setRunning(String name) {
    running = name;
  }
}
