package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.function.BiConsumer;

/** A new owner has no tickets, and a sender that stays with one node must never notice that. */
class OrderStoriesTest {
  @Stories
  void aPipelineCrossesADrainWithoutBeingOutOfOrder(long seed) {
    pipelineCrosses(seed, false, (story, owner) -> story.faults.drain(owner, FOREVER));
  }

  @Stories
  void aPipelineCrossesItsOwnNodesDrainWithoutBeingOutOfOrder(long seed) {
    pipelineCrosses(seed, true, (story, owner) -> story.faults.drain(owner, FOREVER));
  }

  @Stories
  void aPipelineCrossesACrashWithoutBeingOutOfOrder(long seed) {
    pipelineCrosses(seed, false, (story, owner) -> story.faults.crash(owner, FOREVER));
  }

  private static void pipelineCrosses(
      long seed, boolean viaOwner, BiConsumer<Story, Host> handoff) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0).patient();
    story.write(stream);
    Host old = story.owner(0);
    Host other = story.rig.running().stream().filter(host -> host != old).findAny().orElseThrow();
    stream.via(viaOwner ? old.name() : other.name());
    // Unlike a real server, a simulated one lets shares pass those that wait for a table to load.
    story.rig.running().forEach(host -> story.write(story.stream(0).via(host.name())));

    for (int i = 0; i < 300; i++) {
      story.send(stream);
      stream.repeatInLine();
      story.world.run(20);
      if (i == 50) {
        handoff.accept(story, old);
      }
    }
    story.write(stream);

    assertThat(story.owner(0)).isNotSameAs(old);
    assertThat(story.count("a stream is told that it is out of order")).isZero();
    story.end();
  }
}
