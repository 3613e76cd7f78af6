package dev.firth.sim;

import static dev.firth.sim.Story.DAY_MS;
import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.TABLE;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Planner;
import dev.firth.sim.load.Robot;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Ways in which conditional puts and commits have gone wrong elsewhere. */
@Tag("slow")
class CommitStoriesTest {
  static List<Arguments> conditionalPuts() {
    List<Mishap> mishaps =
        List.of(Mishap.LOST_REPLY, Mishap.REFUSED, Mishap.LANDS_LATE, Mishap.CRASH_AFTER);
    return List.of(
            Step.SEGMENT,
            Step.HEARTBEAT,
            Step.FREEZE,
            Step.SEAL,
            Step.CLAIM,
            Step.RETIRE,
            Step.ROSTER,
            Step.HEAD,
            Step.IMPORT_RECORD)
        .stream()
        .flatMap(step -> mishaps.stream().map(mishap -> Arguments.of(step, mishap)))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("conditionalPuts")
  void eachKindOfConditionalPutGoesWrongOnceDuringATakeover(Step step, Mishap mishap) {
    Story story = new Story(1, 2);
    story.keepTime();
    Stream stream = story.stream(0);
    story.write(stream);
    story.faults.crash(story.owner(0), FOREVER);
    story.faults.trap(request -> Step.of(request) == step, mishap, 3_000);
    Planner planner = new Planner(story.rig.clients(), TABLE, false);
    story.writeFor(stream, 8_000);
    story.until(planner::over);
    assertThat(story.count("trap at " + step)).isOne();
    story.end();
  }

  @Stories
  void aDeadCommittersSwapLandsJustAfterItsSuccessorsRead(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host committer = story.owner(0);
    story.faults.trap(at(committer, Step.HEAD), Mishap.CRASH_AND_LANDS_AFTER_A_READ, FOREVER);
    story.writeFor(stream, 8_000);
    assertThat(committer.alive()).isFalse();
    story.end();
  }

  @Stories
  void aCommitterWakesAfterAnotherHasAdvancedAndCollected(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host first = story.owner(0);
    story.faults.trap(at(first, Step.HEAD), Mishap.PAUSE_BEFORE, FOREVER);
    story.writeFor(stream, 15_000);
    assertThat(story.count("metadata is collected")).isPositive();

    Host second = story.owner(0);
    story.faults.heal();
    story.world.run(300);
    story.faults.crash(second, FOREVER);
    story.writeFor(stream, 5_000);
    story.end();
  }

  @Stories
  void anIdleBucketKeepsItsOffsetWhenEveryVersionThatNamedItHasExpired(long seed) {
    Story story = new Story(seed, 2);
    Stream idle = story.stream(0);
    Write old = story.write(idle);
    story.writeFor(story.stream(1), 8_000);
    story.world.skip(30 * DAY_MS);
    story.writeFor(story.stream(1), 8_000);
    story.rig.running().forEach(host -> story.faults.crash(host, 0));
    Write next = story.send(idle);
    story.end();
    assertThat(old.visible() && next.visible()).isTrue();
  }

  @Stories
  void everyOfferArrivesTwice(long seed) {
    Story story = new Story(seed, 16);
    story.keepTime();
    story.rig.network().setRepeats(1);
    Robot robot = new Robot(story.rig.clients(), "robot", TABLE, 100);
    story.world.run(12_000);
    robot.stop();
    assertThat(story.count("a peer's call is delivered twice")).isGreaterThan(10);
    story.end();
  }

  @Stories
  void anOwnerThatCannotReachAnyPeerStillCommitsInTime(long seed) {
    Story story = new Story(seed, 16);
    story.keepTime();
    List<Stream> streams = List.of(story.stream(0), story.stream(1), story.stream(2));
    streams.forEach(story::write);
    String alone = story.owner(2).name();
    story.rig.running().forEach(host -> story.faults.cut(alone, host.name(), FOREVER));
    for (int round = 0; round < 100; round++) {
      for (int bucket = 0; bucket < streams.size(); bucket++) {
        story.send(streams.get(bucket).via(story.owner(bucket).name()));
      }
      story.world.run(300);
    }
    story.end();
  }

  @Stories
  void anOwnerSoonPassesOverACommitterAndACandidateThatHaveLostTheStore(long seed) {
    Story story = new Story(seed, 16);
    story.keepTime();
    List<Integer> buckets = List.of(0, 1, 2, 3);
    buckets.forEach(bucket -> story.write(story.stream(bucket)));
    story.world.run(4_000);
    int bucket =
        buckets.stream().filter(b -> story.owner(b) != story.committer()).findAny().orElseThrow();
    Host last = story.owner(bucket);
    Stream stream = story.stream(bucket).via(last.name());
    story.writeFor(stream, 6_000);
    Write previous = story.write(stream);
    story.until(previous::visible);
    // The cut comes just before the next tick, so that the owner does not suspect them yet.
    Write write = story.write(stream);
    story.world.run(200);
    story.faults.cutFromStore(request -> request.from() != last, false, FOREVER);

    story.world.run(4_500);

    assertThat(write.visible()).isTrue();
    story.end();
  }

  @Stories
  void sixtyFourBucketsAndTenImportsDoNotFightForTheHead(long seed) {
    Story story = new Story(seed, 64);
    story.rig.store().setLatency(200, 200);
    story.keepTime();
    Robot robot = new Robot(story.rig.clients(), "robot", TABLE, 20);
    story.world.run(6_000);
    long before = conflicts(story);
    List<Planner> planners =
        IntStream.range(0, 10)
            .mapToObj(_ -> new Planner(story.rig.clients(), TABLE, false))
            .toList();
    story.writeFor(story.stream(7), 10_000);
    story.until(() -> planners.stream().allMatch(Planner::over));
    robot.stop();
    assertThat(conflicts(story)).isEqualTo(before);
    story.end();
  }

  private static long conflicts(Story story) {
    return story.rig.running().stream()
        .mapToLong(host -> host.node().status().counters().get("commit_conflicts"))
        .sum();
  }
}
