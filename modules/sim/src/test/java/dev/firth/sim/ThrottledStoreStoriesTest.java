package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Timing;
import dev.firth.wire.Timeouts;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Forty busy tables need about 200 puts a second, and the store refuses some. */
@Tag("slow")
final class ThrottledStoreStoriesTest {
  /** What was acknowledged before the store slowed down has the first 30 s. */
  @Test
  @ExpectedToFail(
      value = "The limit on a node's commits goes by its CPU, and not by the store",
      withExceptions = AssertionError.class)
  void nodesComeToTakeOnlyWhatTheStoreLetsThemCommitInTime() {
    Story story = new Story(1, 1);
    TimedWriters writers = writeToFortyTables(story);
    story.faults.throttlePuts(70, 60_000);
    story.world.run(30_000);
    writers.longestLagMs = 0;
    story.world.run(30_000);

    assertThat(writers.stop().longestLagMs).isLessThan(Timing.VISIBLE_MS);
  }

  @Stories
  void aStoreThatRefusesAFifthWhateverItIsSentHoldsNoTableBack(long seed) {
    Story story = new Story(seed, 1);
    TimedWriters writers = writeToFortyTables(story);
    story.faults.refusePuts(() -> story.world.chance(0.2), 40_000);
    story.world.run(40_000);

    assertThat(writers.stop().longestLagMs).isLessThan(Timing.VISIBLE_MS);
    assertThat(writers.longestWaitMs).isLessThan(Timeouts.HANDOFF_MS);
  }

  @Test
  @ExpectedToFail(
      value = "The limit on a node's commits goes by its CPU, and not by the store",
      withExceptions = AssertionFailedError.class)
  void writesAreTakenInTimeOnAStoreThatTakesHalf() {
    Story story = new Story(1, 1);
    TimedWriters writers = writeToFortyTables(story);
    story.faults.throttlePuts(100, 60_000);
    story.world.run(60_000);

    assertThat(writers.stop().longestWaitMs < Timeouts.HANDOFF_MS).isTrue();
  }

  private static TimedWriters writeToFortyTables(Story story) {
    TimedWriters writers =
        new TimedWriters(
            story, IntStream.range(0, 40).mapToObj(n -> story.another("t" + n).pinging()).toList());
    story.world.run(4_000);
    return writers;
  }
}
