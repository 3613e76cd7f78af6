package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.HEAD;
import static dev.firth.sim.Damages.assertShown;
import static dev.firth.sim.Damages.assertStopped;
import static dev.firth.sim.Damages.bucketKey;
import static dev.firth.sim.Damages.damage;
import static dev.firth.sim.Damages.drainAll;
import static dev.firth.sim.Damages.endWith;
import static dev.firth.sim.Damages.raisesTheMark;
import static dev.firth.sim.Damages.startAll;
import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.store.Marks;
import dev.firth.tables.Owners;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

  @Stories
  void rowsOfAnUnmarkedVersionOutlastTheTrimmingOfTheirLog(long seed) {
    Story story = new Story(seed, 1, 600_000);
    story.until(story.write(story.stream(0))::visible);
    story.stopReaders();
    story.world.run(3_000);
    Runnable goBack = store(story).backUp(HEAD);
    story.faults.hold(Damages::raisesTheMark, FOREVER);
    story.until(story.write(story.stream(0))::visible);
    List<Long> offsets = story.head().table().progress().offsets();
    story.world.run(A_WHILE_MS);
    story.rig.running().forEach(Host::crash);
    story.world.run(1_000);

    goBack.run();
    story.rig.checks().storeIsGone();
    startAll(story);
    story.world.run(10_000);

    assertThat(story.head().table().progress().offsets()).isEqualTo(offsets);
    assertThat(damage(story)).isEmpty();
  }

  @Stories
  void aDrainedNodeKeepsItsLogUntilTheMarkIsRaised(long seed) {
    Story story = new Story(seed, 1, 600_000);
    story.stopReaders();
    story.faults.hold(Damages::raisesTheMark, FOREVER);
    story.write(story.stream(0));
    String drained = story.incarnation(0);

    story.owner(0).drain();
    story.world.run(8_000);

    assertThat(story.record(drained).state()).isEqualTo(NodeRecord.State.LIVE);
    story.faults.heal();
    story.until(() -> story.record(drained).state() == NodeRecord.State.RETIRED);
  }

  @Stories
  void anHeirRaisesTheMarkOfACommitterThatDiedJustAfterItsVersion(long seed) {
    Story story = new Story(seed, 1, 600_000);
    story.until(story.write(story.stream(0))::visible);
    story.stopReaders();
    story.world.run(3_000);
    Runnable goBack = store(story).backUp(HEAD);
    Host committer = story.committer();
    story.faults.hold(put -> put.from() == committer && raisesTheMark(put), FOREVER);
    story.until(story.write(story.stream(0))::visible);
    committer.crash();
    story.world.run(A_WHILE_MS);
    story.rig.running().forEach(Host::crash);
    story.world.run(1_000);
    goBack.run();

    assertThat(aNewNodeServesTheHead(story)).as("the old head is served").isFalse();
  }

  @Stories
  void aMarkThatCannotBeRaisedKeepsNoOtherTablesSegments(long seed) {
    Story story = new Story(seed, 1, 600_000);
    Stream other = Damages.besideOnOneNode(story);
    story.stopReaders();
    story.faults.hold(Damages::raisesTheMark, FOREVER);
    Write unmarked = story.write(story.stream(0));
    String kept = Damages.lastSegmentWith(story, unmarked);
    String later = Damages.lastSegmentWith(story, story.write(other));

    story.writeFor(other, A_WHILE_MS);

    assertThat(store(story).keysUnder("logs/")).contains(kept).doesNotContain(later);
    story.faults.heal();
    story.until(() -> store(story).peek(kept) == null);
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
            any.loop(), () -> ((Owners) any.node().membership()).locate(story.table.ref(), 0));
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
    assertThat(store(story).keysUnder(Marks.PREFIX)).hasSize(3);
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
