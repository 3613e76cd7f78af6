package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.Request;
import dev.firth.tables.Ticks;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Siblings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write of several keys is a share for each of their buckets. A version has all or none. */
final class WholeWriteStoriesTest {
  private static final String ROUNDS = "rounds/";

  /** A client that writes to some buckets at once, and to one of them alone in between. */
  private static final class Writer {
    final Story story;
    final List<Stream> streams = new ArrayList<>();
    final List<List<Write>> writes = new ArrayList<>();

    Writer(Story story, int buckets) {
      this.story = story;
      for (int bucket = 0; bucket < buckets; bucket++) {
        streams.add(story.stream(bucket).tells(found -> streams.forEach(s -> s.describe(found))));
      }
      story.writeFor(streams, 4_000);
      story.keepTime();
    }

    void writeFor(long ms) {
      writeFor(ms, 100);
    }

    void writeFor(long ms, long everyMs) {
      for (long endMs = story.world.nowMs() + ms; story.world.nowMs() < endMs; ) {
        if (streams.stream().noneMatch(Stream::full)) {
          writes.add(WholeWrite.send(streams, "whole:" + writes.size()));
          story.send(story.world.pick(streams));
        }
        story.world.run(everyMs);
        assertThat(writes)
            .noneMatch(shares -> shares.stream().map(Write::visible).distinct().count() > 1);
      }
    }

    void end() {
      story.end();
      assertThat(writes).allMatch(shares -> shares.stream().allMatch(Write::visible));
    }
  }

  private static Writer acrossThreeOwners(long seed) {
    Story story = new Story(seed, 16);
    Writer writer = new Writer(story, 6);
    assertThat(IntStream.range(0, 6).mapToObj(story::owner).distinct()).hasSize(3);
    return writer;
  }

  private static boolean commitsRound(Request request) {
    return request.writes() && request.key().startsWith(ROUNDS);
  }

  @Test
  void aVersionHoldsAllOfAWriteOrNone() {
    Writer writer = acrossThreeOwners(1);

    writer.writeFor(20 * Ticks.TICK_MS, 50);

    writer.end();
    assertThat(writer.story.count("a round is committed")).isPositive();
    assertThat(writer.story.count("a logged round is aborted")).isZero();
  }

  @Test
  void aWriteThatIsStillArrivingIsNotTurnedBack() {
    Writer writer = new Writer(new Story(1, 4), 4);
    Story story = writer.story;
    writer.streams.forEach(Stream::patient);

    List<Write> shares = WholeWrite.send(writer.streams, "slow", () -> story.world.run(4_000));
    story.until(() -> shares.stream().allMatch(Write::visible));

    assertThat(story.count("a share of a whole write is turned back")).isZero();
  }

  /** Its siblings' answers arrived after it was sent again, so they will never come. */
  @Test
  void aRepeatedShareWaitsForItsTurnAndNotForItsSiblings() {
    Story story = new Writer(new Story(1, 4), 4).story;
    Host owner = story.owner(0);
    Share old = OneTry.share(story, "old", 0, Place.ALONE);
    Answer first = story.await(then -> OneTry.send(owner, old, then));
    Siblings pair = new Siblings(100, 2);
    List<Answer> answers = new ArrayList<>();

    for (Share share :
        List.of(
            OneTry.share(story, "new", 0, new Place(1, null, Place.NO_TICKET)).among(pair),
            old.at(new Place(2, "new", 1)).among(new Siblings(200, 2)),
            OneTry.share(story, "new", 1, new Place(3, null, Place.NO_TICKET)).among(pair))) {
      OneTry.send(owner, share, answers::add);
      story.world.run(100);
    }
    story.world.run(1_000);

    assertThat(first).isInstanceOf(Answer.Ack.class);
    assertThat(answers).hasSize(3).allMatch(Answer.Ack.class::isInstance);
  }

  @Test
  void aRepeatWhoseSiblingsAreAllThereLetsNoLaterWriteOvertake() {
    Story story = new Writer(new Story(1, 16), 16).story;
    int far =
        IntStream.range(1, 16)
            .filter(b -> story.owner(b) != story.owner(0))
            .findFirst()
            .orElseThrow();
    Siblings again = new Siblings(200, 2);
    List<Share> old =
        List.of(
            OneTry.share(story, "old", 0, Place.ALONE),
            OneTry.share(story, "old", far, Place.ALONE));
    old.forEach(
        share ->
            story.<Answer>await(then -> OneTry.send(story.owner(share.bucket()), share, then)));
    List<String> answered = new ArrayList<>();

    for (Share share :
        List.of(
            OneTry.share(story, "waits", 0, Place.first(1)).among(new Siblings(100, 2)),
            old.get(0).at(new Place(2, "waits", 1)).among(again),
            OneTry.share(story, "later", 0, new Place(3, "old", 2)),
            old.get(1).at(Place.first(4)).among(again))) {
      OneTry.send(
          story.owner(share.bucket()), share, _ -> answered.add(share.id() + share.bucket()));
      story.world.run(100);
    }
    story.world.run(2_000);

    assertThat(answered).containsExactly("old" + far);
  }

