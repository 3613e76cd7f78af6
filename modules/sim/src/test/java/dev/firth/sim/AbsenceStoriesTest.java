package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.sim.check.Write;
import dev.firth.sim.load.Admin;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What callers see while a node leaves, is cut off or has died. */
final class AbsenceStoriesTest {
  @Stories
  void aNodeRefusesReadsAtOnceHoweverLongItHasLostTheStore(long seed) {
    Story story = new Story(seed, 1);
    story.write(story.stream(0));
    Host cut = story.owner(0);
    story.faults.cutFromStore(request -> request.from() == cut, false, FOREVER);
    story.world.run(5_000);

    for (int second = 5; second < 90; second++) {
      var read = Futures.enter(cut.loop(), () -> cut.node().writes().reload(TABLE));
      story.world.run(1_000);
      assertThat(read).as("after %d s", second).isCompletedExceptionally();
      assertThat(read.exceptionNow()).hasMessageContaining("out of service");
    }
    story.end();
  }

  @Stories
  void aQuestionWaitsForTheNextOwnerAsAWriteDoes(long seed) {
    Story story = new Story(seed, 1);
    Write write = story.write(story.stream(0));
    Host owner = story.owner(0);
    Host other = story.rig.running().stream().filter(h -> h != owner).findFirst().orElseThrow();
    story.faults.drain(owner, FOREVER);

    List<CompletableFuture<List<Boolean>>> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      answers.add(
          Futures.enter(
              other.loop(),
              () -> other.node().writes().written(story.table.ref(), 0, List.of(write.id()))));
      story.world.run(50);
    }
    story.until(() -> answers.stream().allMatch(CompletableFuture::isDone));

    assertThat(answers).map(CompletableFuture::join).containsOnly(List.of(true));
    story.end();
  }

  @Stories
  void aQuietTablesDoublingIsFinishedThoughAllWhoKnewOfItDied(long seed) {
    Story story = abandonedDoubling(seed, 0);

    story.until(() -> story.head().table().progress().buckets() == 4);
    story.end();
  }

  @Stories
  void aDoublingThatIsRefusedFinishesTheOneInItsWay(long seed) {
    Story story = abandonedDoubling(seed, 400 * Story.DAY_MS);

    new Admin(story.rig.clients()).doubleBuckets(TABLE);

    story.until(() -> story.head().table().progress().buckets() >= 4);
  }

  /** The doubling's head has landed, and the commit that asked for it is not sent again. */
  private static Story abandonedDoubling(long seed, long graceMs) {
    Story story = new Story(seed, 2, graceMs);
    story.stopReaders();
    String change =
        """
        {"requirements": [],
         "updates": [{"action": "set-properties", "updates": {"firth.buckets": "4"}}]}""";
    List<String> path = List.of("v1", "namespaces", TABLE.namespace(), "tables", TABLE.name());
    var request =
        new ApiRequest("POST", path, Map.of(), Map.of(), change.getBytes(UTF_8), Access.OPEN);
    Host asked = story.rig.running().getFirst();
    var _ = Futures.enter(asked.loop(), () -> asked.node().catalog().handle(request));
    story.until(() -> story.head().table().progress().doubling());
    story.rig.running().forEach(host -> story.faults.crash(host, 0));
    story.until(() -> story.rig.running().stream().filter(Host::started).count() >= 2);
    return story;
  }
}
