package dev.firth.sim;

import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;

import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import java.util.List;
import java.util.stream.IntStream;

/** Writes of several keys keep the 15 s and the 10 s, as others do. */
final class RoundsInTimeStoriesTest {
  @Stories
  void writesAreAcknowledgedInTimeThoughAllNodesAreCutFromEachOther(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 6).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    store(story).setLatency(180, 200);
    story.keepTime();
    for (Host from : story.rig.running()) {
      story.rig.running().stream()
          .filter(to -> to != from)
          .forEach(to -> story.faults.cut(from.name(), to.name(), FOREVER));
    }

    for (long ms = 0; ms < 40_000; ms += 100) {
      if (streams.stream().noneMatch(Stream::full)) {
        WholeWrite.send(streams, "whole:" + ms);
      }
      story.world.run(100);
    }
  }
}
