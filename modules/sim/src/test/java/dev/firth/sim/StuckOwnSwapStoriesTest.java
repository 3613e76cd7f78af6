package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Timing;
import dev.firth.sim.faults.Step;

/** A table's only owner commits for itself, and gets no answer to any swap of the head. */
final class StuckOwnSwapStoriesTest {
  @Stories
  void laterRowsDoNotWaitForItAgainAfterEachVersion(long seed) {
    Story story = new Story(seed, 1);
    TimedWriters writers = new TimedWriters(story, 1);
    story.world.run(6_000);

    story.faults.cutFromStore(Story.at(story.owner(0), Step.HEAD), true, 30_000);
    story.world.run(30_000);

    assertThat(writers.stop().longestLagMs).isLessThan(2 * Timing.SECOND_COMMITTER_MS);
  }
}
