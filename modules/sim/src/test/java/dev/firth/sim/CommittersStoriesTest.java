package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Timing;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Robot;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.tables.Peer;
import dev.firth.tables.Ticks;
import dev.firth.tables.iceberg.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table has three committers, which are asked in turn while its head stands still. */
class CommittersStoriesTest {
  @Stories
  void aCommitterThatAnswersButDoesNotMoveTheHeadIsReplaced(long seed) {
    assertThat(msToReplaceAStuckCommitter(seed)).isLessThan(Timing.SECOND_COMMITTER_MS + 1_500);
  }

  @Test
  @ExpectedToFail(
      value = "The next committer is asked only after 4 s, and must then read and commit",
      withExceptions = KnownMiss.class)
  void itIsReplacedWithinFourSeconds() {
    KnownMiss.assertNoneIn(10, seed -> msToReplaceAStuckCommitter(seed) >= 4_000);
  }

  /** The time counts from its first flush. */
  private static long msToReplaceAStuckCommitter(long seed) {
    Story story = new Story(seed, 16);
    Robot robot = new Robot(story.rig.clients(), "robot", Story.TABLE, 50);
    story.world.run(6_000);
    story.keepTime();
    Host first = story.committer();

    story.faults.hold(at(first, Step.MANIFEST), FOREVER);
    long stalledMs =
        story.await(
            then ->
                story
                    .rig
                    .store()
                    .intercept(
                        exchange -> {
                          if (at(first, Step.DATA).test(exchange.request())) {
                            then.accept(story.world.nowMs());
                          }
                          return false;
                        }));
    story.until(() -> story.committer() != first);

    long tookMs = story.world.nowMs() - stalledMs;
    assertThat(story.total("commit_failovers")).as("its owners find it too slow").isPositive();
    assertThat(story.total("incarnations")).as("before it gives way by itself").isEqualTo(3);
    story.world.run(8_000);
    assertThat(story.rig.ledger().deadlines().slowestVisibleMs()).isLessThan(8_000);
    assertThat(story.total("committer_changes")).isOne();
    assertThat(story.total("commit_conflicts")).isZero();
    robot.stop();
    story.end();
    return tookMs;
  }

  /** The owner tries its oldest flush itself, and offers later ones to the head's committer. */
  @Stories
  void aCommitterThatWaitsForASoleOwnersFlushDoesNotExcuseThatOwner(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.until(story.write(stream)::visible);
    Host named = story.committer();
    Host owner = story.rig.running().stream().filter(host -> host != named).findFirst().get();
    story.move(0, owner);
    story.world.run(1_000);
    assertThat(story.committer()).isSameAs(named);
    story.keepTime();

    story.faults.hold(at(owner, Step.MANIFEST), FOREVER);
    story.writeFor(stream, 12_000);

    assertThat(story.rig.ledger().deadlines().slowestVisibleMs())
        .isBetween(Timing.SECOND_COMMITTER_MS, Timing.NO_COMMIT_MS);
    story.end();
  }

  @Stories
  void theThirdCommitsInTimeThoughTheFirstTwoAnswerButCannotSwap(long seed) {
    Story story = new Story(seed, 16);
    TimedWriters writers = new TimedWriters(story, 16);
    story.world.run(6_000);
    story.keepTime();
    List<String> names = story.head().committers().stream().map(Peer::name).toList();

    story.faults.hold(
        request ->
            Step.of(request) == Step.MANIFEST
                && names.subList(0, 2).contains(request.from().name()),
        FOREVER);
    story.until(() -> story.committer().name().equals(names.get(2)));
    story.world.run(4_000);

    assertThat(writers.stop().longestLagMs).isLessThan(10_000);
    story.end();
  }

  @Stories
  void theCommittersAreOwnersAndFollowTheirBuckets(long seed) {
    Story story = new Story(seed, 16);
    IntStream.range(3, 6).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    TimedWriters writers = new TimedWriters(story, 16);
    story.world.run(6_000);
    story.keepTime();

    for (int drained = 0; drained < 3; drained++) {
      assertThat(story.head().committers())
          .extracting(Peer::name)
          .hasSize(3)
          .doesNotHaveDuplicates()
          .isSubsetOf(IntStream.range(0, 16).mapToObj(b -> story.owner(b).name()).toList());
      Host leaving = story.committer();
      leaving.drain();
      story.rig.restartOnceDead(leaving);
      story.world.run(10_000);
    }

    assertThat(writers.stop().longestLagMs).isLessThan(5_000);
    story.end();
  }

