package dev.firth.sim.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.firth.sim.Rig;
import dev.firth.sim.world.World;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The model's own arithmetic, on a machine whose node is idle. */
class MachineTest {
  private static final int SCALE = 100;
  private static final double SECOND_US = 1e6;

  private final World world = new World(0, null);

  @Test
  void threadsShareFullCoresByWeightAndNoneGetsMoreThanOne() {
    Machine machine = start(Hardware.small(1));
    SimThread heavy = busyThread(machine, 100);
    SimThread normal = busyThread(machine, 3);
    SimThread light = busyThread(machine, 1);
    world.run(1_000);

    assertThat(heavy.usedUs()).isCloseTo(SECOND_US, withinPercentage(1));
    assertThat(normal.usedUs()).isCloseTo(0.75 * SECOND_US, withinPercentage(3));
    assertThat(light.usedUs()).isCloseTo(0.25 * SECOND_US, withinPercentage(3));
  }

  @Test
  void aPausedProcessGetsNothingDone() {
    Machine machine = start(Hardware.small(1));
    SimThread thread = busyThread(machine, 1);
    machine.host.pause();
    world.run(1_000);
    assertThat(thread.usedUs()).isZero();
  }

  @Test
  void workTakesLongerOnASlowMachineAndInAColdProcess() {
    assertThat(start(Hardware.small(0.5)).processor.timeFor(100)).isEqualTo(200);
    assertThat(start(Hardware.small(1).cold()).processor.timeFor(100)).isBetween(250.0, 300.0);
  }

  @Test
  void aPutTakesAsLongAsOneConnectionNeedsForTheBytesThatItStandsFor() {
    Machine machine = start(new Hardware(8, 1, 10_000, false, true));
    assertThat(msToPut(machine, 1, 90_000_000)).isBetween(1_000L, 1_300L);
  }

  @Test
  void putsShareTheMachinesLink() {
    Machine machine = start(new Hardware(8, 1, 50, false, true));
    assertThat(msToPut(machine, 4, 25_000_000)).isBetween(2_000L, 2_300L);
  }

  private Machine start(Hardware hardware) {
    Datacenter datacenter =
        new Datacenter(world, SCALE, StoreServers.Size.spread(4), () -> hardware);
    Rig rig = new Rig(world, new Rig.Budgets(1 << 20, 1 << 20, 0), 1 << 20, datacenter);
    assertThat(world.runUntil(rig.start("node")::started, 30_000)).isTrue();
    return datacenter.machines().getFirst();
  }

  private static SimThread busyThread(Machine machine, double weight) {
    SimThread thread = machine.processor.newThread("test", weight);
    thread.charge(10 * SECOND_US);
    return thread;
  }

  private long msToPut(Machine machine, int puts, int bytes) {
    long startMs = world.nowMs();
    CompletableFuture<?>[] all =
        Stream.iterate(0, n -> n + 1)
            .limit(puts)
            .map(
                n ->
                    machine
                        .environment
                        .store()
                        .put("logs/test/" + n, Unpooled.wrappedBuffer(new byte[bytes / SCALE])))
            .toArray(CompletableFuture[]::new);
    assertThat(world.runUntil(CompletableFuture.allOf(all)::isDone, 10_000)).isTrue();
    return world.nowMs() - startMs;
  }
}
