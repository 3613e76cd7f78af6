package dev.firth.sim;

import static dev.firth.sim.Story.DAY_MS;
import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.cluster.Member;
import dev.firth.cluster.log.Segment;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.SimStore;
import dev.firth.tables.Owners;
import dev.firth.wire.Answer;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Ways in which logs and handoffs have lost or doubled rows elsewhere. */
class HandoffStoriesTest {
  @Stories
  void anOwnerWakesWithAPutInHandAfterItsSuccessorHasCollectedItsLog(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    Host old = story.owner(0);
    story.faults.trap(at(old, Step.SEGMENT), Mishap.PAUSE_BEFORE, FOREVER);
    story.writeFor(stream, 15_000);
    story.world.skip(DAY_MS);
    story.writeFor(stream, 8_000);
    String log = "logs/" + old.node().status().self().id();
    assertThat(story.rig.store().keysUnder(log)).as("only the seal is left").hasSize(1);

    story.send(story.stream(0).via(old.name()));
    story.end();
  }

  @Stories
  void anOwnerAnswersCallsButTakesNoNewConnections(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host old = story.owner(0);
    story.keepTime();
    story.faults.cutForwarding(old, FOREVER);
    story.faults.cut(Network.CLIENTS, old.name(), FOREVER);
    story.writeFor(stream, 20_000);
    assertThat(story.owner(0)).isNotSameAs(old);
    story.end();
  }

  @Stories
  void aMoveIsHeardOfWithoutAReadOfTheRecord(long seed) {
    Story story = new Story(seed, 1);
    story.rig.running().forEach(host -> story.write(story.stream(0).via(host.name())));
    Host old = story.owner(0);
    List<Host> others = story.rig.running().stream().filter(host -> host != old).toList();
    story.faults.hold(request -> Step.of(request) == Step.READ_BUCKET, FOREVER);
    story.faults.drain(old, FOREVER);
    story.until(() -> story.owner(0) != old);
    // It may stay for its tail, and would then tell any sender where the bucket has gone.
    story.world.run(1_000);
    if (old.alive()) {
      story.faults.crash(old, FOREVER);
    }
    others.forEach(host -> story.write(story.stream(0).via(host.name())));
    story.end();
  }

  @Stories
  void aBucketThatReachesADrainingNodeIsPassedOn(long seed) {
    Story story = new Story(seed, 16);
    List.of(0, 1, 2).forEach(bucket -> story.write(story.stream(bucket)));
    story.world.run(4_000);
    Host first = story.owner(0);
    Host second = story.owner(1);
    story.faults.hold(at(first, Step.CLAIM), 1_500);
    story.faults.drain(first, FOREVER);
    story.faults.hold(at(second, Step.DATA), 6_000);
    story.write(story.stream(1).via(second.name()));
    story.faults.drain(second, FOREVER);

    story.write(story.stream(0).via(story.owner(2).name()));
    assertThat(story.owner(0)).isSameAs(story.owner(2));
    assertThat(second.alive()).as("it is still draining").isTrue();
    story.end();
  }

  @Stories
  void anHeirThatIsSlowToReadTheLogIsNotWaitedFor(long seed) {
    for (int slow = 0; slow < 2; slow++) {
      Story story = new Story(seed, 1);
      story.write(story.stream(0));
      Host old = story.owner(0);
      List<Host> heirs = story.rig.running().stream().filter(host -> host != old).toList();
      story.faults.hold(at(heirs.get(slow), Step.READ_LOG), 20_000);
      story.faults.crash(old, FOREVER);
      long endMs = story.world.nowMs() + 4_500;
      assertThat(story.world.runUntil(() -> story.owner(0) != old, 4_500)).isTrue();
      story.world.run(endMs - story.world.nowMs());
      // If the slow heir got the bucket and has given way since, it has no owner until a write.
      assertThat(Optional.ofNullable(story.bucketRecord(0).owner()).map(Member::name))
          .isNotEqualTo(Optional.of(old.name()));
      story.end();
    }
  }

  @Stories
  void aNodeThatHasNotJoinedGivesItselfNoBucket(long seed) {
    Story story = new Story(seed, 1);
    story.faults.hold(
        request ->
            request.from() instanceof Host from
                && from.name().equals("joining")
                && (request.key().equals("roster") || request.key().startsWith("nodes/")),
        3_000);
    Host joining = story.rig.start("joining");
    story.world.run(100);
    Owners owners = (Owners) joining.node().membership();
    var asked = Futures.enter(joining.loop(), () -> owners.locate(story.table.ref(), 0));
    story.until(asked::isDone);
    assertThat(asked).isCompletedExceptionally();
    assertThat(story.rig.store().keysUnder("buckets/")).isEmpty();
    story.end();
  }

