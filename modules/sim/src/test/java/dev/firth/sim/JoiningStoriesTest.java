package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.sim.faults.Step;
import dev.firth.sim.world.Host;
import dev.firth.tables.StreamTable;
import java.util.concurrent.CompletableFuture;

/** A node meets trouble before it has joined. */
class JoiningStoriesTest {
  @Stories
  void aNodeThatLosesTheStoreAsItJoinsRefusesReadsAtOnce(long seed) {
    Story story = new Story(seed, 1);
    Host joining = story.rig.start("node-3");
    boolean[] lost = {false};
    story.faults.hold(
        request ->
            (lost[0] |= at(joining, Step.HEARTBEAT).test(request)) && request.from() == joining,
        FOREVER);
    story.world.run(4_000);

    CompletableFuture<StreamTable> read =
        Futures.enter(joining.loop(), () -> joining.node().writes().reload(Story.TABLE));
    story.world.run(500);

    assertThat(read).isCompletedExceptionally();
  }
}
