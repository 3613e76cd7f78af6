package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.HEAD;
import static dev.firth.sim.Damages.assertShown;
import static dev.firth.sim.Damages.assertStopped;
import static dev.firth.sim.Damages.bucketKey;
import static dev.firth.sim.Damages.damage;
import static dev.firth.sim.Damages.drainAll;
import static dev.firth.sim.Damages.endWith;
import static dev.firth.sim.Damages.startAll;
import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.store.Marks;
import dev.firth.tables.Owners;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A record is lost or goes back at a time when only its mark can show that. */
class MarkStoriesTest {
  @Stories
  void aHeadThatLostOnlyStreamedRowsIsNotServed(long seed) {
    Story story = new Story(seed, 1, 600_000);
    Stream stream = story.stream(0);
    story.until(story.write(stream)::visible);
    Runnable goBack = store(story).backUp(HEAD);
    story.until(story.write(stream)::visible);
    story.stopReaders();
    drainAll(story);
    goBack.run();

    assertThat(aNewNodeServesTheHead(story)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "The mark follows its version, and a load reads no other evidence",
      withExceptions = AssertionError.class)
  void aHeadThatLostOnlyStreamedRowsIsNotServedThoughTheirCommitterDiedJustAfter() {
    Story story = new Story(1, 1, 600_000);
    Stream stream = story.stream(0);
    story.until(story.write(stream)::visible);
    story.world.run(3_000);
    Runnable goBack = store(story).backUp(HEAD);
    story.faults.hold(put -> put.writes() && put.key().startsWith(Marks.PREFIX), FOREVER);
    story.until(story.write(stream)::visible);
    story.stopReaders();
    story.rig.running().forEach(Host::crash);
    story.world.run(1_000);
    goBack.run();

    assertThat(aNewNodeServesTheHead(story)).as("the old head is served").isFalse();
  }

  @Stories
  void aBucketWhoseRecordIsLostBeforeItsFirstCommitGetsNoSecondOwner(long seed) {
    Story story = new Story(seed, 1);
    story.write(story.stream(0));
    story.faults.hold(at(story.owner(0), Step.DATA), FOREVER);
    store(story).lose(bucketKey(story));

    Host newcomer = story.rig.start("node-3");
    story.until(newcomer::started);
    story.send(story.stream(0).via(newcomer.name()));
    story.world.run(A_WHILE_MS);

    assertThat(store(story).peek(bucketKey(story))).as("a new record").isNull();
  }

  @Stories
  void aRecordThatGoesBackJustAfterAMoveIsNotReplaced(long seed) {
    Story story = new Story(seed, 1, 600_000);
    Host any = story.rig.running().getFirst();
    var _ =
        Futures.enter(
            any.loop(), () -> ((Owners) any.node().writes()).locate(story.table.ref(), 0));
    story.world.run(2_000);
    Runnable goBack = store(story).backUp(bucketKey(story));
    Host first = story.owner(0);
    first.drain();
    story.until(() -> story.rig.running().size() == 2);
    story.faults.hold(request -> Step.of(request) == Step.DATA, FOREVER);
    Write write = story.write(story.stream(0));
    Runnable restore = store(story).backUp(bucketKey(story));
    goBack.run();
    byte[] old = store(story).peek(bucketKey(story));

    Host newcomer = story.rig.start(first.name());
    story.until(newcomer::started);
    story.send(story.stream(0).via(newcomer.name()));
    story.world.run(3_000);

    assertThat(store(story).peek(bucketKey(story))).isEqualTo(old);
    assertShown(story, bucketKey(story), "has gone back");
    restore.run();
    endWith(story, write);
  }

  @Stories
  void aHeadThatGoesBackToTheMiddleOfADoublingIsNotDoubledAgain(long seed) {
    Story story = new Story(seed, 1, 600_000);
    story.until(story.write(story.stream(0))::visible);
    Admin admin = new Admin(story.rig.clients());
    admin.doubleBuckets(Story.TABLE);
    story.until(() -> story.head().table().progress().doubling());
    Runnable goBack = store(story).backUp(HEAD);
    story.until(() -> admin.idle() && !story.head().table().progress().doubling());
    story.stopReaders();
    story.world.run(3_000);
    drainAll(story);
    goBack.run();
    byte[] old = store(story).peek(HEAD);

    startAll(story);

    assertStopped(story, HEAD, "has gone back");
    assertThat(store(story).peek(HEAD)).isEqualTo(old);
  }

  @Stories
  void marksThatAreCorruptStopNothing(long seed) {
    Story story = new Story(seed, 1);
    story.until(story.write(story.stream(0))::visible);
    drainAll(story);
    assertThat(store(story).keysUnder(Marks.PREFIX)).hasSize(2);
    store(story)
        .keysUnder(Marks.PREFIX)
        .forEach(key -> Damages.change(story, key, "counter\":", "counter\":9"));

    startAll(story);

    story.until(story.write(story.stream(0))::visible);
    assertThat(damage(story)).isEmpty();
  }

  private static boolean aNewNodeServesTheHead(Story story) {
    Host host = story.rig.start("node-0");
    story.until(host::started);
    CompletableFuture<?> load =
        Futures.enter(host.loop(), () -> host.node().writes().reload(Story.TABLE));
    story.until(load::isDone);
    return !load.isCompletedExceptionally();
  }
}
