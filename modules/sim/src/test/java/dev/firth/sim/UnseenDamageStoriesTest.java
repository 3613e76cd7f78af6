package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.HEAD;
import static dev.firth.sim.Damages.assertShown;
import static dev.firth.sim.Damages.assertStopped;
import static dev.firth.sim.Damages.besideOnOneNode;
import static dev.firth.sim.Damages.bucketKey;
import static dev.firth.sim.Damages.change;
import static dev.firth.sim.Damages.damage;
import static dev.firth.sim.Damages.dieWithAWriteInTheLog;
import static dev.firth.sim.Damages.drainAll;
import static dev.firth.sim.Damages.endWith;
import static dev.firth.sim.Damages.lastSegmentWith;
import static dev.firth.sim.Damages.restartAll;
import static dev.firth.sim.Damages.settle;
import static dev.firth.sim.Damages.startAll;
import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Records;
import dev.firth.cluster.directory.BucketRecord;
import dev.firth.ids.IdSnapshot;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.tables.Owners;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An object is lost or goes back, and no running process has seen what it should be. */
@Tag("slow")
class UnseenDamageStoriesTest {
  private static final long GRACE_MS = 6_000;

  @Stories
  void anIdleTablesOldHeadIsNotSwappedByTheCollector(long seed) {
    Story story = new Story(seed, 1, GRACE_MS);
    Runnable restore = setHeadBack(story, story.stream(0), () -> drainAll(story));
    byte[] old = store(story).peek(HEAD);
    startAll(story);
    story.world.run(A_WHILE_MS);
    assertThat(store(story).peek(HEAD)).isEqualTo(old);
    Write refused = assertStopped(story, HEAD, "has gone back");
    restore.run();
    endWith(story, refused);
  }

  @Stories
  void noBucketCommitsOnAHeadThatIsBehindAnother(long seed) {
    Story story = new Story(seed, 2, 600_000);
    Runnable restore = setHeadBack(story, story.stream(1), () -> drainAll(story));
    byte[] old = store(story).peek(HEAD);
    startAll(story);
    Write first = story.send(story.stream(0));
    story.world.run(A_WHILE_MS);
    assertThat(store(story).peek(HEAD)).isEqualTo(old);
    assertShown(story, HEAD, "has gone back");
    restore.run();
    endWith(story, first);
  }

  @Stories
  void aDeadNodesLogShowsAnOldHeadToEveryNode(long seed) {
    Story story = new Story(seed, 1, 600_000);
    Runnable restore = setHeadBack(story, story.stream(0), () -> killAll(story));
    startAll(story);
    Write refused = assertStopped(story, HEAD, "has gone back");
    for (Host host : story.rig.running()) {
      assertThat(call(story, host, node -> node.writes().reload(Story.TABLE)))
          .isCompletedExceptionally();
    }
    restore.run();
    endWith(story, refused);
  }

  @Stories
  void noTableIsCreatedOverALostHeadThatALogNeeds(long seed) {
    Story story = new Story(seed, 1, 600_000);
    Write write = dieWithAWriteInTheLog(story);
    story.stopReaders();
    killAll(story);
    Runnable restore = store(story).backUp(HEAD);
    Runnable keepNamespaces = store(story).backUp("catalog/namespaces/");
    store(story).lose("catalog/names");
    keepNamespaces.run();
    store(story).lose(HEAD);
    startAll(story);
    story.until(() -> !damage(story).isEmpty());
    story.world.run(5_000);
    new Admin(story.rig.clients()).create(Story.TABLE, 1, false, true);
    story.world.run(A_WHILE_MS);
    assertThat(store(story).peek(HEAD)).isNull();
    restore.run();
    endWith(story, write);
  }

  @Stories
  void aRecordThatHasGoneBackIsNotReplacedAndItsSuccessorsIdsStay(long seed) {
    Story story = new Story(seed, 1, GRACE_MS);
    settle(story, story.stream(0));
    drainAll(story);
    Runnable goBack = store(story).backUp(bucketKey(story));
    startAll(story);
    settle(story, story.stream(0));
    drainAll(story);
    Runnable restore = store(story).backUp(bucketKey(story));
    goBack.run();
    byte[] old = store(story).peek(bucketKey(story));
    startAll(story);
    Write refused = assertStopped(story, bucketKey(story), "has gone back");
    assertThat(store(story).peek(bucketKey(story))).isEqualTo(old);
    restore.run();
    endWith(story, refused);
  }

