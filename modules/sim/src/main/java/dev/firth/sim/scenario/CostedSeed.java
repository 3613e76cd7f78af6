package dev.firth.sim.scenario;

import dev.firth.sim.Seeds.Passed;
import dev.firth.sim.cost.StoreServers;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import java.io.PrintStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A small cluster with costs, drawn from a seed, and one kind of trouble. Unless that is a flood,
 * the machines that are left can carry the load, so both time limits must hold throughout.
 */
public final class CostedSeed {
  /** What a small machine of average speed takes when it is full. */
  private static final double NODE_MB_PER_S = 60;

  private static final long TROUBLE_MS = 18_000;

  private enum Kind {
    KILL,
    PAUSE,
    STUTTER,
    FAILING_HEIRS,
    DATA_PUTS,
    STORE_CUT,
    FLOOD,
    HOT_FLOOD
  }

  private CostedSeed() {}

  public static Passed run(long seed, @Nullable PrintStream timeline, @Nullable PrintStream trace) {
    World world = new World(seed, trace);
    Kind kind = world.oneOf(Kind.values());
    int victims = kind == Kind.FAILING_HEIRS ? (int) world.between(2, 3) : 1;
    int left = (int) world.between(3, 6);
    double load = world.random().nextDouble(0.1, 0.45);
    boolean floods = kind == Kind.FLOOD || kind == Kind.HOT_FLOOD;
    // A flood fills either the cores or the link to the store, which carries each byte twice.
    double linkMbPerS = floods ? world.oneOf(50, 300) : 300;
    double nodeMbPerS = Math.min(NODE_MB_PER_S, linkMbPerS / 2);
    Workload workload =
        Workload.mixed(
            load * left * nodeMbPerS,
            world.oneOf(16, 32),
            world.oneOf(1, 3),
            (int) world.between(1, 8));
    Plan.Site site =
        new Plan.Site(
            left + victims,
            _ -> Scenario.anySmallMachine(world).withLink(linkMbPerS),
            world.oneOf(2, 8),
            StoreServers.Size.spread(12),
            128,
            9_000);
    Limits limits = floods ? Limits.FULL : Limits.PROMISES;
    Plan plan =
        new Plan(site, workload, limits, trial -> inflict(trial, kind, victims, load, nodeMbPerS));
    world.mark("with costs: " + kind);
    Figures figures = new Trial(world, plan, timeline).run();
    if (timeline != null) {
      timeline.printf(
          "%s, %d nodes, %.0f MB/s%n%s", kind, site.nodes(), workload.mbPerS(), figures);
    }
    List<String> broken = limits.brokenBy(figures);
    if (!broken.isEmpty()) {
      String rule = broken.getFirst().split(":", 2)[0];
      world.require(false, rule, () -> kind + ", " + String.join("; ", broken));
    }
    return new Passed(kind.name(), figures.visibleMs(), figures.waitMs(), world.marks().keySet());
  }

  private static void inflict(Trial trial, Kind kind, int victims, double load, double nodeMbPerS) {
    World world = trial.world;
    trial.run(world.between(0, 3_000));
    Bucket hottest = trial.hottest();
    Host host = world.chance(0.5) ? trial.ownerOf(hottest) : trial.committerOf(hottest.table);
    switch (kind) {
      case KILL -> Troubles.kill(trial, host, world.between(0, TROUBLE_MS));
      case PAUSE -> Troubles.pause(trial, host, world.between(500, TROUBLE_MS));
      case STUTTER ->
          Troubles.stutter(
              trial, host, world.between(200, 3_000), world.between(20, 1_000), TROUBLE_MS);
      case FAILING_HEIRS -> {
        stop(trial, host);
        for (int i = 1; i < victims; i++) {
          Host heir = trial.nextHeir();
          trial.run(world.between(0, 800));
          stop(trial, heir);
        }
      }
      case DATA_PUTS -> Troubles.failDataPuts(trial, host, TROUBLE_MS);
      case STORE_CUT -> Troubles.cutFromStore(trial, host, TROUBLE_MS);
      case FLOOD -> trial.flood(bucket -> bucket.table.buckets() > 4, 2.5 / load, 11_000);
      case HOT_FLOOD -> trial.flood(hottest::equals, 2 * nodeMbPerS / hottest.mbPerS, 11_000);
    }
    trial.run(kind == Kind.FLOOD || kind == Kind.HOT_FLOOD ? 0 : TROUBLE_MS);
  }

  private static void stop(Trial trial, Host host) {
    if (trial.world.chance(0.5)) {
      Troubles.kill(trial, host);
    } else {
      Troubles.pause(trial, host, TROUBLE_MS);
    }
  }
}
