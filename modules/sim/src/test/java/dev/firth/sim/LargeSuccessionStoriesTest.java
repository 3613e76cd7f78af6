package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Api;
import dev.firth.sim.world.Host;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Committers of a table with so many owners that some of their calls are always late. */
@Tag("slow")
final class LargeSuccessionStoriesTest {
  /** The fewest that make a large cluster, which must still act as one when it has lost a node. */
  private static final int NODES = 17;

  private static final int BUCKETS = 32;

  /** On real machines, those logs filled the link of each committer in turn. */
  @Stories
  void aCommitterThatHearsManyOwnersLateDoesNotReadAllTheirLogs(long seed) {
    Story story = spreadOverAllNodes(seed);
    Host committer = story.committer();
    int own =
        IntStream.range(0, BUCKETS)
            .filter(b -> story.owner(b) == committer)
            .findFirst()
            .orElseThrow();
    Set<String> logs = new HashSet<>();
    story
        .rig
        .store()
        .intercept(
            exchange -> {
              if (Story.at(committer, Step.READ_LOG).test(exchange.request())) {
                String key = exchange.request().key();
                logs.add(key.substring(0, key.lastIndexOf('/')));
              }
              return false;
            });
    story.rig.running().stream()
        .filter(host -> host != committer)
        .limit(10)
        .forEach(host -> story.rig.network().stall(host.name(), committer.name(), 9_000));
    story.faults.hide(key -> key.startsWith("letters/"), 9_000);
    story.faults.hold(r -> Step.of(r) == Step.FREEZE, 9_000);

    Write write = story.write(story.stream(own).via(committer.name()));
    story.world.run(7_000);

    assertThat(logs).hasSizeLessThanOrEqualTo(4);
    Damages.endWith(story, write);
  }

  /** On real machines, owners passed over one live successor after another. */
  @Test
  void ownersSettleOnASuccessorThoughCallsAreLate() {
    assertThat(LongStream.of(1, 2, 3).map(this::failoversWhileCallsAreLate).average().orElseThrow())
        .as("the nodes that owners passed over, the paused committer included")
        .isLessThan(1.5 * NODES);
  }

  private long failoversWhileCallsAreLate(long seed) {
    Story story = spreadOverAllNodes(seed);
    TimedWriters writers = new TimedWriters(story, BUCKETS);
    story.world.run(story.world.between(2_000, 3_800));
    Host first = story.committer();
    story.keepTime();

    story.faults.pause(first, FOREVER);
    for (int step = 0; step < 32; step++) {
      for (Host from : story.rig.running()) {
        for (Host to : story.rig.running()) {
          story.rig.network().stall(from.name(), to.name(), story.world.between(200, 300));
        }
      }
      story.world.run(250);
    }
    long failovers = story.total("commit_failovers");

    writers.stop();
    story.end();
    return failovers;
  }

  private static Story spreadOverAllNodes(long seed) {
    Story story = new Story(seed, BUCKETS);
    IntStream.range(3, NODES).forEach(n -> story.rig.start("node-" + n));
    story.until(
        () ->
            story.rig.running().stream()
                .allMatch(host -> host.started() && host.node().members().size() == NODES));
    String change =
        """
        {"requirements": [],
         "updates": [{"action": "set-properties", "updates": {"firth.min-owners": "%d"}}]}"""
            .formatted(NODES);
    Api api = story.rig.clients().api();
    Api.Reply reply =
        story.await(then -> api.catalog("POST", "namespaces/fleet/tables/frames", change, then));
    assertThat(reply.ok()).isTrue();
    new TimedWriters(story, BUCKETS).stop();
    story.until(
        () -> IntStream.range(0, BUCKETS).mapToObj(story::owner).distinct().count() == NODES);
    return story;
  }
}
