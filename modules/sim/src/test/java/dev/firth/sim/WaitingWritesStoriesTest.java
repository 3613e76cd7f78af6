package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A write that waits with its coordinator for a silent owner follows the bucket that it was sent
 * to. Its sender is patient, so only the nodes can bring it there in time.
 */
final class WaitingWritesStoriesTest {
  @Stories
  void throughADoubling(long seed) {
    Story story = new Story(seed, 16);
    List<Write> write = sendWhileAnOwnerIsPaused(story);

    new Admin(story.rig.clients()).doubleBuckets(Story.TABLE);

    story.until(write.getFirst()::acknowledged);
    story.until(() -> story.head().table().progress().offsets().size() == 32);
    story.end();
  }

  @Stories
  void toItsNextOwner(long seed) {
    Story story = new Story(seed, 16);
    List<Write> write = sendWhileAnOwnerIsPaused(story);
    Host first = story.owner(0);

    // It gives its buckets away, but stays to pass the answer on.
    story.faults.hold(Story.at(first, Step.RETIRE), Story.FOREVER);
    story.faults.drain(first, 500);

    story.until(write.getFirst()::acknowledged);
    assertThat(story.owner(0)).isNotEqualTo(first);
    story.end();
  }

  private static List<Write> sendWhileAnOwnerIsPaused(Story story) {
    story.writeFor(IntStream.range(0, 16).mapToObj(story::stream).toList(), 8_000);
    Host first = story.owner(0);
    List<Stream> streams =
        IntStream.range(0, 16).mapToObj(n -> story.stream(n).via(first.name()).patient()).toList();
    Host other = story.rig.running().stream().filter(h -> h != first).findFirst().orElseThrow();
    story.until(WholeWrite.send(streams, "finds the owners").getFirst()::acknowledged);
    story.keepTime();
    story.faults.pause(other, 1_300);
    // The write must not be proposed yet, so it waits behind one that has been.
    WholeWrite.send(streams, "proposed");
    story.world.run(100);
    List<Write> write = WholeWrite.send(streams, "waits");
    story.world.run(100);
    assertThat(write).noneMatch(Write::acknowledged);
    return write;
  }
}
