package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Network;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a sender is told of a write that it sends once, and that a node sends on twice. */
class FirstTryStoriesTest {
  @Test
  void itIsNoDuplicateThoughItsOwnerDiesAfterLoggingIt() {
    List<Answer> answers = new ArrayList<>();
    for (long seed = 0; seed < 8; seed++) {
      Story story = new Story(seed, 1);
      story.write(story.stream(0));
      Host owner = story.owner(0);
      // The stream's own tries reach no node, so the one that is sent alone is the first.
      Stream stream = story.stream(0).via(owner.name());
      story.faults.cut(Network.CLIENTS, owner.name(), FOREVER);
      story.faults.trap(at(owner, Step.SEGMENT), Mishap.CRASH_AFTER, FOREVER);
      int before = answers.size();

      stream.repeat(story.send(stream), answers::add);
      story.until(() -> answers.size() > before);
    }

    assertThat(answers)
        .noneMatch(answer -> answer instanceof Answer.Ack ack && ack.duplicate())
        .anyMatch(Answer.Ack.class::isInstance);
  }

  @Test
  void itGetsTheAnswerThatWasLostBeforeADoubling() {
    for (long seed = 0; seed < 6; seed++) {
      Story story = new Story(seed, 1);
      story.write(story.stream(0));
      Share share =
          OneTry.share(story, "once", 0, Place.first(Place.newTicket(story.world.random())));
      Answer.Ack lost = send(story, share);
      new Admin(story.rig.clients()).doubleBuckets(Story.TABLE);
      story.untilMarked("a table is doubled");
      Share repeat = share.at(Place.first(Place.newTicket(story.world.random())));

      assertThat(send(story, share))
          .extracting(Answer.Ack::duplicate, Answer.Ack::epoch, Answer.Ack::offset)
          .containsExactly(false, lost.epoch(), lost.offset());
      assertThat(send(story, repeat).duplicate()).isTrue();
    }
  }

  private static Answer.Ack send(Story story, Share share) {
    Host node = story.rig.running().getFirst();
    return (Answer.Ack) story.<Answer>await(then -> OneTry.send(node, share, then));
  }

  @Test
  void onAStreamItGetsTheAnswerThatItsDeadOwnerOwedIt() {
    for (long seed = 0; seed < 6; seed++) {
      Story story = new Story(seed, 1);
      story.write(story.stream(0));
      Host owner = story.owner(0);
      Host other = story.rig.running().stream().filter(h -> h != owner).findAny().orElseThrow();
      story.faults.trap(at(owner, Step.SEGMENT), Mishap.CRASH_AFTER, FOREVER);
      Place place = Place.first(Place.newTicket(story.world.random()));

      assertThat(OneTry.submit(story, other, 0, place))
          .isInstanceOfSatisfying(
              Answer.Ack.class,
              ack -> {
                assertThat(ack.duplicate()).isFalse();
                assertThat(ack.epoch()).isEqualTo(1);
              });
    }
  }
}
