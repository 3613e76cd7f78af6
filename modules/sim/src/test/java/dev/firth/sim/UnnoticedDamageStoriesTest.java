package dev.firth.sim;

import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.world.Host;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damage that a node answers past. Each story must hold for all of its seeds. */
final class UnnoticedDamageStoriesTest {
  private static final int SEEDS = 30;

  @Test
  @ExpectedToFail(
      value = "The segment's put succeeds on an empty disk, and the check beside it read the old",
      withExceptions = AssertionError.class)
  void nothingIsAcknowledgedOnADiskThatIsSwappedDuringTheWrite() {
    for (long seed = 0; seed < SEEDS; seed++) {
      Story story = new Story(seed, 1, 600_000);
      story.until(story.write(story.stream(0))::visible);
      story.stopReaders();
      Host owner = story.owner(0);
      story.faults.hold(at(owner, Step.HEARTBEAT), FOREVER);
      story.faults.hold(at(owner, Step.SEGMENT), 500);

      Write write = story.send(story.stream(0).via(owner.name()).patient());
      story.world.run(490);
      store(story).lose("");
      story.world.run(400);

      assertThat(write.acknowledged()).as("acknowledged on the empty disk").isFalse();
    }
  }
}
