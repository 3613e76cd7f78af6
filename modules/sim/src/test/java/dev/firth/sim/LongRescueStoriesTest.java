package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node dies with a write in its log whose files take an heir several turns to store. */
class LongRescueStoriesTest {
  private static final int FILES = 35_000;

  private final Story story = new Story(1, 4, Story.DAY_MS);

  /** The heir that stored each file. */
  private final List<Host> uploaders = new ArrayList<>();

  private final Write huge;

  LongRescueStoriesTest() {
    story.rig.start("node-3");
    Admin admin = new Admin(story.rig.clients());
    admin.create(Admin.name("backlog"), 1, "identity", false);
    story.until(admin::idle);
    Stream stream = new Stream(story.rig.clients(), story.load(Admin.name("backlog")), 0, true);
    story.world.run(3_000);
    story
        .rig
        .store()
        .observe(
            (request, _, _, _) -> {
              if (request.from() instanceof Host host && Step.of(request) == Step.DATA) {
                uploaders.add(host);
              }
            });
    huge = stream.write("huge", FILES);
    story.until(() -> huge.acknowledged() && !uploaders.isEmpty());
    Host owner = uploaders.getFirst();
    story.faults.crash(owner, FOREVER);
    story.until(() -> uploaders.getLast() != owner);
    uploaders.clear();
  }

  @Test
  void onlyOneHeirWritesTheFiles() {
    story.until(huge::visible);

    assertThat(uploaders.stream().distinct()).hasSize(1);
    story.end();
  }

  @Test
  void oneOtherHeirStartsAgainIfTheFirstDies() {
    Host first = halfway();
    story.faults.crash(first, FOREVER);
    uploaders.clear();
    story.until(huge::visible);

    assertThat(uploaders.stream().filter(host -> host != first).distinct()).hasSize(1);
    story.end();
  }

  @Test
  void anotherHeirStartsAgainIfTheFirstStopsGettingOn() {
    Host first = halfway();
    story.faults.hold(Story.at(first, Step.DATA), FOREVER);
    story.until(huge::visible);

    story.end();
  }

  private Host halfway() {
    story.until(() -> uploaders.size() > FILES / 2);
    return uploaders.getLast();
  }
}
