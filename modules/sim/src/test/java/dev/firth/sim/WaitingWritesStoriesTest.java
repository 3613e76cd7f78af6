package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A write that waits for the one before it, on the node that it was sent to, follows its bucket.
 */
final class WaitingWritesStoriesTest {
  private static final Place SECOND = new Place(2, Stream.atHome("first", 0), 1);

  @Stories
  void throughADoubling(long seed) {
    Story story = new Story(seed, 4);
    IntStream.range(0, 4).forEach(bucket -> story.write(story.stream(bucket)));
    List<Answer> answers = new ArrayList<>();
    send(story, story.owner(0), "second", SECOND, answers);

    new Admin(story.rig.clients()).doubleBuckets(Story.TABLE);
    story.until(() -> !answers.isEmpty());

    assertThat(answers)
        .noneMatch(a -> a instanceof Answer.Refusal no && no.code() == ErrorCode.NOT_OWNER);
    assertThat(story.head().table().progress().offsets()).hasSize(8);
  }

  @Stories
  void toItsNextOwner(long seed) {
    Story story = new Story(seed, 4);
    IntStream.range(0, 4).forEach(bucket -> story.write(story.stream(bucket)));
    Host first = story.owner(0);
    Host other = story.rig.running().stream().filter(h -> h != first).findFirst().orElseThrow();
    List<Answer> answers = new ArrayList<>();
    send(story, first, "second", SECOND, answers);

    // It gives its buckets away, but stays to pass the answer on.
    story.faults.hold(Story.at(first, Step.RETIRE), Story.FOREVER);
    first.drain();
    story.world.run(200);
    send(story, other, "first", Place.first(1), answers);
    story.until(() -> answers.size() == 2);

    assertThat(answers).allMatch(Answer.Ack.class::isInstance);
  }

  private static void send(Story story, Host to, String id, Place place, List<Answer> answers) {
    OneTry.send(to, OneTry.share(story, id, 0, place), answers::add);
    story.world.run(200);
  }
}
