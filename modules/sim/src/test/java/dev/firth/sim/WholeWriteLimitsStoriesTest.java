package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import dev.firth.tables.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where writes of several keys fall short. Each story must hold for all of its seeds. */
final class WholeWriteLimitsStoriesTest {
  private static final int SEEDS = 300;

  /** This is how Java clients up to 0.2.0 send a write. */
  @Test
  @ExpectedToFail(
      value = "Nothing ties such shares together, so a tick can fall between them",
      withExceptions = AssertionError.class)
  void aVersionHoldsAllOrNoneOfSharesWithoutAToken() {
    withEachSeed(
        (story, streams) -> {
          List<List<Write>> writes = new ArrayList<>();
          for (long ms = 0; ms < 20 * Ticks.TICK_MS; ms += 50) {
            String id = "pieces:" + ms;
            writes.add(streams.stream().map(stream -> stream.write(id)).toList());
            story.world.run(50);

            assertThat(writes)
                .as("writes that a version holds in part")
                .noneMatch(shares -> shares.stream().map(Write::visible).distinct().count() > 1);
          }
        });
  }

  /** Gives a story streams to buckets of several owners. */
  private static void withEachSeed(BiConsumer<Story, List<Stream>> tell) {
    for (long seed = 0; seed < SEEDS; seed++) {
      Story story = new Story(seed, 16);
      List<Stream> streams = IntStream.range(0, 6).mapToObj(story::stream).toList();
      story.writeFor(streams, 4_000);
      tell.accept(story, streams);
    }
  }
}
