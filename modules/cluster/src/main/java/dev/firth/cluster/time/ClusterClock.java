package dev.firth.cluster.time;

import dev.firth.runtime.Loop;
import java.util.Comparator;
import java.util.Objects;

/**
 * The time of day that all nodes share. Versions are cuts only as far as their owners agree on it,
 * so nodes take it from each other, and neither from their machines nor each from the store.
 *
 * <p>It is a <i>base</i> plus an offset. The base runs with the monotonic clock, and moves up to
 * any that a peer tells of. So it never goes back, and agrees to within the quickest message. The
 * offset follows the latest {@link Setting}, which is told ahead so that all nodes act on it
 * together.
 *
 * <p>It is changed on the loop, and may be read anywhere.
 */
public final class ClusterClock {
  /** Probes carry a setting to a thousand nodes in half of this time. */
  static final long NOTICE_MS = 4_000;

  /** A newcomer takes the time from an answer this quick, and so moves it on by no more. */
  private static final long QUICK_MS = 50;

  /** Its peers may be far away, so each so many of its slow answers raise that by as much again. */
  private static final int SLOW_ANSWERS = 4;

  /** To lose time, the clock runs slower by one part in so many. */
  private static final long SLEW = 10;

  /** Times from before a larger step back lie so far ahead that no cut relies on them. */
  private static final long MOST_SLEWED_MS = 30_000;

  /**
   * A change of the offset. Of two settings, the higher number stands, and then the earlier.
   *
   * @param origin names the base, which only nodes with the same origin share
   * @param number 0 for a node that has only its own reading of the store's clock
   * @param fromMs the base at which it begins
   */
  public record Setting(String origin, long number, long fromMs, long beforeMs, long afterMs) {
    private static final Comparator<Setting> RANK =
        Comparator.comparingLong(Setting::number)
            .thenComparingLong(setting -> -setting.fromMs)
            .thenComparingLong(Setting::afterMs)
            .thenComparing(Setting::origin);

    public long offsetAt(long baseMs) {
      if (baseMs < fromMs) {
        return beforeMs;
      }
      return beforeMs - afterMs > MOST_SLEWED_MS
          ? afterMs
          : Math.max(afterMs, beforeMs - (baseMs - fromMs) / SLEW);
    }

    boolean stepsBackAfter(long baseMs) {
      return baseMs < fromMs && beforeMs - afterMs > MOST_SLEWED_MS;
    }

    boolean overrules(Setting other) {
      return RANK.compare(this, other) > 0;
    }
  }

  /** What a node tells its peers. */
  public record Time(long baseMs, Setting setting) {}

  /** The base is the monotonic clock plus a lead. */
  private record State(long leadMs, Setting setting) {}

  private final Loop machine;

  /** Stands for the origin until the clock has been set, as another process's may be far off. */
  private final String ownOrigin;

  private volatile State state;
  private int slowAnswers;

  public ClusterClock(Loop machine) {
    this.machine = machine;
    this.ownOrigin = Long.toHexString(machine.wallMs());
    this.state = unset(machine.wallMs() - machine.nowMs());
  }

  public long wallMs() {
    Time time = time();
    return time.baseMs() + time.setting().offsetAt(time.baseMs());
  }

  public Time time() {
    State now = state;
    return new Time(machine.nowMs() + now.leadMs(), now.setting());
  }

  public ClockDate date() {
    Time time = time();
    Setting setting = time.setting();
    String era =
        (setting.number() == 0 ? ownOrigin : setting.origin())
            + (setting.stepsBackAfter(time.baseMs()) ? "<" : "/")
            + setting.number();
    return new ClockDate(time.baseMs() + setting.offsetAt(time.baseMs()), era);
  }

  /** A time before which nothing has been dated since that reading, or 0 if there is no telling. */
  public long notBefore(ClockDate earlier) {
    return Objects.equals(earlier.era(), date().era()) ? earlier.ms() : 0;
  }

  /** How far the base is ahead of the monotonic clock. It rises when the base is found behind. */
  public long leadMs() {
    return state.leadMs();
  }

  /**
   * Takes in a time that may have been on its way for long. A newcomer's does not move the rest.
   */
  public void hear(Time told) {
    Setting own = state.setting();
    if (own.origin().equals(told.setting().origin())) {
      state =
          new State(
              Math.max(state.leadMs(), leastLeadMs(told)),
              told.setting().overrules(own) ? told.setting() : own);
    }
  }

  /** Takes in the answer to a call. Only that can show a newcomer that its own time is ahead. */
  public void hear(Time told, long askedMs) {
    Setting own = state.setting();
    boolean newcomer =
        !own.origin().equals(told.setting().origin()) && told.setting().overrules(own);
    if (newcomer && machine.nowMs() - askedMs <= QUICK_MS * (1 + slowAnswers++ / SLOW_ANSWERS)) {
      slowAnswers = 0;
      long ownLeadMs = wallMs() - machine.nowMs() - told.setting().offsetAt(told.baseMs());
      long leadMs = Math.clamp(ownLeadMs, leastLeadMs(told), told.baseMs() - askedMs);
      state = new State(leadMs, told.setting());
    }
    hear(told);
  }

  /** For how long the time of day has gone without a correction. The first setting makes none. */
  public long steadyForMs() {
    Time now = time();
    return now.setting().number() <= 1
        ? Long.MAX_VALUE
        : Math.max(0, now.baseMs() - now.setting().fromMs());
  }

  /** Whether the time is about to be set back at one stroke. */
  public boolean stepsBackSoon() {
    Time now = time();
    return now.setting().stepsBackAfter(now.baseMs());
  }

  /** Begins with a lead over the monotonic clock, before any peer is heard. */
  void start(long leadMs) {
    state = unset(leadMs);
  }

  boolean isSet() {
    return state.setting().number() > 0;
  }

  /** The lead over the monotonic clock that the time has, or is on its way to. */
  long aimedLeadMs() {
    return state.leadMs() + state.setting().afterMs();
  }

  /**
   * Whether a setting has yet to take its full effect. Another would move each node as it heard.
   */
  boolean announced() {
    Time now = time();
    Setting setting = now.setting();
    return now.baseMs() < setting.fromMs() || setting.offsetAt(now.baseMs()) != setting.afterMs();
  }

  /** Announces that the cluster's time is to have this lead over our monotonic clock. */
  void set(long leadMs) {
    Setting last = state.setting();
    long fromMs = time().baseMs() + NOTICE_MS;
    long afterMs = leadMs - state.leadMs();
    String origin = isSet() ? last.origin() : machine.nonce();
    state =
        new State(
            state.leadMs(),
            new Setting(origin, last.number() + 1, fromMs, last.afterMs(), afterMs));
  }

  /** Both clocks drop a part of a millisecond, by which two nodes would push each other on. */
  private long leastLeadMs(Time told) {
    return told.baseMs() - machine.nowMs() - 1;
  }

  private static State unset(long leadMs) {
    return new State(leadMs, new Setting("", 0, 0, 0, 0));
  }
}
