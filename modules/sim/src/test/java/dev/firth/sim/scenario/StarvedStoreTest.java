package dev.firth.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.StoreServers.Size;
import dev.firth.sim.scenario.Plan.Site;
import dev.firth.sim.world.World;
import org.junit.jupiter.api.Test;

/** The scenario {@code starved-process}, with fewer nodes and only robots. */
class StarvedStoreTest {
  @Test
  void limitsHoldWhileOneProcessHasTheCpuForHalfOfItsLoad() {
    Plan plan =
        new Plan(
            new Site(6, _ -> Hardware.small(1), 6, Size.spread(16).likeS3(), 64, 10_000),
            Workload.mixed(150, 16, 1, 8),
            Limits.PROMISES,
            trial -> {
              trial.starveStoreProcess(0.04, 30_000);
              trial.run(30_000);
            });

    Figures run = new Trial(new World(0, null), plan, null).run();

    assertThat(plan.limits().brokenBy(run)).as(run.toString()).isEmpty();
    assertThat(run.mbPerS()).isGreaterThan(0.9 * run.offeredMbPerS());
  }
}
