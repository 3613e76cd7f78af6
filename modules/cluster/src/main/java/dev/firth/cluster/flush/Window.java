package dev.firth.cluster.flush;

import static dev.firth.cluster.FlowLimits.BURST_COST;
import static dev.firth.cluster.FlowLimits.DEBT_MS;

import dev.firth.runtime.Loop;
import java.util.ArrayDeque;

/**
 * How much a node may owe: what it has lately paid, and a burst. As in TCP, that clocks itself to
 * whatever is slowest, be it the CPU, the link or the store.
 *
 * <p>What a node paid a moment ago may be more than it can pay now. So the window also closes while
 * work queues. <i>Lateness</i> is the time that the slowest stage takes, as a multiple of what it
 * may take. The window is whole at 1 and shut at 2.
 */
final class Window {
  private static final double SHUT = 2;

  private record Payment(long atMs, long cost) {}

  private final Loop loop;
  private final long spanMs;
  private final long burst;
  private final ArrayDeque<Payment> payments = new ArrayDeque<>();
  private long paid;
  private double lateness;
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

  /**
   * Lateness rises at once and falls gradually. A queue is briefly empty after each large flush,
   * and a window that opened all at once would put a burst on a link that is still slow.
   */
  void review(double latenessNow) {
    long nowMs = loop.nowMs();
    while (!payments.isEmpty() && nowMs - payments.getFirst().atMs() > spanMs) {
      paid -= payments.removeFirst().cost();
    }
    double faded = lateness - (double) (nowMs - reviewedMs) / DEBT_MS;
    lateness = Math.clamp(Math.max(latenessNow, faded), 0, SHUT);
    reviewedMs = nowMs;
  }

  long size() {
    return (long) ((paid + burst()) * Math.min(1, SHUT - lateness));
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
