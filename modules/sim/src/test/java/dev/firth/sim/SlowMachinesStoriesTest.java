package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Machines that go on working, but slowly. Each story must hold for all of its seeds. */
@Tag("slow")
final class SlowMachinesStoriesTest {
  private static final int SEEDS = 30;
  private static final long SPELL_MS = 6_000;

  @Test
  void noNodeGivesWayWhenAllWaitForCoresNowAndThen() {
    for (long seed = 0; seed < SEEDS; seed++) {
      Story story = new Story(seed, 16);
      IntStream.range(3, 8).forEach(n -> story.rig.start("node-" + n));
      story.world.run(6_000);
      story.rig.running().forEach(host -> waitForCoresInSpells(story, host));

      story.writeFor(story.stream(0), 60_000);

      assertThat(story.rig.running())
          .map(host -> host.node().status().counters().get("incarnations"))
          .containsOnly(1L);
    }
  }

  /** One of four processes runs for 50 ms in each 7 s. It holds none of the table's own keys. */
  @Test
  @ExpectedToFail(
      value = "Every log has segments on every process, and acknowledges nothing past a gap",
      withExceptions = AssertionError.class)
  void aTableTakesWritesInTimeThoughOneProcessOfTheStoreIsFarTooSlow() {
    for (long seed = 0; seed < SEEDS; seed++) {
      Story story = new Story(seed, 4);
      TimedWriters writers = new TimedWriters(story, 4);
      story.world.run(5_000);
      Predicate<Request> slow =
          request ->
              request.key().hashCode() % 4 == 0
                  && !request.key().contains(Story.TABLE.name())
                  && !request.key().contains(story.table.ref().uuid().toString());
      for (int turn = 0; turn < 8; turn++) {
        story.faults.hold(slow, 6_950);
        story.world.run(7_000);
      }

      assertThat(writers.stop().longestWaitMs).isLessThanOrEqualTo(15_000);
    }
  }

  /** In a spell, other work keeps the node off the cores for 60 ms at a time. */
  private static void waitForCoresInSpells(Story story, Host host) {
    long spellMs = story.world.between(0, SPELL_MS);
    story.faults.stutter(host, 60, 10, spellMs);
    story.world.after(
        spellMs + story.world.between(0, SPELL_MS), () -> waitForCoresInSpells(story, host));
  }
}