  @Stories
  void anIdleOwnerTakesNoWriteOnceItsRecordIsLost(long seed) {
    Story story = new Story(seed, 1);
    var _ =
        call(
            story,
            story.rig.running().getFirst(),
            n -> ((Owners) n.membership()).locate(story.table.ref(), 0));
    story.world.run(5_000);
    Stream stream = story.stream(0).via(story.owner(0).name()).patient();
    story.faults.hide(bucketKey(story)::equals, FOREVER);
    Write write = story.send(stream);
    story.world.run(3_000);
    assertThat(write.acknowledged()).isFalse();
    endWith(story, write);
  }

  @Stories
  void aLogIsNotEndedWhereItWasTrimmed(long seed) {
    Story story = new Story(seed, 1, 600_000);
    besideOnOneNode(story);
    String key = "nodes/" + story.rig.running().getFirst().node().status().self().id();
    Runnable goBack = store(story).backUp(key);
    story.writeFor(story.stream(0), 3_000);
    story.world.run(10_000);
    Write write = dieWithAWriteInTheLog(story);
    story.world.run(1_000);
    Runnable restore = store(story).backUp(key);
    String segment = lastSegmentWith(story, write);
    goBack.run();
    story.rig.checks().replaced(key);
    startAll(story);
    story.world.run(A_WHILE_MS);
    assertThat(store(story).peek(segment)).isNotNull();
    assertThat(damage(story)).anyMatch(found -> found.object().equals(key));
    restore.run();
    story.rig.checks().replaced(key);
    endWith(story, write);
  }

  @Stories
  void ownersThatALostRosterNamedAreTakenOver(long seed) {
    Story story = new Story(seed, 1);
    Write write = dieWithAWriteInTheLog(story);
    killAll(story);
    store(story).lose("roster");
    startAll(story);
    story.until(write::visible);
    endWith(story, story.send(story.stream(0)));
  }

  @Stories
  void anOwnerThatAnOldRosterLacksIsTakenOverWhenItsBucketIsWanted(long seed) {
    Story story = new Story(seed, 1);
    Runnable goBack = store(story).backUp("roster");
    restartAll(story);
    story.world.run(A_WHILE_MS);
    Write write = dieWithAWriteInTheLog(story);
    killAll(story);
    goBack.run();
    startAll(story);
    endWith(story, write, story.send(story.stream(0)));
  }

  @Stories
  void writesThatWaitForADamagedLogAreToldOfIt(long seed) {
    Story story = new Story(seed, 1);
    Write write = dieWithAWriteInTheLog(story);
    String segment = lastSegmentWith(story, write);
    Runnable restore = store(story).backUp(segment);
    byte[] bytes = store(story).peek(segment).clone();
    bytes[30] ^= 1;
    store(story).tamper(segment, bytes);
    story.world.run(A_WHILE_MS);
    Answer answer = story.await(then -> story.stream(0).patient().repeat(write, then));
    assertThat(answer).asString().contains(segment);
    restore.run();
    endWith(story, write);
  }

  @Stories
  void everyNodeOfALargeClusterNamesTheDamagedLogThatAWriteWaitsFor(long seed) {
    Story story = new Story(seed, 1);
    IntStream.range(3, 12).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    story.world.run(3_000);
    String segment = lastSegmentWith(story, dieWithAWriteInTheLog(story));
    story.faults.corrupt(segment, 32, FOREVER);
    story.world.run(A_WHILE_MS);

    assertThat(story.rig.running())
        .map(host -> OneTry.submit(story, host, 0, Place.ALONE).toString())
        .allMatch(answer -> answer.contains(segment));
  }

  @Stories
  void aNodeWhoseRowsAreInNoVersionHasNotBeenDrained(long seed) {
    Story story = new Story(seed, 1);
    besideOnOneNode(story);
    Write write = story.write(story.stream(0));
    Host owner = story.owner(0);
    story.faults.cutFromStore(_ -> true, false, FOREVER);
    story.world.run(45_000);
    assertThat(call(story, owner, Node::drain)).isCompletedExceptionally();
    killAll(story);
    story.faults.heal();
    startAll(story);
    endWith(story, write);
  }

  @Stories
  void aDrainThatCannotCommitFails(long seed) {
    Story story = new Story(seed, 1);
    settle(story, story.stream(0));
    Write write = story.write(story.stream(0));
    Runnable restore = change(story, HEAD, "generation", "generatiom");
    Host owner = story.owner(0);
    assertThat(call(story, owner, Node::drain)).isCompletedExceptionally();
    story.faults.crash(owner, FOREVER);
    restore.run();
    endWith(story, write);
  }

