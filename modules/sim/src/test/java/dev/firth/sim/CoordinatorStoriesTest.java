package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.wire.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A coordinator's trouble with one table or one owner costs the others little. */
final class CoordinatorStoriesTest {
  private static final int BUCKETS = 16;

  @Stories
  void writesToAStuckTableLeaveMemoryForAnother(long seed) {
    Story story = new Story(seed, BUCKETS, new Rig.Budgets(512 << 10, 1 << 20, Story.DAY_MS));
    List<Stream> other = story.another("other", BUCKETS);
    story.until(WholeWrite.send(streams(story), "first").getFirst()::visible);
    story.until(WholeWrite.send(other, "first").getFirst()::visible);
    String records = "buckets/" + story.table.ref().uuid();
    story.faults.hold(request -> request.writes() && request.key().startsWith(records), FOREVER);
    story.faults.crash(anotherOwner(story), FOREVER);
    story.world.run(5_000);

    IntStream.range(0, 300).forEach(n -> WholeWrite.post(streams(story), "stuck:" + n));
    story.untilMarked("a write is refused for overload");

    // One of these buckets has the same coordinator.
    for (int first = 0; first < BUCKETS - 1; first++) {
      Write write = WholeWrite.post(other.subList(first, BUCKETS), "other:" + first).getFirst();
      assertThat(story.world.runUntil(write::acknowledged, 5_000)).isTrue();
    }
    story.end();
  }

  @Stories
  void anAbortIsStoredWithoutWaitingForTheNextHeartbeat(long seed) {
    Story story = new Story(seed, BUCKETS);
    story.rig.store().setLatency(10, 20);
    List<Stream> gateway = streams(story);
    story.until(WholeWrite.send(gateway, "first").getFirst()::visible);
    Host owner = anotherOwner(story);
    String coordinator = story.incarnation(0);
    story.faults.hold(at(owner, Step.SEGMENT), FOREVER);
    WholeWrite.send(gateway, "aborted");
    story.world.run(200);

    story.faults.crash(owner, FOREVER);
    story.until(() -> story.total("bundles_aborted") > 0);
    story.world.run(150);

    assertThat(story.record(coordinator).progress().decisions().aborted()).isNotEmpty();
    story.end();
  }

  @Stories
  void aBundleIsAbortedBeforeItsPausedOwnerIsFrozen(long seed) {
    Story story = new Story(seed, BUCKETS);
    IntStream.range(3, 10).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    story.world.run(3_000);
    List<Stream> gateway = streams(story);
    story.until(WholeWrite.send(gateway, "first").getFirst()::visible);
    // An heir of the owner would suspect it by itself.
    String coordinator = story.incarnation(0);
    int bucket =
        IntStream.range(1, BUCKETS)
            .filter(b -> story.owner(b) != story.owner(0))
            .filter(
                b ->
                    !story
                        .record(story.incarnation(b))
                        .progress()
                        .heirsBusy()
                        .containsKey(coordinator))
            .min()
            .orElseThrow();
    String owner = story.incarnation(bucket);
    story.faults.hold(at(story.owner(bucket), Step.SEGMENT), FOREVER);
    WholeWrite.send(gateway, "aborted");
    story.world.run(150);

    story.faults.pause(story.owner(bucket), FOREVER);
    story.until(() -> story.total("bundles_aborted") > 0);

    assertThat(story.record(owner).state()).isEqualTo(NodeRecord.State.LIVE);
    story.end();
  }

  @Stories
  void aRepeatIsAnsweredThoughItsOwnersAreNeverAllThere(long seed) {
    Story story = new Story(seed, BUCKETS);
    IntStream.range(3, 6).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    story.world.run(3_000);
    List<Stream> gateway = streams(story);
    // The answer to a write that was slow would be kept for its repeat.
    story.until(WholeWrite.send(gateway, "assigns the buckets").getFirst()::visible);
    Write first = WholeWrite.send(gateway, "first", 1).getFirst();
    story.until(first::visible);
    List<Host> others =
        IntStream.range(1, BUCKETS)
            .mapToObj(story::owner)
            .filter(owner -> owner != story.owner(0))
            .distinct()
            .toList();
    // The second owner's buckets never get another, and it dies before the first's have theirs.
    holdReadsOfLog(story, others.get(0), 5_000);
    holdReadsOfLog(story, others.get(1), FOREVER);
    story.faults.crash(others.get(0), FOREVER);

    WholeWrite.post(streams(story), "shows that the owner has gone");
    story.world.run(500);

    List<Answer> answers = new ArrayList<>();
    // Each goes to a node that is drawn at random, and may be dead.
    IntStream.range(0, 5).forEach(_ -> gateway.getFirst().patient().repeat(first, answers::add));
    story.world.run(4_000);
    story.faults.crash(others.get(1), FOREVER);
    story.world.run(3_000);

    assertThat(answers).anyMatch(it -> it instanceof Answer.Ack a && a.byBucket().size() > 1);
    story.end();
  }

  @Stories
  void aSteadyGatewayMakesAboutOneBundleForEachBeat(long seed) {
    Story story = new Story(seed, BUCKETS);
    story.rig.store().setLatency(180, 200);
    List<Stream> gateway = streams(story);
    story.until(WholeWrite.send(gateway, "first").getFirst()::visible);
    long before = story.total("bundles");
    List<Write> writes = new ArrayList<>();

    for (int n = 0; n < 200; n++) {
      writes.addAll(WholeWrite.post(streams(story), "steady:" + n));
      story.world.run(20);
    }
    story.world.run(1_000);

    assertThat(writes).allMatch(Write::acknowledged);
    assertThat(story.total("bundles") - before).isBetween(60L, 70L);
    story.end();
  }

  @Test
  @ExpectedToFail(
      value = "A write's offset depends on the outcome of the bundles before it",
      withExceptions = KnownMiss.class)
  void oneOwnersSlowLogDelaysNoOtherOwnersRobots() {
    KnownMiss.assertNoneIn(
        3,
        seed -> {
          Story story = new Story(seed, BUCKETS);
          List<Stream> gateway = streams(story);
          story.until(WholeWrite.send(gateway, "first").getFirst()::visible);
          story.faults.delay(at(anotherOwner(story), Step.SEGMENT), 1_000, 1_200, FOREVER);
          TimedWriters robot = new TimedWriters(story, 1);
          for (int n = 0; n < 20; n++) {
            WholeWrite.post(streams(story), "gateway:" + n);
            story.world.run(300);
          }
          return robot.stop().longestWaitMs > 1_000;
        });
  }

  private static void holdReadsOfLog(Story story, Host host, long ms) {
    String id = host.node().status().self().id();
    story.faults.hold(it -> Step.of(it) == Step.READ_LOG && it.key().contains(id), ms);
  }

  private static List<Stream> streams(Story story) {
    return IntStream.range(0, BUCKETS).mapToObj(story::stream).toList();
  }

  private static Host anotherOwner(Story story) {
    return IntStream.range(1, BUCKETS)
        .mapToObj(story::owner)
        .filter(owner -> owner != story.owner(0))
        .findFirst()
        .orElseThrow();
  }
}
