package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdCollectionTest {
  private static final long GRACE_MS = 3_600_000;
  private static final long ROUND_MS = 100_000;
  private static final int ROUNDS = 9;
  private static final long CHECKPOINT_EVERY_MS = 4_000;

  @Test
  void packsAreCollectedThoughNoIncarnationLivesForAWholePeriod() {
    Story story = new Story(1, 16, GRACE_MS);
    Stream stream = story.stream(0);
    List<Host> hosts = story.rig.running();
    for (int round = 0; round < ROUNDS; round++) {
      story.writeFor(stream, ROUND_MS);
      Host victim = hosts.get(round % hosts.size());
      victim.pause();
      story.world.run(8_000);
      victim.resume();
    }

    long checkpoints = ROUNDS * ROUND_MS / CHECKPOINT_EVERY_MS;
    assertThat((long) story.rig.store().keysUnder("ids/").size()).isLessThan(checkpoints / 2);
    story.end();
  }
}
