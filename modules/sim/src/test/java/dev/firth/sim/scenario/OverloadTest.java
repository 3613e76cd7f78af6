package dev.firth.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.StoreServers.Size;
import dev.firth.sim.scenario.Plan.Site;
import dev.firth.sim.world.World;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writers may wait for a cluster that has too much to do, but it should go on working. */
@Tag("slow")
class OverloadTest {
  @Test
  @ExpectedToFail(
      value = "Quiet tables share the full nodes' threads with the flood",
      withExceptions = AssertionError.class)
  void quietTablesAndGoodputKeepTheirLimitsInAFlood() {
    Scenario.Report report = Scenario.OVERLOAD.run(0, null, null);

    assertThat(report.broken()).as(report.figures()).isEmpty();
  }

  @Test
  void rowsAreVisibleInTimeOnNodesWithTooManyTables() {
    Hardware quarter = new Hardware(0.3, 1, 1_000, false, true);
    Workload.Table all = new Workload.Table("t", 4, 3.5, 4_000, 1);
    Plan plan =
        new Plan(
            new Site(2, _ -> quarter, 2, new Size(1, 40_000, 4_000), 16, 15_000),
            new Workload(933, 1, Workload.skewed(all, 350, 0)),
            Limits.FULL,
            trial -> trial.run(30_000));

    Figures figures = new Trial(new World(0, null), plan, null).run();

    assertThat(figures.visibleMs()).as(figures.toString()).isLessThanOrEqualTo(10_000);
  }
}
