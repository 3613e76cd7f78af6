package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import dev.firth.tables.Ticks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write of several keys is a share for each of their buckets, all under one ID. */
final class WholeWriteStoriesTest {
  @Test
  @ExpectedToFail(
      value = "Each owner dates its share by itself, and a tick can fall between them",
      withExceptions = AssertionError.class)
  void aVersionHoldsAllOfAWriteOrNone() {
    Story story = new Story(1, 16);
    List<Stream> streams = List.of(story.stream(0), story.stream(1), story.stream(2));
    story.writeFor(streams, 4_000);
    List<List<Write>> writes = new ArrayList<>();

    for (long ms = 0; ms < 20 * Ticks.TICK_MS; ms += 50) {
      String id = "whole:" + ms;
      writes.add(streams.stream().map(stream -> stream.write(id)).toList());
      story.world.run(50);

      assertThat(writes)
          .noneMatch(shares -> shares.stream().map(Write::visible).distinct().count() > 1);
    }
  }
}
