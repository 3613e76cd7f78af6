package dev.firth.cluster.placement;

import static java.util.Comparator.comparingLong;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.runtime.Timing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The planner's rule for nodes that hold writers up, whether they lack CPU, a link to the store or
 * a link to their peers.
 *
 * <p>A node is <i>late</i> if its work keeps waiting while that of most of its cell does not. It is
 * given no buckets for a while, and no rest holds up its relief. It is also <i>slow</i> if it takes
 * clearly less than it, or a typical node of its cell, has lately taken in time. Its own moves
 * would be slow too, so it gives way to its heirs, provided that the others have room. So the
 * busiest node does not give way, and nor does any when all are behind.
 *
 * <p>journal/decisions/relief-by-lateness.md has the measurements.
 */
final class Lateness {
  /** Work on a sound node waits for up to this long. Beyond it, the node is behind. */
  static final long USUAL_MS = 4 * Timing.TRIP_MS;

  /**
   * Each node has a cumulative sum of its waits beyond the usual, in ms for each second. One stall
   * reaches this in about 2 s, when a silent node would have been replaced.
   */
  private static final double LATE_SUM = 800;

  /** When common trouble ends, the first nodes to recover must not depose the last. */
  private static final long RECOVERY_MS = 2_000;

  /**
   * A node that is late but not slow may only be taking a backlog, which a move would add to. It is
   * left alone for so long. So is a slow one, for each other of its cell that has lately given way.
   */
  private static final long PATIENCE_MS = 4_000;

  /** A slow node takes less than this part of what is known to be possible. */
  private static final double SLOW = 0.8;

  /** Any node can take a burst, so a load is proven only if all stays calm for this long after. */
  private static final long PROOF_MS = 3_000;

  /** Loads are averaged over this long. */
  private static final double AVERAGE_MS = 5_000;

  /** A full node takes writes in bursts, so its load is averaged over up to so many samples. */
  private static final int SPELL_SAMPLES = 8;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Node {
    Pace pace;
    long heardMs;
    double usualLoad;
    double usualBusy;

    /** The most that it has lately taken in time. */
    double provenLoad;

    /** The load that is next to be proven, and when it was taken. */
    double trialLoad;

    long trialMs = NEVER;

    /** What it has taken since it was last on time, averaged over so many samples. */
    double spellLoad;

    int spellSamples;
    long waitMs;
    double sum;
    long behindMs = NEVER;
    long lateSinceMs = NEVER;
    long lateMs = NEVER;

    Node(Pace pace, long nowMs) {
      this.pace = pace;
      heardMs = nowMs;
      usualBusy = pace.usage().busy();
    }

    void hear(Pace next, long nowMs) {
      double weight = Math.min(1, (nowMs - heardMs) / AVERAGE_MS);
      usualLoad += weight * (next.usage().load() - usualLoad);
      usualBusy += weight * (next.usage().busy() - usualBusy);
      provenLoad *= Math.exp((double) (heardMs - nowMs) / Timing.MEMORY_MS);
      if (!onTime(nowMs) || next.waitMs() > USUAL_MS || next.usage().busy() > Usage.FULL) {
        trialLoad = 0;
        trialMs = nowMs;
      } else if (nowMs - trialMs >= PROOF_MS) {
        provenLoad = Math.max(provenLoad, trialLoad);
        trialLoad = usualLoad;
        trialMs = nowMs;
      }
      pace = next;
      heardMs = nowMs;
    }

    long lateForMs() {
      return lateMs - lateSinceMs;
    }

    boolean onTime(long nowMs) {
      return sum == 0 && nowMs - behindMs > RECOVERY_MS;
    }

    /**
     * A node that takes as much as ever may well be taking all that it is offered. It is compared
     * with a typical node of its cell only if its waits are long. A hot bucket's heir takes little
     * at first, and would only leave a larger backlog to the next.
     */
    boolean isSlow(double typicalLoad) {
      double possible = Math.max(provenLoad, waitMs > 2 * USUAL_MS ? typicalLoad : 0);
      return !pace.catchingUp() && spellLoad < SLOW * possible && usualLoad < possible;
    }

    /** A node that was behind and has fallen silent is judged by others' calls alone. */
    boolean current(long nowMs) {
      return nowMs - heardMs <= (pace.behind() ? 0 : Observations.REPORT_MS) + 2 * Pace.SAMPLE_MS;
    }
  }

  private final long leastLoad;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<String, Long> dismissedMs = new HashMap<>();
  private long judgedMs = NEVER;

  /** A node with less than the load given has too little work to show that it is on time. */
  Lateness(long leastLoad) {
    this.leastLoad = leastLoad;
  }

  void add(Pace pace, long nowMs) {
    Node node = nodes.get(pace.from().url());
    if (node == null || !node.pace.from().equals(pace.from())) {
      node = new Node(pace, nowMs);
      nodes.put(pace.from().url(), node);
    }
    node.hear(pace, nowMs);
  }

