package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.load.Api;
import dev.firth.sim.load.Stream;

final class ClockStoriesTest {
  @Stories
  void aCommittersFastClockDatesNoVersionInTheFuture(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    story.rig.checks().wallClocksAreWrong(3_600_000);
    story.rig.running().forEach(host -> host.setWallError(3_600_000));
    story.writeFor(stream, 5_000);
    story.end();

    String path = "namespaces/" + Story.TABLE.namespace() + "/tables/" + Story.TABLE.name();
    Api.Reply loaded =
        story.await(then -> story.rig.clients().api().catalog("GET", path, "", then));
    assertThat(loaded.body().path("metadata").findValues("timestamp-ms"))
        .isNotEmpty()
        .extracting(JsonNode::asLong)
        .allSatisfy(ms -> assertThat(ms).isLessThanOrEqualTo(story.world.wallMs()));
  }
}
