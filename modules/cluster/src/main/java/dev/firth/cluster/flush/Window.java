package dev.firth.cluster.flush;

import static dev.firth.cluster.FlowLimits.BURST_COST;
import static dev.firth.cluster.FlowLimits.DEBT_MS;

import dev.firth.runtime.Loop;
import java.util.ArrayDeque;

/**
 * A congestion window on unfinished work: it allows as much as the node has recently completed,
 * plus a burst. As in TCP, it adapts to the slowest resource, be it the CPU, the link or the store.
 *
 * <p><i>Lateness</i> is the time that work now spends in a queue, divided by the time allowed for
 * it. A late node divides its window by that, since it may have slowed down. It never shuts it, as
 * the store may only be slow to answer, and then less work would end no sooner.
 */
final class Window {
  private static final double MOST_LATENESS = 4;

  /** Lateness falls by 1 in this time, or each lull would put a burst on a link that is full. */
  private static final long FADE_MS = 2_000;

  private record Payment(long atMs, long cost) {}

  private final Loop loop;
  private final long spanMs;
  private final long burst;
  private final ArrayDeque<Payment> payments = new ArrayDeque<>();
  private long paid;
  private double lateness = 1;
  private long reviewedMs;

  /** A window of cost. */
  Window(Loop loop) {
    this(loop, DEBT_MS, BURST_COST / loop.scale());
  }

  /** Payments count for {@code spanMs}. */
  Window(Loop loop, long spanMs, long burst) {
    this.loop = loop;
    this.spanMs = spanMs;
    this.burst = burst;
    this.reviewedMs = loop.nowMs();
  }

  void pay(long cost) {
    paid += cost;
    payments.addLast(new Payment(loop.nowMs(), cost));
  }

  void review(double latenessNow) {
    long nowMs = loop.nowMs();
    while (!payments.isEmpty() && nowMs - payments.getFirst().atMs() > spanMs) {
      paid -= payments.removeFirst().cost();
    }
    double faded = lateness - (double) (nowMs - reviewedMs) / FADE_MS;
    lateness = Math.clamp(Math.max(latenessNow, faded), 1, MOST_LATENESS);
    reviewedMs = nowMs;
  }

  /**
   * Beyond a lateness of 2 it shrinks faster, as a full link is then likelier than a slow store.
   */
  long size() {
    return (long) ((paid + burst) / (lateness * Math.max(1, lateness - 1)));
  }

  /** What has lately been paid. */
  long paid() {
    return paid;
  }

  long burst() {
    return burst;
  }

  double lateness() {
    return lateness;
  }
}
