package dev.firth.client.route;

import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * How much one client has lately written to each bucket, and so which owners are worth a
 * connection: those that take a fair part of its traffic, up to a limit. For a robot that is about
 * one in each cell that it writes to. Its stray writes are forwarded.
 *
 * <p>It counts by bucket and not by node, so that when a bucket moves its past moves with it.
 * journal/decisions/connections-to-cells.md has the measurements.
 */
public final class Traffic {
  /** The past fades over this time. A robot of a large fleet writes to some cells once a minute. */
  private static final long MEMORY_MS = 120_000;

  /** Weights are in writes. Forwarding this many bytes costs the nodes as much as one more. */
  private static final double BYTES_PER_WRITE = 32 << 10;

  /** Opening a connection costs more than forwarding one write. */
  private static final double REGULAR = 1.5;

  /**
   * Four writes a second earn a connection past any limit. A cluster's load bounds how many such
   * there are, however many clients it has.
   */
  private static final double HEAVY = 4 * MEMORY_MS / 1e3;

  /** The limit: 400,000 robots then need about 26,000 connections on each of 250 nodes. */
  private static final int MOST_OWNERS = 16;

  /** An owner with a smaller part of the traffic gets only stray writes, as to quiet tables. */
  private static final double LEAST_SHARE = 0.03;

  /** The same, of the busiest owner's traffic. With few nodes, each gets many of those writes. */
  private static final double LEAST_SHARE_OF_BUSIEST = 1.0 / 12;

  /** An owner that has a connection counts this many times over, so that few are reopened. */
  private static final double INCUMBENT_FACTOR = 3;

  /**
   * An owner that should have a connection.
   *
   * @param heavy whether it gets so much that its node should take the connection even when short
   */
  public record Choice(Node owner, double weight, boolean heavy) {}

  private static final class Flow {
    double weight;
    long writtenAtMs;
    long urgentUntilMs;
  }

  /** The flows of one owner together. */
  private static final class Total {
    final Node owner;
    final double factor;
    double weight;
    boolean urgent;

    Total(Node owner, boolean incumbent) {
      this.owner = owner;
      factor = incumbent ? INCUMBENT_FACTOR : 1;
    }

    double score() {
      return factor * weight;
    }
  }

  private static final Comparator<Total> BEST_FIRST =
      Comparator.comparingDouble(Total::score).reversed();

  private final Map<Route, Flow> flows = new LinkedHashMap<>(4);
  private long agedAtMs;

  public void add(Route route, long bytes, long nowMs) {
    Flow flow = flows.computeIfAbsent(route, unused -> new Flow());
    flow.weight += 1 + bytes / BYTES_PER_WRITE;
    flow.writtenAtMs = nowMs;
  }

  /** For a while, has a bucket's owner chosen even if it takes only a small part of the traffic. */
  public void urge(Route route, long nowMs) {
    Flow flow = flows.get(route);
    if (flow != null) {
      flow.urgentUntilMs = nowMs + Timeouts.HANDOFF_MS;
    }
  }

  /** The owners that should have connections, best first, given those that are incumbents. */
  public List<Choice> choose(Predicate<Node> incumbent, long nowMs) {
    age(nowMs);
    Map<Node, Total> byOwner = new HashMap<>();
    List<Total> totals = new ArrayList<>();
    double all = 0;
    for (Map.Entry<Route, Flow> entry : flows.entrySet()) {
      Node owner = entry.getKey().owner();
      if (owner != null) {
        Total total = byOwner.get(owner);
        if (total == null) {
          total = new Total(owner, incumbent.test(owner));
          byOwner.put(owner, total);
          totals.add(total);
        }
        total.weight += entry.getValue().weight;
        total.urgent |= nowMs < entry.getValue().urgentUntilMs;
        all += entry.getValue().weight;
      }
    }
    totals.sort(BEST_FIRST);
    double busiest = totals.isEmpty() ? 0 : totals.get(0).weight;
    double stray = Math.max(LEAST_SHARE * all, LEAST_SHARE_OF_BUSIEST * busiest);

    List<Choice> chosen = new ArrayList<>();
    for (Total total : totals) {
      double least = total.urgent ? REGULAR : Math.max(REGULAR, stray);
      boolean heavy = total.score() >= HEAVY;
      if (heavy || (total.score() >= least && chosen.size() < MOST_OWNERS)) {
        chosen.add(new Choice(total.owner, total.weight, heavy));
      }
    }
    return chosen;
  }

  private void age(long nowMs) {
    double kept = agedAtMs == 0 ? 1 : Math.exp((double) (agedAtMs - nowMs) / MEMORY_MS);
    agedAtMs = nowMs;
    flows.values().removeIf(flow -> nowMs - flow.writtenAtMs > MEMORY_MS);
    flows.values().forEach(flow -> flow.weight *= kept);
  }
}
