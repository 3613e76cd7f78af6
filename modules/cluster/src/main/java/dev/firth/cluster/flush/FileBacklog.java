package dev.firth.cluster.flush;

import static dev.firth.cluster.FlowLimits.WAIT_MS;

import dev.firth.runtime.Loop;

/**
 * Limits the files that a node has yet to upload, beyond the first few of each flush. Files use up
 * store requests while rows use up bandwidth, so they have a {@link Window} of their own. With one
 * window for both, a single write to thousands of partitions would stop every other table for
 * seconds.
 */
final class FileBacklog {
  private final Loop loop;
  private final Window window;
  private long debt;
  private long drainingUntilMs = Long.MIN_VALUE;

  FileBacklog(Loop loop) {
    this.loop = loop;
    this.window = new Window(loop);
  }

  /**
   * Whether the node can take on files of this cost. One that owes next to nothing takes any write,
   * since the limits on a write are what it can pay in time. A small write may overdraw the window.
   */
  boolean hasRoomFor(long cost) {
    long small = window.burst() / 4;
    return debt <= small
        || (loop.nowMs() >= drainingUntilMs && debt + Math.max(0, cost - small) <= window.size());
  }

  /** Takes on nothing until the debt is nearly paid, or small writes could starve a large one. */
  void drain() {
    drainingUntilMs = loop.nowMs() + 2 * WAIT_MS;
  }

  boolean draining() {
    return loop.nowMs() < drainingUntilMs;
  }

  void owe(long cost) {
    debt += cost;
  }

  void pay(long cost) {
    debt -= cost;
    window.pay(cost);
  }

  void review() {
    window.review(0);
  }
}
