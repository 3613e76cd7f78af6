package dev.firth.sim.scenario;

import java.util.ArrayList;
import java.util.List;

/**
 * What a run's figures must keep to. In every run, too, no write is given up, no healthy node is
 * deposed, few bytes are received twice, and no process runs out of files.
 *
 * @param bystandersMs the 99th percentile of waits, in buckets that were neither struck nor flooded
 * @param lostSwaps the part of all swaps of heads
 * @param goodput the worst ten seconds of a flood, as a part of the best
 */
record Limits(
    long waitMs, long visibleMs, long bystandersMs, double lostSwaps, double goodput, Bill bill) {
  /**
   * What a run may cost.
   *
   * @param puts the whole cluster's, for each second
   * @param forwarded the part of the bytes that passes through a second node
   */
  record Bill(long owners, long puts, double forwarded, long moved) {
    static final Bill ANY =
        new Bill(Long.MAX_VALUE, Long.MAX_VALUE, Double.MAX_VALUE, Long.MAX_VALUE);
  }

  static final long ANY_MS = Long.MAX_VALUE;

  /** The part of the bytes that nodes may receive from clients more than once. */
  private static final double MOST_RESENT = 0.15;

  /** The 15 s and the 10 s. */
  static final Limits PROMISES = new Limits(15_000, 10_000, ANY_MS, 0.05, 0);

  /** Writes wait for as long as the cluster is full, but those that it has taken must not. */
  static final Limits FULL = new Limits(ANY_MS, 10_000, ANY_MS, 0.05, 0);

  Limits(long waitMs, long visibleMs, long bystandersMs, double lostSwaps, double goodput) {
    this(waitMs, visibleMs, bystandersMs, lostSwaps, goodput, Bill.ANY);
  }

  /** The broken ones, each as a rule's name, a colon and the figure. */
  List<String> brokenBy(Figures run) {
    List<String> broken = new ArrayList<>();
    check(broken, run.waitMs() <= waitMs, "P6 wait: " + run.waitMs() + " ms");
    check(broken, run.visibleMs() <= visibleMs, "P1 visible: " + run.visibleMs() + " ms");
    check(broken, run.givenUp() == 0, "given up: " + run.givenUp() + " writes");
    check(broken, run.deposed().isEmpty(), "healthy nodes deposed: " + run.deposed().size());
    check(broken, run.bystandersMs() <= bystandersMs, "bystanders: " + run.bystandersMs() + " ms");
    check(
        broken,
        run.lostSwaps() <= lostSwaps * run.swaps(),
        "lost swaps: " + run.lostSwaps() + " of " + run.swaps());
    check(
        broken,
        run.flood().worstMbPerS() >= goodput * run.flood().bestMbPerS(),
        "goodput: " + run.flood());
    double resent = run.traffic().resent();
    check(broken, resent <= MOST_RESENT, "received twice: %.0f%%".formatted(100 * resent));
    check(broken, !run.connections().ranOut(), "open files: " + run.connections());
    check(broken, run.spread().owners() <= bill.owners(), "owners: " + run.spread().owners());
    check(broken, run.spread().allPuts() <= bill.puts(), "puts: " + run.spread().allPuts() + "/s");
    check(broken, run.spread().moved() <= bill.moved(), "moved: " + run.spread().moved());
    double forwarded = run.traffic().forwarded();
    check(broken, forwarded <= bill.forwarded(), "forwarded: %.0f%%".formatted(100 * forwarded));
    return broken;
  }

  private static void check(List<String> broken, boolean holds, String otherwise) {
    if (!holds) {
      broken.add(otherwise);
    }
  }
}
