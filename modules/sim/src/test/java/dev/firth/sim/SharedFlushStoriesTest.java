package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.List;

/** Other nodes write a hot bucket's files from its owner's log. Every row of those is checked. */
class SharedFlushStoriesTest {
  /** At this scale a few small writes in each segment make a bucket hot. */
  private static final int SCALE = 1_024;

  private Story story;
  private Stream stream;
  private Host owner;

  @Stories
  void anOwnerWithRoomFlushesAloneAndOneWithoutIsHelped(long seed) {
    begin(seed, 0.5);
    assertThat(sharedFlushes(owner)).isZero();

    owner.pretend(SCALE, 0.8);
    writeFor(8_000);

    assertThat(sharedFlushes(owner)).isGreaterThan(2);
    story.end();
  }

  @Stories
  void helpersThatStopInTheMiddleCostOnlyTime(long seed) {
    begin(seed, 0.8);
    List<Host> helpers = story.rig.running().stream().filter(host -> host != owner).toList();
    story.faults.hold(
        request -> Step.of(request) == Step.DATA && helpers.contains(request.from()), 1_000);
    writeFor(600);
    story.faults.pause(helpers.getFirst(), 12_000);
    writeFor(4_000);
    story.faults.crash(helpers.getLast(), 5_000);
    writeFor(12_000);

    assertThat(sharedFlushes(owner)).isPositive();
    story.end();
  }

  @Stories
  void aPausedHelperIsNotWaitedOut(long seed) {
    begin(seed, 0.8);
    long beforeMs = story.rig.ledger().deadlines().slowestVisibleMs();
    story.faults.trap(
        request -> Step.of(request) == Step.READ_LOG && request.from() != owner,
        Mishap.PAUSE_BEFORE,
        12_000);
    writeFor(10_000);
    assertThat(story.count("trap of PAUSE_BEFORE")).isOne();
    assertThat(story.rig.ledger().deadlines().slowestVisibleMs()).isLessThan(beforeMs + 1_400);
    story.end();
  }

  @Stories
  void anOwnerDiesWhileItsFlushIsWithAHelper(long seed) {
    begin(seed, 0.8);
    long before = sharedFlushes(owner);
    for (int i = 0; i < 200 && sharedFlushes(owner) == before; i++) {
      writeFor(50);
    }
    assertThat(sharedFlushes(owner)).isGreaterThan(before);
    writeFor(story.world.between(0, 1_800));
    story.faults.crash(owner, FOREVER);
    writeFor(8_000);

    story.end();
  }

  private void begin(long seed, double busy) {
    story = new Story(seed, 1);
    stream = new Stream(story.rig.clients(), story.table, 0, true);
    story.write(stream);
    owner = story.owner(0);
    story.rig.running().forEach(host -> host.pretend(SCALE, host == owner ? busy : 0));
    story.keepTime();
    writeFor(8_000);
  }

  private void writeFor(long ms) {
    for (long endMs = story.world.nowMs() + ms; story.world.nowMs() < endMs; story.world.run(12)) {
      stream.write("hot:" + story.world.nowMs(), Write.MAX_ROWS);
    }
  }

  private static long sharedFlushes(Host host) {
    return host.node().status().counters().get("shared_flushes");
  }
}