  @Test
  void aWriteWithOneOwnerNeedsNoRound() {
    Writer writer = new Writer(new Story(1, 4), 4);

    writer.writeFor(5 * Ticks.TICK_MS);

    writer.end();
    assertThat(writer.story.count("a round is committed")).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void anOwnerFailsAsItLogsItsShares(Mishap mishap) {
    for (int bucket = 0; bucket < 3; bucket++) {
      Writer writer = acrossThreeOwners(2);
      writer.writeFor(2_000);

      writer.story.faults.trap(Story.at(writer.story.owner(bucket), Step.SEGMENT), mishap, 8_000);
      writer.writeFor(12_000);

      writer.end();
    }
  }

  @ParameterizedTest
  @EnumSource
  void theSequencerFailsAsItCommitsARound(Mishap mishap) {
    Writer writer = acrossThreeOwners(3);
    writer.writeFor(2_000);

    writer.story.faults.trap(WholeWriteStoriesTest::commitsRound, mishap, 8_000);
    writer.writeFor(12_000);

    writer.end();
    assertThat(writer.story.count("trap of " + mishap)).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60, 120, 180, 240, 300})
  void allNodesDieInTheMiddleOfARound(long afterMs) {
    Writer writer = acrossThreeOwners(4);
    writer.writeFor(2_000);
    writer.story.world.run(afterMs);

    writer.story.rig.running().forEach(host -> writer.story.faults.crash(host, 500));
    writer.writeFor(10_000);

    writer.end();
  }

  @Test
  void sharesWhoseSiblingNeverComesHoldUpNobodyAndAreNotWritten() {
    Writer writer = acrossThreeOwners(5);
    Story story = writer.story;
    story.faults.cut(Network.CLIENTS, "far", Story.FOREVER);
    story.rig.start("far");
    Stream mute = story.stream(2).via("far").patient();
    List<Write> stranded = WholeWrite.send(List.of(story.stream(0), story.stream(1), mute), "half");

    story.world.run(500);
    long startMs = story.world.nowMs();
    story.write(writer.streams.getFirst());
    assertThat(story.world.nowMs() - startMs).isLessThan(500);
    writer.writeFor(9_000);

    assertThat(stranded).noneMatch(Write::durable);
    assertThat(writer.writes.getFirst()).allMatch(Write::visible);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anOwnerIsDrained(int bucket) {
    Writer writer = acrossThreeOwners(6);
    writer.writeFor(2_000);

    writer.story.faults.drain(writer.story.owner(bucket), 3_000);
    writer.writeFor(10_000);

    writer.end();
    assertThat(writer.story.count("a planned move")).isPositive();
  }

  @Test
  void theBucketsAreDoubled() {
    Writer writer = acrossThreeOwners(7);
    writer.writeFor(2_000);

    new Admin(writer.story.rig.clients()).doubleBuckets(Story.TABLE);
    writer.writeFor(15_000);

    writer.end();
    assertThat(writer.story.count("a table is doubled")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoOwnersAreCutFromEachOther(int bucket) {
    Writer writer = acrossThreeOwners(8);
    List<Host> hosts = writer.story.rig.running();
    String one = hosts.get(bucket).name();
    String other = hosts.get((bucket + 1) % 3).name();

    writer.story.faults.cut(one, other, 30_000);
    writer.story.faults.cut(other, one, 30_000);
    writer.writeFor(35_000);

    writer.end();
  }

  @Test
  void aCorruptRecordOfRoundsStopsARescueUntilItIsRestored() {
    Story story = new Story(9, 16);
    List<Stream> streams = IntStream.range(0, 6).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    List<String> keys = new ArrayList<>();
    var _ =
        story.rig.store().intercept(e -> commitsRound(e.request()) && !keys.add(e.request().key()));
    List<Write> write = WholeWrite.send(streams, "whole");
    story.until(() -> write.stream().allMatch(Write::acknowledged));
    assertThat(write).noneMatch(Write::visible);

    story.faults.corrupt(keys.getLast(), Story.FOREVER);
    story.faults.crash(story.owner(0), 500);
    story.world.run(12_000);

    assertThat(story.rig.running())
        .anyMatch(host -> host.node().status().damage().toString().contains(keys.getLast()));
    story.end();
    assertThat(write).allMatch(Write::visible);
  }
}
