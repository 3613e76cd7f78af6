package dev.firth.cluster.membership;

import dev.firth.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/** Measures how much time this process's loop has lately lost to stalls, whatever caused them. */
public final class StallMeter {
  private static final long TICK_MS = Timing.ROUND_MS / 2;

  private record Stall(long endMs, long lengthMs) {}

  private final Loop loop;
  private final Queue<Stall> stalls = new ArrayDeque<>();
  private long tickedMs;

  /** When it had last lost little. */
  private long fairMs;

  public StallMeter(Loop loop) {
    this.loop = loop;
    this.tickedMs = loop.nowMs();
    tick();
  }

  /** The time lost within {@link Timing#STALL_WINDOW_MS}. */
  long lostMs() {
    note();
    long startMs = loop.nowMs() - Timing.STALL_WINDOW_MS;
    stalls.removeIf(stall -> stall.endMs() <= startMs);
    return stalls.stream().mapToLong(s -> Math.min(s.lengthMs(), s.endMs() - startMs)).sum();
  }

  /**
   * It has lost most of its time just now, or a good part of it for longer than a pause explains.
   */
  boolean stutters() {
    return lostMs() >= Timing.HINDERED_MS || loop.nowMs() - fairMs > 3 * Timing.STALL_WINDOW_MS / 2;
  }

  /** Far from stuttering, so that of two nodes with the same trouble neither seems the better. */
  boolean smooth() {
    return lostMs() < Timing.HINDERED_MS / 4;
  }

  private void tick() {
    fairMs = lostMs() < Timing.HINDERED_MS / 2 ? loop.nowMs() : fairMs;
    loop.schedule(TICK_MS, this::tick);
  }

  /**
   * A delay shorter than a trip to the store hides behind one, and is what a busy node has. A long
   * pause is capped, since it is the watchers' business and one alone is no stutter.
   */
  private void note() {
    long gapMs = loop.nowMs() - tickedMs;
    tickedMs = loop.nowMs();
    if (gapMs > TICK_MS + Timing.ROUND_MS) {
      fairMs += Math.max(0, gapMs - Timing.SILENT_MS);
      stalls.add(new Stall(tickedMs, Math.min(gapMs, Timing.SILENT_MS)));
    }
  }
}
