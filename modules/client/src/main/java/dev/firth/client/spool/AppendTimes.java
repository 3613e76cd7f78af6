package dev.firth.client.spool;

import java.util.ArrayList;
import java.util.List;

/**
 * When this run appended to a spool, in bounded memory. A time that has been thinned out makes its
 * records seem older, and never younger.
 */
public final class AppendTimes {
  private static final int MOST = 4_096;

  /** Both clocks are kept, as one stops while a machine sleeps, and the other may be set back. */
  public record Moment(long steadyMs, long wallMs) {
    public static Moment now() {
      return new Moment(System.nanoTime() / 1_000_000, System.currentTimeMillis());
    }

    /**
     * When a node gave the answer that has just come to a question of this moment. A call may have
     * waited and been repeated, so an answer counts as at most a second old.
     */
    public Moment answered() {
      Moment now = now();
      return now.minus(Math.min(now.steadyMs - steadyMs, 1_000));
    }

    public Moment minus(long ms) {
      return new Moment(steadyMs - ms, wallMs - ms);
    }
  }

  private record Append(Moment at, long position) {}

  private final List<Append> appends = new ArrayList<>();

  void add(long position) {
    if (appends.size() == MOST) {
      for (int i = MOST / 2; i > 0; i -= 2) {
        appends.remove(i);
      }
    }
    appends.add(new Append(Moment.now(), position));
  }

  /** The position from which all records are known to be later than a moment. */
  long firstAfter(Moment moment, long end) {
    return appends.stream()
        .filter(one -> one.at.steadyMs >= moment.steadyMs && one.at.wallMs >= moment.wallMs)
        .mapToLong(Append::position)
        .findFirst()
        .orElse(end);
  }
}