  @Stories
  void aDoublingReplacesAnUpperHalfThatARestoreHasLeft(long seed) {
    Story story = new Story(seed, 1);
    settle(story, story.stream(0));
    String upper = bucketKey(story).replaceFirst("0$", "1");
    IdSnapshot later = new IdSnapshot(99, List.of(), List.of(), List.of(), true, true);
    story
        .rig
        .store()
        .plant(
            upper,
            Json.write(new BucketRecord(Records.FORMAT, 3, "undone", null, false, later, 2)));
    story.rig.checks().replaced(upper);
    Admin admin = new Admin(story.rig.clients());
    admin.doubleBuckets(Story.TABLE);
    story.until(admin::idle);
    assertThat(Json.read(store(story).peek(upper), BucketRecord.class).ids().through())
        .isEqualTo(story.head().table().progress().offsets().get(1));
    assertThat(damage(story)).isEmpty();
  }

  @Stories
  void theLossOfALogsLastSegmentIsNoticed(long seed) {
    Story story = new Story(seed, 1);
    story.until(story.write(story.stream(0))::visible);
    story.faults.hold(at(story.owner(0), Step.HEARTBEAT), FOREVER);
    Write write = dieWithAWriteInTheLog(story);
    String segment = lastSegmentWith(story, write);
    Runnable restore = store(story).backUp(segment);
    store(story).lose(segment);
    story.world.run(A_WHILE_MS);
    assertThat(damage(story)).anyMatch(found -> found.object().equals(segment));
    restore.run();
    endWith(story, write);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing else on the store records a segment until the next heartbeat",
      withExceptions = AssertionError.class)
  void theLossOfALogsLastSegmentIsNoticedThoughItsHeirsHaveDiedToo() {
    Story story = new Story(1, 1);
    story.until(story.write(story.stream(0))::visible);
    story.faults.hold(at(story.owner(0), Step.HEARTBEAT), FOREVER);
    Write write = dieWithAWriteInTheLog(story);
    killAll(story);
    store(story).lose(lastSegmentWith(story, write));
    startAll(story);
    story.world.run(A_WHILE_MS);
    assertThat(damage(story)).isNotEmpty();
  }

  @Stories
  void nothingIsAcknowledgedOnADiskThatWasSwappedWithoutAPause(long seed) {
    Story story = new Story(seed, 1, 600_000);
    story.until(story.write(story.stream(0))::visible);
    Stream stream = story.stream(0).via(story.owner(0).name()).patient();
    story.stopReaders();
    story.faults.hold(at(story.owner(0), Step.HEARTBEAT), FOREVER);
    store(story).lose("");
    story.rig.checks().storeIsGone();
    Write write = story.send(stream);
    story.world.run(900);
    assertThat(write.acknowledged()).isFalse();
  }

  /** In about one seed of four, the disk is swapped before the node's first heartbeat. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
  void aNodeThatNeverSawATableDoesNotDenyItOnASwappedDisk(long seed) {
    Story story = new Story(seed, 1, 600_000);
    story.stopReaders();
    Host newcomer = story.rig.start("node-3");
    story.until(newcomer::started);
    story.rig.running().forEach(host -> story.faults.hold(at(host, Step.HEARTBEAT), FOREVER));
    store(story).lose("");
    story.rig.checks().storeIsGone();

    CompletableFuture<?> load = call(story, newcomer, node -> node.writes().reload(Story.TABLE));

    assertThat(load.handle((_, error) -> Futures.cause(error)).join())
        .isInstanceOfSatisfying(FirthException.class, e -> assertThat(e.code().retry()).isTrue());
  }

  /** Commits two versions, stops the nodes and takes the head back. The result restores it. */
  private static Runnable setHeadBack(Story story, Stream stream, Runnable stop) {
    story.until(story.write(stream)::visible);
    Runnable goBack = store(story).backUp(HEAD);
    story.until(story.write(stream)::visible);
    story.stopReaders();
    story.world.run(9_000);
    stop.run();
    Runnable restore = store(story).backUp(HEAD);
    goBack.run();
    return restore;
  }

  private static void killAll(Story story) {
    story.rig.running().forEach(Host::crash);
    story.world.run(1_000);
  }

  private static <T> CompletableFuture<T> call(
      Story story, Host host, Function<Node, CompletableFuture<T>> work) {
    CompletableFuture<T> result = Futures.enter(host.loop(), () -> work.apply(host.node()));
    story.until(result::isDone);
    return result;
  }
}
