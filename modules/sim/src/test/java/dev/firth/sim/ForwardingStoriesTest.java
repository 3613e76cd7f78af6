package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.wire.Timeouts;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a node that forwards tells a slow owner from one that is gone. */
class ForwardingStoriesTest {
  @Stories
  void aLateCommitSendsNoShareThroughTheStore(long seed) {
    Story story = new Story(seed, 16);
    IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
    story.world.run(4_000);
    Host committer = story.committer();
    int theirs =
        IntStream.range(0, 16).filter(b -> story.owner(b) == committer).min().orElseThrow();
    int ours = IntStream.range(0, 16).filter(b -> story.owner(b) != committer).min().orElseThrow();
    Host forwarder = story.owner(ours);

    // Each stall makes a call late, and ends before the link would count as silent.
    for (int stalls = 0; stalls < 12; stalls++) {
      story.send(story.stream(ours).via(forwarder.name()));
      story.rig.network().stall(forwarder.name(), committer.name(), 1_700);
      story.writeFor(story.stream(theirs).via(forwarder.name()), 2_100);
    }

    assertThat(forwarder.node().status().counters()).containsEntry("detoured", 0L);
    story.end();
  }

  @Stories
  void aProcessThatWakesToFindItsAddressTakenStaysOut(long seed) {
    Story story = new Story(seed, 16);
    Stream stream = story.stream(0);
    story.write(stream);
    Host old = story.owner(0);
    story.faults.pause(old, 6_000);
    story.world.run(3_000);
    story.rig.start(old.name());
    story.keepTime();

    story.writeFor(stream, 40_000);

    assertThat(old.node().status().counters()).containsEntry("incarnations", 1L);
    story.faults.crash(old, FOREVER);
    story.end();
  }

  /** The cluster is too large for news of a new owner to be sent to every node. */
  @Test
  void aNodeWithAStaleRouteDoesNotWaitOutAPausedOwnersSilence() {
    Story story = new Story(1, 1);
    List<Host> hosts = IntStream.range(3, 40).mapToObj(n -> story.rig.start("node-" + n)).toList();
    story.until(() -> hosts.stream().allMatch(Host::started));
    story.world.run(5_000);
    story.write(story.stream(0));
    Host old = story.owner(0);
    List<Stream> streams =
        hosts.stream()
            .filter(host -> host != old)
            .limit(8)
            .map(host -> story.stream(0).via(host.name()))
            .toList();
    streams.forEach(story::write);
    story.faults.pause(old, FOREVER);
    story.until(() -> story.owner(0) != old);

    for (Stream stream : streams) {
      long sentMs = story.world.nowMs();
      story.write(stream);
      assertThat(story.world.nowMs() - sentMs).isLessThan(Timeouts.SILENT_MS);
    }
    story.end();
  }
}
