package dev.firth.sim.scenario;

import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.StoreServers.Size;
import dev.firth.sim.scenario.Plan.Site;
import dev.firth.sim.world.Host;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The scenarios in which several nodes fail, together or in turn, while gateways write. */
final class Chains {
  private static final long FAULT_MS = 20_000;

  private enum Fault {
    KILL,
    PAUSE,
    CUT_FROM_STORE,
    CUT_FROM_PEERS
  }

  private enum Victim {
    OWNER,
    HEIR,
    COMMITTER
  }

  private Chains() {}

  /** The seed draws each fault, its victim, and the 1 to 5 s until the next. */
  static Plan drawn(int faults) {
    List<Workload.Table> tables =
        Stream.of(4, 64, 1_024).map(n -> new Workload.Table("t" + n, n, 0.3, 800, 1)).toList();
    List<Workload.Relay> relays =
        tables.stream().map(table -> new Workload.Relay(table.name(), 15, 42_000, 211)).toList();
    return new Plan(
        new Site(16, _ -> Hardware.small(1), 1, Size.spread(64), 1, 9_000),
        new Workload(256, 16, tables, false, relays),
        Limits.PROMISES,
        trial -> {
          for (int i = 0; i < faults; i++) {
            trial.run(trial.world.between(1_000, 5_000));
            strike(trial, trial.world.pick(tables));
          }
          trial.run(FAULT_MS / 2);
        });
  }

  static Plan tenthKilled() {
    return new Plan(
        new Site(
            70,
            world -> new Hardware(0.6, world.random().nextDouble(0.5, 1), 300, true, true),
            1,
            Size.spread(64),
            1,
            15_000),
        Workload.gateways(8, 4),
        Limits.PROMISES,
        trial -> {
          trial.run(trial.world.between(1_000, 3_000));
          for (int i = 0; i < 7; i++) {
            Troubles.kill(trial, trial.healthyOwner());
          }
          trial.run(12_000);
        });
  }

  static Plan crowdedPause(Workload load) {
    return crowded(load, 1, (trial, host) -> Troubles.pause(trial, host, 30_000));
  }

  /** The first victim owns the hottest bucket. */
  static Plan crowded(Workload load, int victims, BiConsumer<Trial, Host> fault) {
    return new Plan(
        new Site(16, _ -> Hardware.small(1), 6, Size.spread(16).likeS3(), 16, 18_000),
        load,
        Limits.PROMISES,
        trial -> {
          trial.stealCpu(0.3);
          trial.run(trial.world.between(2_000, 4_000));
          for (int i = 0; i < victims; i++) {
            fault.accept(trial, trial.ownerOf(trial.hottest()));
          }
          trial.run(12_000);
        });
  }

  /** One failure should cost no write more than 5 s. */
  static Plan atPeak(Consumer<Trial> fault) {
    return new Plan(
        new Site(16, _ -> Hardware.small(1), 6, Size.spread(16).likeS3(), 16, 24_000),
        Workload.peakCell(),
        new Limits(5_000, 10_000, Limits.ANY_MS, 0.05, 0),
        trial -> {
          trial.stealCpu(0.3);
          trial.run(trial.world.between(2_000, 4_000));
          fault.accept(trial);
          trial.run(12_000);
        });
  }

  private static void strike(Trial trial, Workload.Table table) {
    Host host =
        switch (trial.world.oneOf(Victim.values())) {
          case OWNER -> trial.anyOwnerOf(table);
          case HEIR -> trial.lastHeir();
          case COMMITTER -> trial.lastCommitterOf(table);
        };
    switch (trial.world.oneOf(Fault.values())) {
      case KILL -> Troubles.kill(trial, host, FAULT_MS);
      case PAUSE -> Troubles.pause(trial, host, FAULT_MS);
      case CUT_FROM_STORE -> Troubles.cutFromStore(trial, host, FAULT_MS);
      case CUT_FROM_PEERS -> Troubles.cutFromPeers(trial, host, FAULT_MS);
    }
  }
}
