package dev.firth.cluster.placement;

import dev.firth.cluster.Member;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * A node's load, beside the most that it could carry.
 *
 * @param otherLoad what its work is worth that belongs to no bucket
 * @param most an estimate, which compares only with those of the same survey
 */
record Capacity(Report report, long otherLoad, double most) {
  /** A node that is fuller than this has no room for a burst or a backlog. */
  static final double FULL = 0.9;

  /** A node that is fuller than this gives buckets to clearly emptier ones. */
  static final double HIGH = 0.8;

  /** Nodes that have buckets are filled to this before a spare gets any. */
  static final double COMFORTABLE = 0.6;

  /**
   * A node that is hardly busy has shown little of its speed. Each counts as if it had also been
   * this busy at somewhat less than the speed of the whole survey.
   */
  private static final double PRIOR_BUSY = 0.1;

  /**
   * Machines of one kind differ by a factor of two, and too much load does more harm than too
   * little.
   */
  private static final double UNPROVEN_SPEED = 0.8;

  /** How much fuller than its averages a node counts while it has no room. */
  private static final double PRESSURE = FULL - HIGH;

  /** A process that has taken no writes has yet to compile the code for them. */
  private static final double COLD_SPEED = 0.6;

  /**
   * What a node says of itself.
   *
   * @param load what the writers of its buckets offer, and of those that it has agreed to take
   * @param heaviest the largest part of that which is one bucket's
   * @param taken the load that it has lately taken in
   * @param overhead what being an owner at all has cost it, as load
   * @param busy the part of its machine that it needed for those two
   * @param pressed whether it has no room at this moment, whatever those averages say
   */
  record Report(
      Member member,
      long load,
      long heaviest,
      long taken,
      long overhead,
      double busy,
      boolean pressed) {
    double work() {
      return (double) taken + overhead;
    }
  }

  static List<Capacity> of(List<Report> survey) {
    // What an idle node is busy with says nothing of how fast it would take writes.
    double mostWork = survey.stream().mapToDouble(Report::work).max().orElse(0);
    List<Report> working = survey.stream().filter(node -> node.work() >= mostWork / 8).toList();
    double typical =
        Math.max(1, sum(working, Report::work))
            / Math.max(sum(working, Report::busy), PRIOR_BUSY / 1_000);
    return survey.stream().map(node -> estimate(node, typical)).toList();
  }

  /** How full the nodes would all be if they shared their load and this much more evenly. */
  static double even(List<Capacity> nodes, long more) {
    return (sum(nodes, Capacity::load) + more) / sum(nodes, Capacity::most);
  }

  private static Capacity estimate(Report node, double typical) {
    double assumed = typical * (node.taken() == 0 ? COLD_SPEED : UNPROVEN_SPEED);
    boolean idle = node.work() < typical * PRIOR_BUSY / 2;
    double most =
        idle ? assumed : (node.work() + assumed * PRIOR_BUSY) / (node.busy() + PRIOR_BUSY);
    // Forwarding, commits and the compiler take room too.
    double other = Math.max(0, node.busy() * most - node.taken());
    return new Capacity(node, (long) (other + (node.pressed() ? PRESSURE * most : 0)), most);
  }

  private static <T> double sum(List<T> all, ToDoubleFunction<T> figure) {
    return all.stream().mapToDouble(figure).sum();
  }

  Member member() {
    return report.member();
  }

  long load() {
    return report.load() + otherLoad;
  }

  boolean spare() {
    return report.load() == 0;
  }

  /** How full the node would be with this much more load: 1 is all that it can carry. */
  double fullness(long more) {
    return (load() + more) / most;
  }

  /** The same, once it had passed on all its present buckets but the heaviest. */
  double fullnessAfterShedding(long more) {
    return (report.heaviest() + otherLoad + more) / most;
  }
}
