package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.FollowChecker;
import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "One node's answers go through the store, and the others' go directly",
      withExceptions = KnownMiss.class)
  void acknowledgementsComeInTheOrderOfOffsetsThoughANodeIsCutFromTheOwner() {
    KnownMiss.assertNoneIn(10, OrderStoriesTest::isOvertakenInACut);
  }

  /** The second write is sent well after the first has its offset in the log. */
  private static boolean isOvertakenInACut(long seed) {
    Story story = new Story(seed, 1);
    story.write(story.stream(0));
    Host owner = story.owner(0);
    Host cut = story.rig.running().stream().filter(host -> host != owner).findAny().orElseThrow();
    story.faults.cut(cut.name(), owner.name(), FOREVER);
    FollowChecker log = new FollowChecker(story.world, story.rig.ledger());
    UUID table = story.table.ref().uuid();
    long end = log.end(table, 0);

    Write first = story.send(story.stream(0).patient().via(cut.name()));
    story.until(() -> log.end(table, 0) > end);
    story.write(story.stream(0).via(owner.name()));

    return !first.acknowledged();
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
