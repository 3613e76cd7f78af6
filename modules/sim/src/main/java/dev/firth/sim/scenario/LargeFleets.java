package dev.firth.sim.scenario;

import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.StoreServers.Size;
import dev.firth.sim.scenario.Plan.Site;
import dev.firth.sim.scenario.Workload.Relay;
import dev.firth.sim.scenario.Workload.Table;
import java.util.ArrayList;
import java.util.List;

/** The scenarios with ten times the fleet's tables, or more than ten times its nodes. */
final class LargeFleets {
  private static final int SCALE = 64;

  /** A row of events stands for so many, which keeps it larger than its key once it is sampled. */
  private static final int EVENTS_PER_ROW = 16;

  private LargeFleets() {}

  /** An owner is paused, a committer is killed, and then a tenth of the nodes. */
  static Plan nextFleet(int divisor) {
    int nodes = 240 / divisor;
    return new Plan(
        new Site(nodes, Scenario::anySmallMachine, 8, Size.spread(nodes), SCALE, 60_000),
        nextLoad(divisor),
        Limits.PROMISES,
        trial -> {
          trial.run(5_000);
          Troubles.pause(trial, trial.ownerOf(trial.hottest()), 30_000);
          trial.run(20_000);
          Troubles.kill(trial, trial.committerOf(trial.hottest().table));
          trial.run(15_000);
          killAtOnce(trial, nodes / 10);
          trial.run(25_000);
        });
  }

  static Plan thousandNodes() {
    return new Plan(
        new Site(1_000, Scenario::anySmallMachine, 8, Size.spread(240), SCALE, 60_000),
        nextLoad(1),
        Limits.PROMISES,
        trial -> {
          trial.run(5_000);
          killAtOnce(trial, 100);
          trial.run(25_000);
        });
  }

  static Plan busyTables(double polled) {
    List<Table> tables = Workload.skewed(new Table("t", 4, 100, 4_000, 1), 3_000, 0.5);
    return new Plan(
        new Site(16, _ -> Hardware.small(0.8), 8, Size.spread(16), 16, 30_000),
        new Workload(8_000, 8, tables, polled, List.of(), 1),
        Limits.PROMISES,
        trial -> {
          trial.run(10_000);
          Troubles.kill(trial, trial.healthyOwner());
          trial.run(20_000);
          Troubles.pause(trial, trial.healthyOwner(), 30_000);
          trial.run(20_000);
        });
  }

  static Plan upkeep() {
    Workload fleet = Workload.fleet(1, 16);
    return new Plan(
        new Site(70, Scenario::anySmallMachine, 8, Size.spread(64), 256, 240_000),
        new Workload(fleet.clients(), fleet.processes(), fleet.tables(), false),
        Limits.PROMISES,
        trial -> trial.run(240_000));
  }

  private static void killAtOnce(Trial trial, int count) {
    for (int i = 0; i < count; i++) {
      Troubles.kill(trial, trial.healthyNode());
    }
  }

  /**
   * A part of workloads/next-fleet.json. Gateways send half of the large tables' bytes. The small
   * tables lie on one node each, where a gateway's write costs about what a robot's does.
   */
  private static Workload nextLoad(int divisor) {
    List<Table> tables = new ArrayList<>();
    List<Relay> relays = new ArrayList<>();
    Table frames = new Table("frames", 64, 2_000.0 / divisor, 16_000, 10);
    for (Table table : Workload.skewed(frames, Math.ceilDiv(27, divisor), 0.4)) {
      tables.add(table);
      relays.add(new Relay(table.name(), table.mbPerS() / 1.68, 1_680_000, 8_000));
    }
    Table events = new Table("events", 64, 400.0 / divisor, 4_000, 10);
    for (Table table : Workload.skewed(events, Math.ceilDiv(13, divisor), 0.4)) {
      tables.add(table);
      double writesPerS = table.mbPerS() / 0.042 / EVENTS_PER_ROW;
      relays.add(new Relay(table.name(), writesPerS, 42_000, 200 * EVENTS_PER_ROW));
    }
    Table tail = new Table("tail", 4, 200.0 / divisor, 4_000, 1);
    tables.addAll(Workload.skewed(tail, 2_960 / divisor, 1));
    return new Workload(400_000 / divisor, 640 / divisor, tables, 1, relays, 0.4);
  }
}