  /** The bucket's second owner is paused before it can say a word, and is not replaced. */
  @Stories
  void aBucketThatGoesToAPausedNodeHoldsUpNoEarlierRows(long seed) {
    Story story = new Story(seed, 16);
    IntStream.range(3, 6).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    story.world.run(4_000);
    int bucket = bucketBesideTheCommitter(story);
    Host old = story.owner(bucket);
    List<Integer> left = IntStream.range(0, 16).filter(b -> story.owner(b) == old).boxed().toList();
    long wallMs = story.world.wallMs();
    story.world.run(Ticks.from(story.table.ref(), wallMs + 600) - wallMs - 600);

    story.faults.pause(old, FOREVER);
    Stream beside = streams.get(bucketOf(story, story.committer()));
    Write write = story.write(beside.via(story.committer().name()));
    story.until(() -> left.stream().noneMatch(b -> story.owner(b) == old));
    story.faults.hold(request -> Step.of(request) == Step.FREEZE, FOREVER);
    story.faults.pause(
        left.stream()
            .map(story::owner)
            .filter(next -> next != story.committer())
            .findFirst()
            .orElseThrow(),
        FOREVER);

    assertThat(story.world.runUntil(write::visible, 4_000)).isTrue();
    story.end();
  }

  /**
   * The owner goes on taking writes, but neither its calls nor its letters reach a committer, and
   * it cannot be frozen. Its bucket's record says nothing of those writes.
   */
  @Stories
  void versionsWaitForAnOwnerThatCanBeNeitherHeardNorReplaced(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    story.until(story.write(streams.getLast())::visible);
    Host committer = story.committer();
    // None of its buckets has had a row, so their records show where the head has them.
    int bucket =
        IntStream.range(0, 16)
            .filter(b -> story.owner(b) != committer && story.owner(b) != story.owner(15))
            .min()
            .orElseThrow();
    Host silent = story.owner(bucket);
    story.faults.hide(key -> key.startsWith("letters/"), FOREVER);
    story.faults.hold(request -> Step.of(request) == Step.FREEZE, FOREVER);
    for (Host other : story.rig.running()) {
      if (other != silent) {
        story.faults.cut(silent.name(), other.name(), FOREVER);
        story.faults.cut(other.name(), silent.name(), FOREVER);
      }
    }

    Write unheard = story.write(streams.get(bucket).via(silent.name()));
    Write later = story.write(streams.get(bucketOf(story, committer)).via(committer.name()));
    story.world.run(12_000);

    assertThat(later.visible()).as("a later write is in a version").isFalse();
    story.end();
    assertThat(List.of(unheard, later)).allMatch(Write::visible);
  }

  /** The store answers the other nodes, so the promise holds, though no committer hears of it. */
  @Stories
  void versionsComeInTimeThoughAnOwnerCanSendNeitherCallsNorLetters(long seed) {
    Story story = new Story(seed, 16);
    TimedWriters writers = new TimedWriters(story, 16);
    story.world.run(6_000);
    story.keepTime();
    Host silent = story.owner(bucketBesideTheCommitter(story));

    for (Host other : story.rig.running()) {
      if (other != silent) {
        story.faults.cut(silent.name(), other.name(), FOREVER);
        story.faults.cut(other.name(), silent.name(), FOREVER);
      }
    }
    story.faults.cutFromStore(
        request ->
            request.from() == silent && request.writes() && request.key().startsWith("letters/"),
        false,
        FOREVER);
    story.world.run(25_000);

    assertThat(writers.stop().longestLagMs).isLessThan(8_000);
    story.end();
  }

  @Test
  @ExpectedToFail(
      value =
          "Until a letter is answered, the owner takes the cut for a pause, and asks a stand-in",
      withExceptions = KnownMiss.class)
  void aCutBetweenOneOwnerAndTheCommitterCostsNoRoleAndNoSwap() {
    KnownMiss.assertNoneIn(30, CommittersStoriesTest::aCutCostsTheRoleOrASwap);
  }

  private static boolean aCutCostsTheRoleOrASwap(long seed) {
    Story story = new Story(seed, 16);
    Robot robot = new Robot(story.rig.clients(), "robot", Story.TABLE, 50);
    story.world.run(6_000);
    story.keepTime();
    Host committer = story.committer();
    Host owner = story.owner(bucketBesideTheCommitter(story));

    story.faults.cut(owner.name(), committer.name(), FOREVER);
    story.faults.cut(committer.name(), owner.name(), FOREVER);
    story.world.run(20_000);

    long cost = story.total("committer_changes") + story.total("commit_conflicts");
    robot.stop();
    story.end();
    return cost > 0;
  }