  @Stories
  void anHeirsSealLandsAfterAnotherHeirHasFinished(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host old = story.owner(0);
    story.faults.trap(request -> Step.of(request) == Step.SEAL, Mishap.PAUSE_BEFORE, FOREVER);
    story.faults.pause(old.pulseLoop(), FOREVER);
    story.writeFor(stream.via(old.name()), 15_000);
    assertThat(story.count("trap at SEAL")).isOne();
    assertThat(story.owner(0)).isNotSameAs(old);

    story.faults.heal();
    story.rig.running().forEach(host -> story.send(story.stream(0).via(host.name())));
    story.end();
  }

  @Stories
  void theOldOwnerIsStoppedThoughTheNewOneHasWrittenNothing(long seed) {
    Story story = new Story(seed, 1);
    story.write(story.stream(0));
    Host old = story.owner(0);
    story.faults.hold(at(old, Step.SEGMENT).or(at(old, Step.HEARTBEAT)), 6_000);
    Stream stale = story.stream(0).via(old.name());
    Write write = story.send(stale);
    story.untilMarked("a bucket is taken over");
    assertThat(write.durable()).isFalse();
    story.end();
    assertThat(write.visible()).isTrue();
  }

  @Stories
  void nothingIsAcknowledgedWhileTheFirstPutAfterAHandoffIsHeld(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    story.faults.drain(story.owner(0), FOREVER);
    story.untilMarked("a planned move");
    Host next = story.owner(0);
    story.faults.trap(at(next, Step.SEGMENT), Mishap.HELD, FOREVER);
    Write first = story.send(stream.via(next.name()));
    story.writeFor(stream, 5_000);
    assertThat(first.acknowledged()).isFalse();

    story.faults.crash(next, FOREVER);
    story.until(first::visible);
    story.end();
  }

  @Stories
  void aFlushThatKeepsFailingIsNotSkipped(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    Write stuck = story.write(stream);
    Host owner = story.owner(0);
    story.faults.trap(at(owner, Step.DATA), Mishap.KEEPS_FAILING, FOREVER);
    story.writeFor(stream, 6_000);
    assertThat(stuck.visible()).isFalse();

    story.faults.crash(owner, FOREVER);
    story.until(stuck::visible);
    story.end();
  }

  @Stories
  void aHoleInTheLogIsSealedBeforeItsPutLands(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host owner = story.owner(0);
    story.faults.trap(at(owner, Step.SEGMENT), Mishap.HELD, FOREVER);
    story.writeFor(stream.via(owner.name()), 1_500);
    story.faults.crash(owner, FOREVER);
    story.untilMarked("a seal fills a hole");
    story.writeFor(stream, 5_000);
    story.end();
  }

  @Stories
  void anOwnerDiesHalfwayThroughTrimmingItsLog(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host owner = story.owner(0);
    int[] halves = {0};
    story.faults.trap(
        at(owner, Step.DELETE).and(r -> r.key().startsWith("logs/") && ++halves[0] == 2),
        Mishap.CRASH_BEFORE,
        FOREVER);
    story.writeFor(stream, 12_000);
    assertThat(owner.alive()).isFalse();
    story.end();
  }

  @Stories
  void aWriteIsVisibleInTimeThoughItsOwnerDiesAtOnceAndNothingFollows(long seed) {
    Story story = new Story(seed, 16);
    story.keepTime();
    for (int bucket = 0; bucket < 3; bucket++) {
      story.write(story.stream(bucket));
    }
    Write last = story.write(story.stream(0));
    story.faults.crash(story.owner(0), FOREVER);
    story.until(last::visible);
    story.end();
  }