  /** Whether a node has been late for longer than a backlog explains, and still is. */
  boolean isLate(String url) {
    return nodes.get(url) instanceof Node node
        && node.lateMs == judgedMs
        && node.lateForMs() >= PATIENCE_MS;
  }

  /** Whether a node should be given no buckets. */
  boolean avoids(String url) {
    return nodes.get(url) instanceof Node node
        && (node.pace.onProbation()
            || (node.lateMs != NEVER && judgedMs - node.lateMs < Timing.MEMORY_MS));
  }

  /** Judges all nodes, once for each sample. Gives those that should give way, one for a cell. */
  List<Member> judge(Plan plan, long nowMs) {
    nodes.values().removeIf(node -> nowMs - node.heardMs > Timing.MEMORY_MS);
    dismissedMs.values().removeIf(atMs -> nowMs - atMs > Timing.MEMORY_MS);
    judgedMs = nowMs;
    measure(nowMs);
    List<Member> slow = new ArrayList<>();
    for (Plan.Cell cell : plan.cells()) {
      judge(cell.nodes().stream().map(nodes::get).filter(Objects::nonNull).toList(), nowMs, slow);
    }
    slow.forEach(member -> dismissedMs.put(member.url(), nowMs));
    return slow;
  }

  /** Slow calls count against a node that most callers find slow, and else against the caller. */
  private void measure(long nowMs) {
    Map<String, List<Long>> calledMs = new HashMap<>();
    for (Node node : nodes.values()) {
      if (node.current(nowMs)) {
        node.pace
            .callsMs()
            .forEach((url, ms) -> calledMs.computeIfAbsent(url, _ -> new ArrayList<>()).add(ms));
      }
    }
    Map<String, Long> answersMs = new HashMap<>();
    calledMs.forEach((url, timesMs) -> answersMs.put(url, mostReach(timesMs)));
    nodes.forEach(
        (url, node) -> {
          Map<String, Long> callsMs = new HashMap<>(node.pace.callsMs());
          callsMs.keySet().removeIf(other -> answersMs.getOrDefault(other, 0L) > USUAL_MS);
          long ownMs = Math.max(node.pace.waitMs(), mostReach(callsMs.values()));
          node.waitMs = Math.max(node.current(nowMs) ? ownMs : 0, answersMs.getOrDefault(url, 0L));
          node.behindMs = node.waitMs > USUAL_MS ? nowMs : node.behindMs;
          // No one sample is enough.
          double step = Math.min((node.waitMs - USUAL_MS) * Pace.SAMPLE_MS / 1e3, LATE_SUM / 2);
          node.sum = Math.clamp(node.sum + step, 0, LATE_SUM);
          node.spellSamples = node.sum == 0 ? 1 : Math.min(node.spellSamples + 1, SPELL_SAMPLES);
          node.spellLoad += (node.pace.usage().load() - node.spellLoad) / node.spellSamples;
        });
  }

  private void judge(List<Node> cell, long nowMs, List<Member> slow) {
    List<Node> working =
        cell.stream()
            .filter(node -> !node.onTime(nowMs) || (node.current(nowMs) && hasWork(node)))
            .toList();
    List<Node> onTime = working.stream().filter(node -> node.onTime(nowMs)).toList();
    if (3 * onTime.size() < 2 * working.size()) {
      return;
    }
    List<Node> late = working.stream().filter(node -> node.sum == LATE_SUM).toList();
    for (Node node : late) {
      node.lateSinceMs = nowMs - node.lateMs > RECOVERY_MS ? nowMs : node.lateSinceMs;
      node.lateMs = nowMs;
    }
    double[] proven = onTime.stream().mapToDouble(node -> node.provenLoad).sorted().toArray();
    double busy = onTime.stream().mapToDouble(node -> node.usualBusy).average().orElse(1);
    if (busy * working.size() < Usage.SHORT_OF_ROOM * onTime.size()) {
      late.stream()
          .filter(node -> node.isSlow(proven[proven.length / 2]))
          .filter(node -> node.lateForMs() >= PATIENCE_MS * othersDismissed(node, cell))
          .max(comparingLong(node -> node.waitMs))
          .ifPresent(node -> slow.add(node.pace.from()));
    }
  }

  private long othersDismissed(Node node, List<Node> cell) {
    return cell.stream()
        .filter(other -> other != node && dismissedMs.containsKey(other.pace.from().url()))
        .count();
  }

  private boolean hasWork(Node node) {
    return node.usualLoad >= leastLoad;
  }

  /** The time that more than half of these reach. One alone does not show which end is slow. */
  private static long mostReach(Collection<Long> timesMs) {
    return timesMs.size() < 2
        ? 0
        : timesMs.stream().sorted().toList().get((timesMs.size() - 1) / 2);
  }
}
