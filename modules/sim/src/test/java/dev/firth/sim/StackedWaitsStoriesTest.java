package dev.firth.sim;

import static dev.firth.sim.Story.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A write that has waited for one thing must not then wait for the next. */
final class StackedWaitsStoriesTest {
  private static final String DOUBLED = "a table is doubled";

  @Stories
  void writesThatWaitedForOneDoublingAreAnsweredBeforeTheNextBegins(long seed) {
    Story story = new Story(seed, 1);
    story.rig.store().setLatency(180, 200);
    story.keepTime();
    Stream stream = story.stream(0);
    List<Admin> admins = List.of(new Admin(story.rig.clients()), new Admin(story.rig.clients()));
    List<Write> waited = new ArrayList<>();
    boolean wasDoubling = false;
    for (int step = 0; step < 1_000 && story.count(DOUBLED) < 4; step++) {
      admins.stream().filter(Admin::idle).forEach(admin -> admin.doubleBuckets(TABLE));
      story.world.run(100);
      boolean doubling = story.head().table().progress().doubling();
      if (doubling && !wasDoubling) {
        assertThat(waited).allMatch(Write::acknowledged);
      } else if (doubling) {
        waited.add(story.send(stream));
      }
      wasDoubling = doubling;
    }

    assertThat(story.count(DOUBLED)).isEqualTo(4);
    story.end();
  }

  @Stories
  void writesThatWaitedForATakeoverAreAnsweredBeforeADoublingBegins(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    streams.forEach(story::write);
    Host paused = story.owner(0);
    Admin admin = new Admin(story.rig.clients());
    admin.doubleBuckets(TABLE);
    // Every owner has answered by then, and the doubling is about to begin.
    story.world.run(2_900);
    story.faults.pause(paused, Story.FOREVER);
    Write waiting = story.send(streams.getFirst());

    story.until(() -> story.head().table().progress().doubling());

    assertThat(waiting.acknowledged()).isTrue();
    story.until(admin::idle);
    story.end();
  }

  @Stories
  void aDoublingDoesNotWaitForAnEngineToRetryItsCommit(long seed) {
    Story story = new Story(seed, 1);
    story.rig.store().setLatency(50, 70);
    Stream stream = story.stream(0);
    story.until(story.write(stream)::visible);
    commitStaleChanges(story, story.world.nowMs() + 10_000);
    new Admin(story.rig.clients()).doubleBuckets(TABLE);
    // A doubling begins after some 4 s, by when this write's flush is on offer.
    story.world.run(2_200);
    Write held = story.write(stream);
    story.until(() -> story.head().table().progress().doubling());
    assertThat(held.visible()).isFalse();

    long closedMs = story.world.nowMs();
    story.untilMarked(DOUBLED);

    assertThat(story.world.nowMs() - closedMs).isLessThan(1_500);
    story.end();
  }

  /** After each such commit, the committer holds flushes back so that its retry can succeed. */
  private static void commitStaleChanges(Story story, long untilMs) {
    String stale =
        """
        {"requirements": [{"type": "assert-current-schema-id", "current-schema-id": 99}],
         "updates": [{"action": "set-properties", "updates": {"note": "stale"}}]}""";
    for (long ms = 0; story.world.nowMs() + ms < untilMs; ms += 40) {
      story.world.after(
          ms,
          () ->
              story
                  .rig
                  .clients()
                  .api()
                  .catalog("POST", "namespaces/fleet/tables/frames", stale, _ -> {}));
    }
  }

  @Stories
  void aBucketThatWasGivenToASilentNodeMovesOnWithoutBeingSoughtAgain(long seed) {
    Story story = new Story(seed, 16);
    story.stopReaders();
    Host seeker = story.rig.running().getFirst();
    Host silent = story.rig.running().getLast();
    Runnable seek =
        () -> {
          var _ = Futures.enter(seeker.loop(), () -> seeker.node().buckets(TABLE));
        };
    story.faults.pause(silent, Story.FOREVER);
    seek.run();
    story.world.run(1_200);
    assertThat(IntStream.range(0, 16).mapToObj(story::owner)).contains(silent);

    seek.run();
    story.world.run(5_000);

    assertThat(IntStream.range(0, 16).mapToObj(story::owner)).doesNotContain(silent);
  }

  @Stories
  void anOwnersLogHangsJustAsItsTableIsDoubled(long seed) {
    Story story = new Story(seed, 16);
    story.rig.store().setLatency(150, 200);
    TimedWriters writers = new TimedWriters(story, 16);
    story.world.run(5_000);
    story.keepTime();
    Predicate<Request> log = Story.at(story.owner(0), Step.SEGMENT);
    if (seed % 2 == 0) {
      story.faults.hold(log, 10_000);
    } else {
      story.faults.cutFromStore(log, false, 10_000);
    }
    story.world.run(story.world.between(0, 5_000));
    new Admin(story.rig.clients()).doubleBuckets(TABLE);
    story.untilMarked(DOUBLED);

    writers.stop();
    story.end();
  }

  @Stories
  void repeatsThatWaitBehindASlowLookupNeedNoneOfTheirOwn(long seed) {
    Story story = new Story(seed, 1, new Rig.Budgets(64 << 20, 2_000, 0));
    Stream stream = story.stream(0).patient();
    Write old = story.write(stream);
    story.writeFor(stream, 20_000);
    story.rig.store().setLatency(150, 200);
    story.keepTime();
    story.faults.hold(request -> Step.of(request) == Step.READ_IDS, 9_000);
    List<Write> lately = IntStream.range(0, 60).mapToObj(_ -> story.send(stream)).toList();
    story.until(lately.getLast()::acknowledged);
    stream.repeatInLine(old);
    lately.forEach(stream::repeatInLine);

    story.write(stream);
    story.end();
  }
}
