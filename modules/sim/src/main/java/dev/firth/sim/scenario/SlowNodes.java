package dev.firth.sim.scenario;

import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.StoreServers.Size;
import dev.firth.sim.scenario.Plan.Site;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The scenarios in which one machine of a cell is slow, while the others have room. */
final class SlowNodes {
  /** A slow node may cost writers no more than a dead one. */
  private static final Limits LIKE_A_FAILURE = new Limits(10_000, 10_000, Limits.ANY_MS, 0.05, 0);

  private static final double MB_PER_S = 260;

  private SlowNodes() {}

  static Plan oneOfTen(BiConsumer<Trial, Host> fault) {
    return cell(
        MB_PER_S,
        trial -> {
          trial.run(trial.world.between(0, 3_000));
          fault.accept(trial, trial.healthyOwner());
          trial.run(30_000);
        });
  }

  static Plan slowHeir() {
    return oneOfTen(
        (trial, _) -> {
          Troubles.kill(trial, trial.ownerOf(trial.hottest()));
          trial.run(1_000);
          Troubles.starve(trial, trial.healthyOwner(), 0.25);
        });
  }

  static Plan wandering() {
    return cell(
        MB_PER_S,
        trial -> {
          // The spells do not depend on what the nodes do, so that designs can be compared.
          SplittableRandom spells = new SplittableRandom(trial.world.seed());
          long endMs = trial.world.nowMs() + 60_000;
          for (Host host : trial.healthyNodes()) {
            double[] stolen = {0};
            drawSpells(trial, host, spells.split(), stolen);
            trial.steal(host, () -> trial.world.nowMs() < endMs ? stolen[0] : 0);
          }
          trial.run(60_000);
        });
  }

  static Plan jump() {
    return cell(
        MB_PER_S * 1.8,
        trial -> {
          trial.setLevel(0.3);
          trial.run(20_000);
          trial.setLevel(1);
          trial.run(40_000);
        });
  }

  /** In one spell of eight, a machine loses 40 to 70% of its time. */
  private static void drawSpells(Trial trial, Host host, SplittableRandom random, double[] stolen) {
    stolen[0] = random.nextInt(8) == 0 ? random.nextDouble(0.4, 0.7) : 0.05;
    var _ = trial.strike(host, "loses %.0f%% of its time".formatted(100 * stolen[0]));
    trial.world.after(
        random.nextLong(10_000, 20_000), () -> drawSpells(trial, host, random, stolen));
  }

  /** Gateways send half of the bytes, to two tables that each have a hot bucket. */
  private static Plan cell(double mbPerS, Consumer<Trial> script) {
    Workload.Table frames = new Workload.Table("frames", 64, mbPerS / 2, 16_000, 6);
    List<Workload.Table> tables = new ArrayList<>(Workload.skewed(frames, 2, 0.7));
    List<Workload.Relay> relays =
        tables.stream()
            .map(table -> new Workload.Relay(table.name(), table.mbPerS() / 1.68, 1_680_000, 8_000))
            .toList();
    tables.addAll(Workload.skewed(new Workload.Table("tail", 4, 4, 4_000, 1), 8, 1));
    return new Plan(
        new Site(10, _ -> Hardware.small(1), 6, Size.spread(16).likeS3(), 32, 15_000),
        new Workload(4_000, 2, tables, false, relays),
        LIKE_A_FAILURE,
        script);
  }
}
