package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.Request;
import dev.firth.store.Marks;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Cuts that leave every node alive, and its heartbeats landing. */
@Tag("slow")
class CutStoriesTest {
  private static final Predicate<Request> DATA = request -> request.key().endsWith(".parquet");
  private static final String STALE_COMMIT =
      """
      {"requirements": [{"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": 7}],
       "updates": []}""";

  @Stories
  void aNodeTakesWritesForAnOwnerThatItCannotReach(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0).patient();
    story.write(stream);
    Host owner = story.owner(0);
    Host other = another(story, owner);
    // Unlike a real connection, simulated writes can pass each other while their table is loaded.
    story.until(
        Futures.enter(other.loop(), () -> other.node().writes().table(Story.TABLE))::isDone);
    story.keepTime();
    cutBetween(story, owner.name(), other.name());
    story.rig.running().stream()
        .filter(host -> host != other)
        .forEach(host -> cutBetween(story, Network.CLIENTS, host.name()));
    story.writeFor(stream.via(other.name()), 30_000);
    assertThat(story.rig.ledger().deadlines().slowestAcknowledgedMs()).isLessThan(5_000);
    assertThat(story.owner(0)).isSameAs(owner);

    story.faults.heal();
    story.writeFor(stream, 4_000);
    long detoured = counter(other, "detoured");
    story.writeFor(stream, 4_000);
    assertThat(counter(other, "detoured")).isPositive().isEqualTo(detoured);
    assertThat(story.count("a stream is told that it is out of order")).isZero();
    story.world.run(130_000);
    assertThat(story.rig.store().keysUnder("letters/")).isEmpty();
    story.end();
  }

  @Stories
  void aSenderWaitsForNoLetterToBeGrantedRoomThatTheOwnerHas(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0).patient();
    story.write(stream);
    Host other = another(story, story.owner(0));
    cutBetween(story, story.owner(0).name(), other.name());
    story.writeFor(stream.via(other.name()), 10_000);

    long askedMs = story.world.nowMs();
    Ask ask = new Ask(story.table.ref(), 0, 2, 200, 100, 0);
    Answer answer =
        story.await(then -> other.loop().execute(() -> other.node().writes().submit(ask, then)));

    assertThat(answer).isEqualTo(new Answer.Grant(200, story.owner(0).name()));
    assertThat(story.world.nowMs() - askedMs).isLessThan(50);
    story.end();
  }

  @Stories
  void aCorruptLetterIsSentAgain(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0).patient();
    story.write(stream);
    Host owner = story.owner(0);
    Host other = another(story, owner);
    cutBetween(story, owner.name(), other.name());
    Write write = story.send(stream.via(other.name()));
    String folder = "letters/" + owner.node().status().self().id() + "/";
    story.until(() -> !story.rig.store().keysUnder(folder).isEmpty());
    String key = story.rig.store().keysUnder(folder).getFirst();
    byte[] bad = story.rig.store().peek(key).clone();
    bad[bad.length - 1] ^= 1;
    story.rig.store().tamper(key, bad);
    story.world.run(3_000);
    assertThat(write.acknowledged()).isFalse();
    story.until(write::visible);
    story.end();
  }

  @Stories
  void anOwnerThatLosesPartOfTheStoreGivesWayAndStaysAway(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.write(stream);
    Host old = story.owner(0);
    story.faults.cutFromStore(DATA.and(request -> request.from() == old), false, FOREVER);
    story.writeFor(stream, 20_000);
    assertThat(story.rig.ledger().deadlines().slowestVisibleMs()).isLessThan(7_500);
    assertThat(old.node().status().ready()).isFalse();
    assertThat(counter(old, "incarnations")).isOne();
    story.end();
  }

  @Stories
  void anHeirThatCannotReadTheMarksGivesWay(long seed) {
    for (int turn = 0; turn < 3; turn++) {
      Story story = new Story(seed, 1);
      story.until(story.rig.start("node-3")::started);
      Stream stream = story.stream(0);
      story.keepTime();
      story.writeFor(stream, 3_000);
      Host owner = story.owner(0);
      Host cut = story.rig.running().stream().filter(host -> host != owner).toList().get(turn);
      story.faults.cutFromStore(
          request -> request.key().startsWith(Marks.PREFIX) && request.from() == cut,
          false,
          FOREVER);

      story.faults.crash(owner, FOREVER);
      story.writeFor(stream, 20_000);

      story.end();
    }
  }

  @Stories
  void twoNodesLosePartOfTheStoreAndTheOnlyOtherNode(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.write(stream);
    Host sound = another(story, story.owner(0));
    story.rig.running().stream()
        .filter(host -> host != sound)
        .forEach(host -> cutBetween(story, host.name(), sound.name()));
    story.faults.cutFromStore(DATA.and(request -> request.from() != sound), false, FOREVER);
    story.writeFor(stream, 30_000);
    assertThat(story.owner(0)).isSameAs(sound);
    story.end();
  }

  @Stories
  void aLateWitnessDeposesNobodyWhenAKeyIsStuckForEveryone(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host owner = story.owner(0);
    Host busy = another(story, owner);
    busy.pretend(1, 1);
    story.world.run(3_000);
    story.faults.hold(DATA, 7_500);
    story.faults.stutter(busy, 560, 30, 7_500);
    story.writeFor(stream, 7_500);
    assertThat(owner.node().status().ready()).isTrue();
    assertThat(counter(owner, "incarnations")).isOne();
    story.end();
  }

  /** Many tables make a node flush seldom, so that rows are old when an engine has them held. */
  @Stories
  void anOwnerLosesPartOfTheStoreAsAHoldForAnEngineEnds(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host old = story.owner(0);
    List<Stream> crowd = IntStream.range(0, 80).mapToObj(i -> story.another("t" + i)).toList();
    story.keepTime();
    every(story, 2_000, () -> crowd.forEach(story::send));
    story.world.run(8_000);
    every(story, 300, () -> story.send(stream));
    String table = "namespaces/fleet/tables/" + Story.TABLE.name();
    every(
        story, 500, () -> story.rig.clients().api().catalog("POST", table, STALE_COMMIT, _ -> {}));
    story.world.run(8_000);

    boolean[] cut = {false};
    story.faults.cutFromStore(
        request -> {
          cut[0] |= Step.of(request) == Step.HEAD && request.key().endsWith(Story.TABLE.name());
          return cut[0] && request.from() == old && request.key().startsWith("catalog/");
        },
        false,
        FOREVER);
    story.world.run(15_000);
    assertThat(counter(old, "commit_holds")).isPositive();
    assertThat(story.owner(0)).isNotSameAs(old);
    assertThat(story.rig.ledger().deadlines().slowestVisibleMs()).isLessThan(9_000);
  }

  @Stories
  void nobodyGivesWayWhenPartOfTheStoreIsBrieflyDownForAll(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = List.of(story.stream(0), story.stream(1), story.stream(2));
    for (int round = 0; round < 5; round++) {
      streams.forEach(story::write);
      story.faults.cutFromStore(DATA, false, 4_000);
      story.world.run(12_000);
    }
    assertThat(story.rig.running()).allMatch(host -> counter(host, "incarnations") == 1);
    story.end();
  }

  @Stories
  void anOwnerDoesNotGiveWayOnTheWordOfNodesWhoseOwnReadsOftenFail(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host owner = story.owner(0);
    Map<Host, Integer> requests = new HashMap<>();
    Predicate<Request> fails =
        request ->
            request.from() == owner || requests.merge(request.from(), 1, Integer::sum) % 3 == 0;
    for (int round = 0; round < 5; round++) {
      story.world.run(8_000);
      story.write(stream);
      story.faults.cutFromStore(DATA.and(fails), false, 4_500);
      story.world.run(4_500);
    }
    assertThat(counter(owner, "incarnations")).isOne();
    assertThat(story.owner(0)).isSameAs(owner);
    story.end();
  }

  /** A client stays with a node that answers its pings. */
  @Test
  void aNodeThatHasLostItsRecordItsLogAndItsPeersSendsClientsAway() {
    Story story = new Story(0, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host old = story.owner(0);
    story.rig.running().stream()
        .filter(host -> host != old)
        .forEach(host -> cutBetween(story, host.name(), old.name()));
    story.faults.hold(
        request -> request.from() == old && request.key().matches("(nodes|logs)/.*"), FOREVER);

    story.writeFor(stream, 15_000);

    assertThat(story.owner(0)).isNotSameAs(old);
    assertThat(old.node().writes().ping()).isInstanceOf(Answer.Refusal.class);
  }

  private static void every(Story story, long ms, Runnable action) {
    action.run();
    story.world.after(ms, () -> every(story, ms, action));
  }

  private static Host another(Story story, Host than) {
    return story.rig.running().stream().filter(host -> host != than).findFirst().orElseThrow();
  }

  private static void cutBetween(Story story, String one, String other) {
    story.faults.cut(one, other, FOREVER);
    story.faults.cut(other, one, FOREVER);
  }

  private static long counter(Host host, String name) {
    return host.node().status().counters().get(name);
  }
}
