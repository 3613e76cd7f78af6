package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import org.junit.jupiter.api.Test;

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
