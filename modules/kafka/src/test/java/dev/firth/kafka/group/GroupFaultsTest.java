package dev.firth.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import org.junit.jupiter.api.Test;

/**
 * Consumers commit while nodes are paused and replaced, all nodes coordinate at once, and the store
 * loses requests and answers. No offset may go back, and no two members may commit the same one.
 */
class GroupFaultsTest {
  static final long FAULTS_MS = 180_000;

  @Test
  void noCommittedOffsetIsLostOrReadStaleAndTheGroupGoesOn() {
    for (int seed = 0; seed < Integer.getInteger("firth.groups.seeds", 40); seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed);
      var ledger = new SimulatedConsumer.Ledger();
      for (int i = 0; i < 3; i++) {
        new SimulatedConsumer(cluster, ledger, seed % 2 == 0).run();
      }
      while (cluster.loop.nowMs() < FAULTS_MS) {
        beginFault(cluster);
        cluster.loop.advance(cluster.loop.random().nextInt(10_000));
      }
      // Faults and sleeps end, and then the sessions of members that were left behind.
      cluster.loop.advance(120_000);
      long[] before = ledger.committed.clone();
      cluster.loop.advance(15_000);

      assertThat(cluster.bugs).as("seed %d", seed).isEmpty();
      for (int partition = 0; partition < before.length; partition++) {
        assertThat(ledger.committed[partition])
            .as("progress with seed %d", seed)
            .isGreaterThan(before[partition]);
      }
    }
  }

  private static void beginFault(SimulatedCluster cluster) {
    Loop loop = cluster.loop;
    SimulatedNode node = cluster.nodes.get(loop.random().nextInt(cluster.nodes.size()));
    long lastsMs = loop.random().nextInt(2_000, 35_000);
    switch (loop.random().nextInt(4)) {
      case 0 -> {
        node.pause();
        loop.schedule(lastsMs, node::wake);
      }
      case 1 -> {
        node.pause();
        loop.schedule(Timing.SILENT_MS, node::freeze);
        loop.schedule(lastsMs, node::wake);
        loop.schedule(lastsMs + loop.random().nextInt(-500, 2_000), node::rejoin);
      }
      case 2 -> {
        node.store.failing = loop.random().nextBoolean() ? 1 : 0.4;
        loop.schedule(lastsMs, () -> node.store.failing = 0);
      }
      default -> {
        cluster.split = true;
        loop.schedule(lastsMs, () -> cluster.split = false);
      }
    }
  }
}