  private static int bucketBesideTheCommitter(Story story) {
    return IntStream.range(0, 16)
        .filter(b -> story.owner(b) != story.committer())
        .min()
        .orElseThrow();
  }

  private static int bucketOf(Story story, Host owner) {
    return IntStream.range(0, 16).filter(b -> story.owner(b) == owner).min().orElseThrow();
  }

  @Stories
  void committersDoNotKeepRacingWhileOneOwnerCanReachTheFirstOnlyByLetter(long seed) {
    Story story = new Story(seed, 16);
    Robot robot = new Robot(story.rig.clients(), "robot", Story.TABLE, 50);
    story.world.run(6_000);
    story.keepTime();
    Host committer = story.committer();
    Host owner = story.owner(0) == committer ? story.owner(1) : story.owner(0);

    story.faults.cut(owner.name(), committer.name(), FOREVER);
    story.faults.cut(committer.name(), owner.name(), FOREVER);
    // Until a letter is answered, the owner cannot tell the cut from a pause, and asks the second.
    story.world.run(5_000);
    long lost = story.total("commit_conflicts");
    story.world.run(15_000);

    assertThat(story.rig.ledger().deadlines().slowestVisibleMs()).isLessThan(8_000);
    assertThat(story.total("committer_changes")).isLessThanOrEqualTo(1);
    assertThat(story.total("commit_conflicts")).isEqualTo(lost).isLessThanOrEqualTo(1);
    robot.stop();
    story.end();
  }

  @Stories
  void aSoleOwnerThatCannotSwapItsHeadHasAnotherNodeCommit(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    Host owner = story.owner(0);
    Host spare = story.rig.running().stream().filter(host -> host != owner).findAny().orElseThrow();
    // With one of three nodes lost, the cluster cannot spare the owner too.
    story.faults.crash(spare, FOREVER);
    story.writeFor(stream, 3_000);
    story.keepTime();
    story.faults.cutFromStore(at(owner, Step.HEAD), false, FOREVER);
    story.writeFor(stream, 20_000);
    assertThat(story.owner(0)).isSameAs(owner);
    story.end();
  }

  @Stories
  void aSoleOwnerThatIsSlowWithAllItsTablesOffersNoFlushesToStandIns(long seed) {
    Story story = new Story(seed, 1);
    TimedWriters writers =
        new TimedWriters(
            story, IntStream.range(0, 24).mapToObj(n -> story.another("t" + n)).toList());
    story.world.run(4_000);

    // Commits grow slower little by little, until they take longer than the wait for a stand-in.
    for (long ms = 1_000; ms <= 4_500; ms += 500) {
      story.faults.delay(request -> Step.of(request) == Step.HEAD, ms, ms, 4_000);
      story.world.run(4_000);
    }

    assertThat(story.total("commit_failovers")).as("the collector's fences, at most").isLessThan(8);
    writers.stop();
    story.end();
  }

  @Stories
  void aCommitterThatWakesWithAVersionInHandDoesNotSwap(long seed) {
    Story story = new Story(seed, 1);
    assertThat(putsAfterPauseAt(story, Step.MANIFEST)).noneMatch(k -> k.startsWith(Keys.HEADS));
    story.end();
  }

  @Stories
  void aSoleOwnerThatWakesAndLosesItsSwapLeavesTheRoleToItsHeir(long seed) {
    Story story = new Story(seed, 1);
    assertThat(putsAfterPauseAt(story, Step.HEAD)).noneMatch(k -> k.startsWith(Keys.HEADS));
    story.end();
  }

  private static Runnable record(Story story, Predicate<Request> which, List<Request> seen) {
    return story
        .rig
        .store()
        .intercept(
            exchange -> {
              if (which.test(exchange.request())) {
                seen.add(exchange.request());
              }
              return false;
            });
  }

  /** Pauses the owner at a step until it has an heir, and gives what it puts before it rejoins. */
  private static List<String> putsAfterPauseAt(Story story, Step step) {
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    Host old = story.owner(0);
    Predicate<Request> ofCommit = request -> !request.key().endsWith(".json");
    story.faults.trap(at(old, step).and(ofCommit), Mishap.PAUSE_BEFORE, 8_000);
    story.writeFor(stream, 7_500);
    assertThat(story.committer()).isNotSameAs(old);
    List<Request> puts = new ArrayList<>();
    Runnable stop = record(story, request -> request.from() == old && request.writes(), puts);
    story.until(() -> story.total("incarnations") > 3 && old.node().status().ready());
    stop.run();
    return puts.stream().map(Request::key).toList();
  }
}
