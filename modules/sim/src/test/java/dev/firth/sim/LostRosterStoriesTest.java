package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.damage;
import static dev.firth.sim.Damages.endWith;
import static dev.firth.sim.Damages.incarnations;
import static dev.firth.sim.Damages.restartAll;
import static dev.firth.sim.Damages.store;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.sim.world.Host;
import java.util.List;
import java.util.function.Function;

/** The roster is lost, or goes back, while nodes run that know a later one. */
class LostRosterStoriesTest {
  private static final String KEY = "roster";

  @Stories
  void theyWriteALostOneAnew(long seed) {
    assertMended(seed, story -> () -> store(story).lose(KEY));
  }

  @Stories
  void theyWriteOverOneThatHasGoneBack(long seed) {
    assertMended(seed, story -> store(story).backUp(KEY));
  }

  @Stories
  void theyWriteOverOneThatAJoinHasBroughtBackToTheSameNumber(long seed) {
    Story story = new Story(seed, 4);
    Runnable goBack = store(story).backUp(KEY);
    story.until(story.rig.start("node-3")::started);
    story.world.run(A_WHILE_MS);
    List<Host> old = List.copyOf(story.rig.running());

    story.faults.hold(r -> r.key().equals(KEY) && old.contains(r.from()), Story.FOREVER);
    goBack.run();
    story.until(story.rig.start("node-4")::started);
    story.faults.heal();
    story.world.run(2 * A_WHILE_MS);

    assertThat(story.rig.running())
        .hasSize(5)
        .allSatisfy(host -> assertThat(host.node().status().members()).hasSize(5));
    story.end();
  }

  private static void assertMended(long seed, Function<Story, Runnable> harm) {
    for (boolean restartAtOnce : List.of(false, true)) {
      Story story = new Story(seed, 4);
      Runnable strike = harm.apply(story);
      restartAll(story);
      story.world.run(A_WHILE_MS);
      story.write(story.stream(0));

      strike.run();
      if (restartAtOnce) {
        story.rig.running().forEach(host -> restart(story, host));
      }
      story.world.run(2 * A_WHILE_MS);

      assertThat(damage(story)).isEmpty();
      assertThat(Json.read(store(story).peek(KEY), JsonNode.class).findValuesAsText("id"))
          .containsExactlyInAnyOrderElementsOf(incarnations(story));
      story.keepTime();
      endWith(story, story.send(story.stream(0)), story.send(story.stream(1)));
    }
  }

  private static void restart(Story story, Host host) {
    host.drain();
    story.until(() -> !story.rig.running().contains(host));
    story.until(story.rig.start(host.name())::started);
  }
}
