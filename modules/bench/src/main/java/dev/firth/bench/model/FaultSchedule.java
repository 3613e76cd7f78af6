package dev.firth.bench.model;

import dev.firth.bench.workload.Fault;
import dev.firth.bench.workload.Fault.Kind;
import dev.firth.bench.workload.Fault.Target;
import dev.firth.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** A workload's faults with their repeats and jitter worked out from its seed. */
public final class FaultSchedule {
  /**
   * One occurrence of a fault.
   *
   * @param seed picks its victims, where the target is random
   */
  public record Strike(Fault fault, double atS, long seed) {}

  private FaultSchedule() {}

  /** In order of time. */
  public static List<Strike> of(Workload workload) {
    List<Strike> strikes = new ArrayList<>();
    for (Fault fault : workload.faults()) {
      double repeatsS = workload.seconds() - fault.atS() - fault.jitterS() - fault.forS();
      int repeats = fault.everyS() > 0 ? (int) Math.max(0, repeatsS / fault.everyS()) : 0;
      for (int n = 0; n <= repeats; n++) {
        long seed = Hashes.of(Hashes.mix(workload.seed()), strikes.size());
        double atS = fault.atS() + n * fault.everyS() + Hashes.fraction(seed) * fault.jitterS();
        strikes.addAll(
            fault.kind() == Kind.CHAIN
                ? chain(fault, atS, new SplittableRandom(seed))
                : List.of(new Strike(fault, atS, seed)));
      }
    }
    strikes.sort(Comparator.comparingDouble(Strike::atS));
    return strikes;
  }

  private static List<Strike> chain(Fault chain, double atS, SplittableRandom random) {
    List<Kind> kinds = List.of(Kind.KILL, Kind.PAUSE, Kind.CUT_STORE, Kind.CUT_PEERS);
    List<Target> targets = List.of(Target.HOT_OWNER, Target.HEIR, Target.COMMITTER);
    List<Strike> strikes = new ArrayList<>();
    for (; strikes.size() < chain.count(); atS += random.nextDouble(1, 5)) {
      Kind kind = kinds.get(random.nextInt(kinds.size()));
      Target target = targets.get(random.nextInt(targets.size()));
      Fault link = new Fault(atS, chain.forS(), kind, target, 1, 0, 0, 0, 0);
      strikes.add(new Strike(link, atS, random.nextLong()));
    }
    return strikes;
  }
}