  @Stories
  void aRetryIsKnownByTheSuccessorAndLongAfter(long seed) {
    Story story = new Story(seed, 4);
    List<Stream> streams = List.of(story.stream(0), story.stream(1), story.stream(2));
    List<Write> first = streams.stream().map(story::write).toList();
    Host owner = story.owner(0);
    story.faults.cut(owner.name(), "clients", FOREVER);
    List<Write> unanswered = streams.stream().map(s -> story.send(s.via(owner.name()))).toList();
    story.until(() -> unanswered.stream().allMatch(Write::durable));
    story.faults.crash(owner, FOREVER);
    story.until(() -> unanswered.stream().allMatch(Write::acknowledged));
    assertThat(story.count("a lost answer is given after a handoff")).isGreaterThanOrEqualTo(3);

    story.world.skip(30 * DAY_MS);
    story.writeFor(streams.get(1), 12_000);
    story.rig.running().forEach(host -> story.faults.crash(host, 0));
    story.end();
    Answer again = story.await(then -> streams.getFirst().repeat(first.getFirst(), then));
    assertThat(again)
        .isInstanceOfSatisfying(Answer.Ack.class, a -> assertThat(a.duplicate()).isTrue());
  }

  @Stories
  void aCorruptSegmentStopsItsBucketUntilItIsRestored(long seed) {
    Story story = new Story(seed, 1);
    Write write = story.write(story.stream(0));
    Host owner = story.owner(0);
    story.faults.hold(at(owner, Step.HEAD), FOREVER);
    story.faults.crash(owner, FOREVER);
    // The header, the index and the rows are read. The trailers are not, while the index is sound.
    String segment = story.rig.store().keysUnder("logs/").getFirst();
    story.faults.corrupt(segment, endOfRows(story.rig.store().peek(segment)), FOREVER);
    Write later = story.send(story.stream(0));
    story.world.run(20_000);
    assertThat(story.count("a node reports corruption")).isPositive();
    assertThat(write.visible() || later.acknowledged()).isFalse();
    story.end();
    assertThat(write.visible() && later.visible()).isTrue();
  }

  @Stories
  void objectsOfWriteIdsFollowTheDataAndNotTheClock(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    for (int i = 0; i < 4; i++) {
      story.writeFor(stream, 20_000);
      story.faults.crash(story.owner(0), 3_000);
    }
    story.writeFor(stream, 30_000);
    // A minute of checkpoints is kept for their offsets. About 40 packs have been written by now.
    int checkpointsInAMinute = 15;
    assertPacksBelow(story, 14 + checkpointsInAMinute);

    // A handoff after a quiet minute leaves none of those named.
    story.world.run(61_000);
    story.write(stream);
    story.world.run(5_000);
    story.faults.crash(story.owner(0), 3_000);
    story.writeFor(stream, 20_000);
    assertThat(story.count("write IDs are collected")).isGreaterThan(20);
    assertPacksBelow(story, 14);
    story.end();
  }

  /**
   * For a segment of one table, whose index holds its UUID, name, round, time and length of rows.
   */
  private static int endOfRows(byte[] segment) {
    ByteBuffer in = ByteBuffer.wrap(segment);
    int indexBytes = in.getInt(16);
    int nameAt = Segment.HEADER_BYTES + 2 * Long.BYTES;
    int noteAt = nameAt + Short.BYTES + in.getShort(nameAt);
    int rowBytes = in.getInt(noteAt + Integer.BYTES + in.getInt(noteAt) + Long.BYTES);
    assertThat(rowBytes).isPositive();
    return Segment.HEADER_BYTES + indexBytes + rowBytes;
  }

  /** Packs that are kept for their digests alone are counted apart. All garbage counts as IDs. */
  private static void assertPacksBelow(Story story, int ofIds) {
    SimStore store = story.rig.store();
    Set<String> ofDigests = new HashSet<>();
    Set<String> others = new HashSet<>();
    for (String prefix : List.of("holdings/", "buckets/")) {
      for (String key : store.keysUnder(prefix)) {
        for (JsonNode ids : Json.read(store.peek(key), JsonNode.class).findValues("ids")) {
          ids.path("digests").forEach(run -> ofDigests.add(run.at("/0/0").asText()));
          ids.path("runs").forEach(run -> others.add(run.get(0).asText()));
          ids.path("recent").forEach(details -> others.add(details.get(0).asText()));
        }
      }
    }
    ofDigests.removeAll(others);
    assertThat(store.keysUnder("ids/"))
        .filteredOn(key -> !ofDigests.contains(key))
        .hasSizeLessThan(ofIds);
    // Digests outgrow the smallest tier sooner than IDs do, and then have packs of their own.
    assertThat(store.keysUnder("ids/")).hasSizeLessThan(ofIds + 2);
  }
}
