package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.world.Host;
import java.util.stream.IntStream;

/** A node that has given way gets no buckets that it would only lose again. */
final class ComebackStoriesTest {
  @Stories
  void aNodeStaysOutWhileItsLogCannotBeWritten(long seed) {
    Story story = new Story(seed, 16);
    TimedWriters writers = new TimedWriters(story, 16);
    story.world.run(5_000);
    Host hindered = story.owner(0);
    String first = story.incarnation(0);

    story.faults.cutFromStore(Story.at(hindered, Step.SEGMENT), false, FOREVER);
    story.until(() -> story.owner(0) != hindered);
    story.world.run(4_000);
    new Admin(story.rig.clients()).doubleBuckets(Story.TABLE);
    story.world.run(10_000);

    assertThat(hindered.node().status().self().id()).as("its incarnation").isEqualTo(first);
    assertThat(IntStream.range(0, 16).mapToObj(story::owner)).doesNotContain(hindered);
    assertThat(writers.stop().longestWaitMs).isLessThan(15_000);
    story.faults.heal();
    story.until(() -> !hindered.node().status().self().id().equals(first));
  }
}
