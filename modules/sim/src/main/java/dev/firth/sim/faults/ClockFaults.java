package dev.firth.sim.faults;

import dev.firth.sim.Rig;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import java.util.List;

/**
 * Faults after which no node's time of day is the true one, so that versions can only be held to
 * the order of their writes: a hypervisor stops a node's clocks, or the store's clock steps back.
 */
public final class ClockFaults {
  private static final long DAY_MS = 86_400_000;

  private final Rig rig;
  private final World world;
  private long storeErrorMs;

  public ClockFaults(Rig rig) {
    this.rig = rig;
    this.world = rig.world();
    rig.checks().storeClockIsWrong(DAY_MS);
  }

  /** Causes a few of them within so long. They come one at a time, among any other faults. */
  public void within(long ms) {
    long pauseMs = world.between(0, ms / 2);
    long stopMs = world.oneOf(300L, 800L, 1_200L, 4_000L);
    if (pauseMs + stopMs < ms) {
      world.after(pauseMs, () -> cause(stopMs));
      world.after(pauseMs + stopMs + 1, () -> within(ms - pauseMs - stopMs));
    }
  }

  private void cause(long stopMs) {
    List<Host> running = rig.running();
    if (running.isEmpty() || world.chance(0.3)) {
      world.mark("the store's clock steps back");
      storeErrorMs -= world.oneOf(2_000L, 35_000L, 300_000L);
      long errorMs = storeErrorMs;
      rig.store().setStamps(ms -> ms + errorMs);
    } else {
      world.mark("a node's clocks are stopped");
      rig.faults().stopClocks(world.pick(running), stopMs);
    }
  }
}
