package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Moves;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.store.Marks;
import dev.firth.wire.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A planned move beside writes of many keys waits only for its last bundles and one swap. */
@Tag("slow")
final class PreparedMoveStoriesTest {
  private static final int BUCKETS = 16;

  private Story story;
  private List<Stream> streams;
  private Host coordinator;
  private Host from;
  private Host to;
  private int bucket;
  private int writes;

  @Stories
  void theIdsAreStoredAndReadWhileTheLastBundleIsUndecided(long seed) {
    begin(seed);
    story.faults.hold(at(coordinator, Step.SEGMENT), 1_000);
    Write last = sendAndLetItBeLogged();
    order();
    story.world.run(700);
    assertThat(story.owner(bucket)).isSameAs(from);

    story.faults.hold(at(from, Step.IDS).or(at(to, Step.READ_IDS)), FOREVER);

    story.until(last::acknowledged);
    story.until(this::isAdopted);
    story.until(send()::acknowledged);
    story.end();
  }

  /** The IDs that were stored ahead name a write that the bucket does not have. */
  @Stories
  void theLastBundleAborts(long seed) {
    begin(seed);
    story.faults.hold(at(coordinator, Step.SEGMENT), FOREVER);
    Write last = sendAndLetItBeLogged();
    order();
    story.world.run(500);

    story.faults.crash(coordinator, FOREVER);

    story.until(() -> story.owner(bucket) == to);
    assertThat(story.count("heirs abort a bundle")).isPositive();
    story.until(last::visible);
    story.end();
  }

  @Stories
  void theNewOwnerLogsAtOnceButAnswersNobodyUntilItsMarkIsRaised(long seed) {
    begin(seed);
    story.faults.hold(PreparedMoveStoriesTest::raisesMark, FOREVER);
    order();
    story.until(this::isAdopted);

    Write plain = story.send(story.stream(bucket).via(to.name()));
    Write whole = send();
    story.until(() -> plain.durable() && whole.durable());
    story.world.run(3_000);

    assertThat(plain.acknowledged()).isFalse();
    assertThat(whole.acknowledged()).isFalse();
    story.faults.heal();
    story.until(() -> plain.acknowledged() && whole.acknowledged());
    story.end();
  }

  @Stories
  void norDoesItAnswerARepeatOfWhatItHasLoggedMeanwhile(long seed) {
    begin(seed);
    story.faults.hold(PreparedMoveStoriesTest::raisesMark, FOREVER);
    order();
    story.until(this::isAdopted);
    List<Write> whole = WholeWrite.send(streams, Stream.atHome("repeated", 0));
    story.until(whole.get(bucket)::durable);
    story.world.run(1_000);

    List<Answer> answers = new ArrayList<>();
    WholeWrite.repeat(streams, whole, answers::add);
    story.world.run(2_000);

    assertThat(answers).isEmpty();
    story.faults.heal();
    story.until(() -> !answers.isEmpty());
    assertThat(answers).singleElement().isInstanceOf(Answer.Ack.class);
    story.end();
  }

  /** Its own rows have taken the head past the record's start by then. */
  @Stories
  void aLateReadOfTheHeadShowsNoDamage(long seed) {
    begin(seed);
    story.faults.hold(at(from, Step.CLAIM), 1_000);
    order();
    story.world.run(900);
    // A node would give way if it alone could not read the head.
    story.faults.hold(request -> Step.of(request) == Step.READ_HEAD, FOREVER);
    story.until(this::isAdopted);
    long start = story.head().table().progress().offsets().get(bucket);
    Write write = story.send(story.stream(bucket).via(to.name()));
    story.until(() -> story.head().table().progress().offsets().get(bucket) > start);
    assertThat(story.owner(bucket)).isSameAs(to);

    story.faults.heal();
    story.until(() -> write.acknowledged() || !Damages.damage(story).isEmpty());

    assertThat(Damages.damage(story)).isEmpty();
    story.end();
  }

  @Stories
  void aRepeatOfTheLastBundlesWriteIsKnownToTheNewOwner(long seed) {
    begin(seed);
    story.faults.hold(at(coordinator, Step.SEGMENT), 600);
    Write last = sendAndLetItBeLogged();
    order();
    story.until(this::isAdopted);

    Answer answer = story.await(then -> streams.get(bucket).repeat(last, then));

    assertThat(answer)
        .isInstanceOfSatisfying(Answer.Ack.class, ack -> assertThat(ack.duplicate()).isTrue());
    story.end();
  }

  @ParameterizedTest
  @EnumSource
  void aFaultAtAnyStepLosesAndDoublesNothing(Mishap mishap) {
    for (int step = 0; step < 8; step++) {
      begin(step);
      List<Predicate<Request>> steps =
          List.of(
              at(from, Step.SEGMENT),
              at(coordinator, Step.SEGMENT),
              at(from, Step.IDS),
              at(to, Step.READ_IDS),
              at(from, Step.CLAIM),
              at(to, Step.READ_HEAD).and(_ -> story.owner(bucket) == to),
              PreparedMoveStoriesTest::raisesMark,
              at(to, Step.SEGMENT).and(_ -> story.owner(bucket) == to));
      List<Write> sent = new ArrayList<>(List.of(send()));
      story.world.run(story.world.between(0, 100));
      story.faults.trap(steps.get(step), mishap, 3_000);

      order();
      for (int i = 0; i < 8; i++) {
        sent.add(send());
        story.world.run(100);
      }

      String sprung = "trap of " + mishap;
      story.until(() -> story.count(sprung) > 0);
      story.until(() -> sent.stream().allMatch(Write::visible));
      story.end();
    }
  }

  /**
   * The table has buckets on three nodes, and the one that coordinates takes no part in the move.
   */
  private void begin(long seed) {
    story = new Story(seed, BUCKETS);
    story.writeFor(IntStream.range(0, BUCKETS).mapToObj(story::stream).toList(), 6_000);
    streams =
        IntStream.range(0, BUCKETS)
            .mapToObj(b -> story.stream(b).via(story.owner(b).name()))
            .toList();
    coordinator = story.owner(0);
    List<Host> others = story.rig.running().stream().filter(host -> host != coordinator).toList();
    from = others.getFirst();
    to = others.getLast();
    bucket =
        IntStream.range(0, BUCKETS).filter(b -> story.owner(b) == from).findFirst().orElseThrow();
    story.until(send()::visible);
    story.until(send()::visible);
  }

  /** Gives the moving bucket's share. */
  private Write send() {
    return WholeWrite.send(streams, Stream.atHome("whole" + writes++, 0)).get(bucket);
  }

  private Write sendAndLetItBeLogged() {
    Write write = send();
    story.world.run(200);
    return write;
  }

  private void order() {
    Moves.order(from, to, story.table.ref(), List.of(bucket));
  }

  private boolean isAdopted() {
    return to.node().status().tables().stream()
        .flatMap(table -> table.owned().stream())
        .anyMatch(owned -> owned.bucket() == bucket);
  }

  private static boolean raisesMark(Request request) {
    return request.writes() && request.key().startsWith(Marks.PREFIX + "buckets/");
  }
}
