package dev.firth.bench.model;

import dev.firth.bench.workload.Fault;
import dev.firth.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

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
        strikes.add(new Strike(fault, atS, seed));
      }
    }
    strikes.sort(Comparator.comparingDouble(Strike::atS));
    return strikes;
  }
}
