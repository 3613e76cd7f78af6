package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;

class WrittenInACutStoriesTest {
  @Stories
  void aNodeAsksAnOwnerThatItCannotReachThroughTheStore(long seed) {
    Story story = new Story(seed, 1);
    Write write = story.write(story.stream(0));
    Host owner = story.owner(0);
    Host other = story.rig.running().stream().filter(h -> h != owner).findAny().orElseThrow();
    story.faults.cut(owner.name(), other.name(), FOREVER);
    story.faults.cut(other.name(), owner.name(), FOREVER);
    story.world.run(1_000);

    CompletableFuture<List<Boolean>> answer =
        Futures.enter(
            other.loop(),
            () -> other.node().writes().written(story.table.ref(), 0, List.of(write.id(), "new")));
    story.until(answer::isDone);

    assertThat(answer).isCompletedWithValue(List.of(true, false));
    assertThat(story.owner(0)).isSameAs(owner);
  }
}
