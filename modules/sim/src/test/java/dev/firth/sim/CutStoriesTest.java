package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.Request;
import java.util.List;
import java.util.function.Predicate;

/** Cuts that leave every node alive, and its heartbeats landing. */
class CutStoriesTest {
  private static final Predicate<Request> DATA = request -> request.key().endsWith(".parquet");

  @Stories
  void aNodeTakesWritesForAnOwnerThatItCannotReach(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0).patient();
    story.write(stream);
    Host owner = story.owner(0);
    Host other = another(story, owner);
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
