package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Writes of several keys meet owners that have little room. */
@Tag("slow")
final class FullOwnersStoriesTest {
  private static final int BUCKETS = 32;
  private static final int OWNERS = 6;
  private static final String TURNED_AWAY = "proposals_turned_away";

  /** Each may refuse it once for its line. One whose whole buffer is full may do so again. */
  @Stories
  void ownersThatFillInTurnDoNotKeepTurningAWriteAway(long seed) {
    Story story = new Story(seed, BUCKETS, new Rig.Budgets(16 << 10, 1 << 20, Story.DAY_MS));
    story.stopReaders();
    IntStream.range(3, OWNERS).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    story.world.run(3_000);
    List<Stream> gateway = streams(story);
    story.until(WholeWrite.send(gateway, "first").getFirst()::visible);
    streams(story).forEach(robot -> flood(story, robot));

    for (int n = 0; n < 25; n++) {
      long before = story.total(TURNED_AWAY);
      story.until(WholeWrite.send(gateway, "whole:" + n, 1).getFirst()::acknowledged);
      assertThat(story.total(TURNED_AWAY) - before).isLessThanOrEqualTo(2 * OWNERS);
    }
    assertThat(story.total(TURNED_AWAY)).as("the owners were often full").isGreaterThan(25);
  }

  @Test
  void writesOfSeveralKeysAndManyPartitionsAreVisibleInTime() {
    KnownMiss.assertNoneIn(10, FullOwnersStoriesTest::missesWithManyFiles);
  }

  /** Two nodes get a write of 6,000 partitions for each of 14 tables at once. */
  private static boolean missesWithManyFiles(long seed) {
    Story story = new Story(seed, 1, Story.DAY_MS);
    story.rig.running().getLast().drain();
    story.world.run(3_000);
    story.rig.store().setLatency(180, 200);
    List<List<Stream>> tables =
        IntStream.range(0, 14).mapToObj(n -> story.another("t" + n, 16, "identity")).toList();
    tables.forEach(streams -> story.until(WholeWrite.send(streams, "first").getFirst()::visible));
    TimedWriters timer = new TimedWriters(story, List.of());
    tables.forEach(streams -> timer.time(WholeWrite.send(streams, "large", 375).getFirst()));
    return timer.stop().longestLagMs > 10_000;
  }

  private static List<Stream> streams(Story story) {
    return IntStream.range(0, BUCKETS)
        .mapToObj(n -> new Stream(story.rig.clients(), story.table, n, true).patient())
        .toList();
  }

  private static void flood(Story story, Stream robot) {
    if (!robot.full()) {
      robot.write("robot:" + story.world.nowMs(), 38);
    }
    story.world.after(story.world.between(30, 300), () -> flood(story, robot));
  }
}
