package dev.firth.cluster.flush;

import static dev.firth.cluster.FlowLimits.BURST_COST;
import static dev.firth.cluster.FlowLimits.DEBT_MS;

import dev.firth.runtime.Loop;
import java.util.ArrayDeque;

/**
 * A congestion window on unfinished work: it allows as much as the node has recently completed,
 * plus a burst. As in TCP, it adapts to the slowest resource, be it the CPU, the link or the store.
 *
 * <p>The node may have slowed down since, so the window also shrinks while work queues.
 * <i>Lateness</i> is the time that the slowest stage takes, divided by the time allowed for it. The
 * window is fully open at a lateness of 1, and shut at 2.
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
