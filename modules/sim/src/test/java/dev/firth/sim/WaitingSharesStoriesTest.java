package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.world.Host;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Siblings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A share that waits in a bucket of the node that it was sent to follows that bucket. */
final class WaitingSharesStoriesTest {
  private static final Siblings PAIR = new Siblings(100, 2);

  @Stories
  void throughADoubling(long seed) {
    Story story = new Story(seed, 4);
    IntStream.range(0, 4).forEach(bucket -> story.write(story.stream(bucket)));
    List<Answer> answers = new ArrayList<>();
    sendHalf(story, story.owner(0), 0, answers);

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
    sendHalf(story, first, 0, answers);

    // It gives its buckets away, but stays to pass the answer on.
    story.faults.hold(Story.at(first, Step.RETIRE), Story.FOREVER);
    first.drain();
    story.world.run(200);
    sendHalf(story, other, 1, answers);
    story.until(() -> answers.size() == 2);

    assertThat(answers).allMatch(Answer.Ack.class::isInstance);
  }

  private static void sendHalf(Story story, Host to, int bucket, List<Answer> answers) {
    OneTry.send(to, OneTry.share(story, "pair", bucket, Place.ALONE).among(PAIR), answers::add);
    story.world.run(200);
  }
}
