package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import java.util.ArrayList;
import java.util.List;

/** Each request for a key that is stuck holds a connection, and a thousand nodes may meet one. */
class StuckKeyStoriesTest {
  private static final long STUCK_MS = 5_000;

  @Stories
  void aStuckKeyDrawsFewReads(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host owner = story.owner(0);
    story.world.run(3_000);
    List<Request> reads = new ArrayList<>();
    story.faults.hold(StuckKeyStoriesTest::isData, STUCK_MS);
    var _ =
        story
            .rig
            .store()
            .intercept(
                exchange -> {
                  if (isData(exchange.request()) && !exchange.request().writes()) {
                    reads.add(exchange.request());
                  }
                  return false;
                });
    story.writeFor(stream, STUCK_MS);

    assertThat(reads).filteredOn(read -> owner.equals(read.from())).hasSizeBetween(1, 10);
    assertThat(reads).filteredOn(read -> !owner.equals(read.from())).hasSizeBetween(1, 10);
    story.end();
  }

  private static boolean isData(Request request) {
    return request.key().endsWith(".parquet");
  }
}
