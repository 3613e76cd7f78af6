package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.FlowLimits;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.world.Exchange;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;

class SlowCheckpointStoriesTest {
  /** Long enough for a commit, a heartbeat and a trim of the log. */
  private static final long SLOW_MS = 4_200;

  @Stories
  void aLateTableCommitsWhileTheHoldingsThatKeepItsSegmentsAreBeingStored(long seed) {
    Story story = new Story(seed, 1);
    story.until(story.write(story.stream(0))::visible);
    Host owner = story.owner(0);
    story.faults.hold(request -> Step.of(request) == Step.HEAD, FOREVER);
    Write late = story.write(story.stream(0));
    story.world.run(FlowLimits.LATE_MS - 500);
    List<Exchange> held = new ArrayList<>();
    Runnable stop =
        story.rig.store().intercept(e -> at(owner, Step.HOLDINGS).test(e.request()) && held.add(e));
    story.until(() -> !held.isEmpty());

    story.faults.heal();
    story.world.run(SLOW_MS);
    assertThat(late.visible()).isTrue();
    stop.run();
    held.forEach(Exchange::deliver);
    story.world.run(1_000);
    story.faults.crash(owner, FOREVER);

    Damages.assertServed(story, story.stream(0));
    assertThat(Damages.damage(story)).isEmpty();
    story.end();
  }

  /** A slow trim goes on just after a checkpoint that no heartbeat has recorded yet. */
  @Stories
  void aSegmentStaysUntilAHeartbeatHasMovedTheReplayStart(long seed) {
    Story story = new Story(seed, 1);
    story.rig.store().setLatency(2, 4);
    TimedWriters writers = new TimedWriters(story, 1);
    story.world.run(1_000);
    Host owner = story.owner(0);
    String holdings = "holdings/" + story.incarnation(0);
    story.faults.hold(
        Story.at(owner, Step.DELETE).and(r -> r.key().startsWith(holdings)), Story.FOREVER);
    story.world.run(12_000);
    List<String> before = story.rig.store().keysUnder(holdings);
    story.until(() -> !before.containsAll(story.rig.store().keysUnder(holdings)));
    story.world.run(10);

    story.faults.heal();
    story.faults.hold(Story.at(owner, Step.HEARTBEAT), Story.FOREVER);
    story.world.run(200);
    story.faults.crash(owner, Story.FOREVER);
    story.world.run(3_000);

    writers.stop();
    story.end();
  }
}
