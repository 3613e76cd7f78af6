package dev.firth.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.StoreServers.Size;
import dev.firth.sim.faults.Faults;
import dev.firth.sim.scenario.Plan.Site;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Faults that strike nodes with little CPU to spare. Each test ends at the first seed that misses a
 * limit because of its fault, so other random draws cannot make it pass.
 */
class FullCpusTest {
  private static final int SEEDS = 40;

  private record Cluster(int nodes, double cores, Workload workload) {
    boolean keepsTime(long seed, Consumer<Trial> fault) {
      Hardware hardware = new Hardware(cores, 1, 1_000, false, true);
      Plan plan =
          new Plan(
              new Site(nodes, _ -> hardware, 2, new Size(1, 40_000, 4_000), 16, 15_000),
              workload,
              Limits.PROMISES,
              trial -> {
                trial.run(5_000);
                fault.accept(trial);
                trial.run(30_000);
              });
      Figures run = new Trial(new World(seed, null), plan, null).run();
      return run.visibleMs() <= plan.limits().visibleMs() && run.waitMs() <= plan.limits().waitMs();
    }

    void assertKeepsTimeThrough(Consumer<Trial> fault) {
      LongStream missed = LongStream.range(0, SEEDS).filter(seed -> !keepsTime(seed, fault));

      assertThat(missed.filter(seed -> keepsTime(seed, _ -> {})).findFirst())
          .as("a seed that keeps the 10 s and the 15 s only without the fault")
          .isEmpty();
    }
  }

  /** The scenario {@code store-cut}, with a sixth of the nodes and of each one's cores. */
  @Test
  @ExpectedToFail(
      value = "Heirs that are nearly full must rescue many tables, and then carry them too",
      withExceptions = AssertionError.class)
  void limitsHoldWhenAThirdOfTheNodesWithManyTablesAreCutFromTheStore() {
    new Cluster(3, 0.2, equalTables(100, 4, 1))
        .assertKeepsTimeThrough(trial -> Troubles.cutFromStore(trial, trial.healthyNode(), 20_000));
  }

  @Test
  @ExpectedToFail(
      value = "Calls that go round a cut take CPU and time that a starved node does not have",
      withExceptions = AssertionError.class)
  void limitsHoldInASplitOfNodesWhoseCoresOtherWorkHasTaken() {
    new Cluster(4, 0.04, equalTables(4, 16, 0.6)).assertKeepsTimeThrough(FullCpusTest::splitFour);
  }

  private static Workload equalTables(int count, int buckets, double mbPerS) {
    Workload.Table all = new Workload.Table("t", buckets, mbPerS, 4_000, 1);
    return new Workload((int) (267 * mbPerS), 1, Workload.skewed(all, count, 0));
  }

  private static void splitFour(Trial trial) {
    List<String> earlier = new ArrayList<>();
    for (int node = 0; node < 4; node++) {
      Host host = trial.healthyNode();
      Faults faults = trial.strike(host, "is cut from two nodes");
      for (String other : node < 2 ? List.<String>of() : earlier.subList(0, 2)) {
        faults.cut(host.name(), other, 30_000);
        faults.cut(other, host.name(), 30_000);
      }
      earlier.add(host.name());
    }
  }
}
