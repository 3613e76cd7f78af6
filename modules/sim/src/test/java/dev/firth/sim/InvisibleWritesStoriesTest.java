package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.world.Host;
import dev.firth.tables.iceberg.Keys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InvisibleWritesStoriesTest {
  @Test
  void theAgeKeepsRisingThroughALongOutageOfTheStore() {
    Story story = new Story(1, 1);
    story.until(story.write(story.stream(0))::visible);
    Write write = story.write(story.stream(0));
    story.faults.cutFromStore(_ -> true, false, 70_000);

    story.world.run(60_000);

    assertThat(write.visible()).isFalse();
    assertThat(story.rig.running())
        .as("the age of the oldest invisible write, by node")
        .map(host -> host.node().status().oldestInvisibleMs())
        .anyMatch(ageMs -> ageMs > 50_000);

    story.until(write::visible);
    story.until(
        () ->
            story.rig.running().stream().allMatch(h -> h.node().status().oldestInvisibleMs() == 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theAgeOutlivesAnOwnerThatLeavesWhileNoNodeReachesTheHead(boolean drains) {
    Story story = new Story(1, 1);
    story.until(story.write(story.stream(0))::visible);
    story.faults.cutFromStore(
        request -> request.key().equals(Keys.head(Story.TABLE)), false, FOREVER);
    Write write = story.write(story.stream(0));
    Host owner = story.owner(0);
    if (drains) {
      owner.drain();
      story.world.run(5_000);
    }
    owner.crash();

    story.world.run(20_000);

    assertThat(write.visible()).isFalse();
    assertThat(story.rig.running())
        .as("the age of the oldest invisible write, by node")
        .map(host -> host.node().status().oldestInvisibleMs())
        .anyMatch(ageMs -> ageMs >= 20_000);

    story.faults.heal();
    story.until(write::visible);
    story.world.run(5_000);

    assertThat(story.rig.running()).allMatch(h -> h.node().status().oldestInvisibleMs() == 0);
  }

  @Test
  void anOwnerSaysWhyItsRowsAreLate() {
    Story story = new Story(1, 1);
    story.until(story.write(story.stream(0))::visible);
    story.faults.hold(request -> Step.of(request) == Step.MANIFEST, FOREVER);
    story.write(story.stream(0));
    assertThat(story.owner(0).node().status().tables().getFirst().lateBecause()).isNull();

    story.world.run(11_000);

    assertThat(story.owner(0).node().status().tables().getFirst().lateBecause())
        .contains("is waiting for the store");
  }

  @Test
  void someNodeReportsTheAgeOfADeadNodesInvisibleWrite() {
    Story story = new Story(1, 1);
    story.until(story.write(story.stream(0))::visible);
    story.faults.hold(request -> Step.of(request) == Step.DATA, 30_000);
    Write write = story.write(story.stream(0));
    story.faults.crash(story.owner(0), FOREVER);

    story.world.run(20_000);

    assertThat(write.visible()).isFalse();
    assertThat(story.rig.running())
        .as("the age of the oldest invisible write, by node")
        .map(host -> host.node().status().oldestInvisibleMs())
        .anyMatch(ageMs -> ageMs > 10_000);

    story.until(write::visible);
    story.world.run(3_000);

    assertThat(story.rig.running()).allMatch(h -> h.node().status().oldestInvisibleMs() == 0);
  }
}
