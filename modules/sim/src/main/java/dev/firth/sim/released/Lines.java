package dev.firth.sim.released;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lanes that an overloaded node keeps turning away, in one line for each such node.
 *
 * <p>A refused write has cost the node nearly half of an accepted one. Were every lane to retry by
 * itself, the retries would outnumber the writes and the node would never recover. So one lane of a
 * line tries at a time, and each that gets through lets two more go.
 */
final class Lines {
  private static final long LONGEST_PAUSE_MS = 1_200;
  private static final int RELEASED_BY_SUCCESS = 2;

  /** The lanes that wait for one node. */
  static final class Line {
    private final Queue<Lane> lanes = new ArrayDeque<>();
    private int turns;
    private long nextTurnAtMs;

    private void pause(long nowMs) {
      nextTurnAtMs = nowMs + Backoff.delayMs(++turns, LONGEST_PAUSE_MS);
    }

    /** A bucket with a new owner has no more reason to wait for the old one. */
    private boolean firstHasLeft(Node node) {
      Node owner = lanes.isEmpty() ? null : lanes.element().route.owner();
      return owner != null && owner != node;
    }

    /** Lets the first lane that still has writes go. */
    private void release(Consumer<Lane> send) {
      while (!lanes.isEmpty()) {
        Lane lane = lanes.remove();
        lane.held = false;
        if (lane.oldest() != null) {
          send.accept(lane);
          return;
        }
      }
    }
  }

  private final Map<Node, Line> lines = new LinkedHashMap<>(0);

  private final Consumer<Lane> send;

  Lines(Consumer<Lane> send) {
    this.send = send;
  }

  void join(Lane lane, Node node, long nowMs) {
    if (lane.held) {
      return;
    }
    Line line = lines.computeIfAbsent(node, unused -> new Line());
    if (line.lanes.isEmpty()) {
      line.pause(nowMs);
    }
    line.lanes.add(lane);
    lane.held = true;
    lane.line = line;
  }

  /** Notes that a write of this lane has been acknowledged, by this owner. */
  void served(Lane lane, Node node) {
    Line line = lane.line;
    if (line != null && !lane.held) {
      lane.line = null;
      line.turns = 0;
      for (int i = 0; i < RELEASED_BY_SUCCESS; i++) {
        line.release(send);
      }
    } else if (lines.containsKey(node)) {
      // Or new writes would take all the room that there is, and the oldest would wait longest.
      lines.get(node).release(send);
    }
  }

  void tick(long nowMs) {
    lines.forEach(
        (node, line) -> {
          while (line.firstHasLeft(node)) {
            line.release(send);
          }
          if (!line.lanes.isEmpty() && nowMs >= line.nextTurnAtMs) {
            line.release(send);
            line.pause(nowMs);
          }
        });
  }
}
