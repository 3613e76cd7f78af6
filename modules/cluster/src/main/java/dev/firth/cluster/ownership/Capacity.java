package dev.firth.cluster.ownership;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.cluster.membership.Health;
import java.util.List;

/**
 * A node's load, beside the most that it could carry.
 *
 * @param load that of its buckets, and {@code otherLoad}
 * @param otherLoad what the rest of its work is worth
 * @param most an estimate, which compares only with those of the same survey
 */
record Capacity(Member member, long load, long otherLoad, double most) {
  /**
   * A node that is hardly busy has shown little of its speed. Each counts as if it had also been
   * this busy at the speed of the whole survey.
   */
  private static final double PRIOR_BUSY = 0.25;

  /** What a node says of itself. */
  record Report(Member member, long load, Usage usage) {
    static Report of(Health.Peer peer) {
      return new Report(peer.member(), peer.progress().load(), peer.progress().usage());
    }
  }

  static List<Capacity> of(List<Report> survey) {
    List<Usage> usages = survey.stream().map(Report::usage).toList();
    double load = usages.stream().mapToLong(Usage::load).sum();
    double busy = usages.stream().mapToDouble(Usage::busy).sum();
    double typical = Math.max(1, load) / Math.max(busy, PRIOR_BUSY / 100);
    return survey.stream().map(peer -> estimate(peer, typical)).toList();
  }

  private static Capacity estimate(Report peer, double typical) {
    Usage usage = peer.usage();
    double most = (usage.load() + typical * PRIOR_BUSY) / (usage.busy() + PRIOR_BUSY);
    // Forwarding, commits and a cold compiler take room too, though they belong to no bucket.
    long other = Math.max(0, (long) (usage.busy() * most) - usage.load());
    return new Capacity(peer.member(), peer.load() + other, other, most);
  }

  long ownedLoad() {
    return load - otherLoad;
  }

  /** How full the node would be with this much more load: 1 is all that it can carry. */
  double fullness(long more) {
    return (load + more) / most;
  }
}
