package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Which nodes are replaced, how soon, and which are left alone. */
@Tag("slow")
class HealthStoriesTest {
  private static final Predicate<Request> DATA_PUT = request -> Step.of(request) == Step.DATA;

  @Stories
  void aKilledOwnerIsFrozenAtOnce(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    story.faults.crash(story.owner(0), FOREVER);
    long killedMs = story.world.nowMs();

    story.untilMarked("an heir freezes a record");
    assertThat(story.world.nowMs() - killedMs).isLessThan(700);

    story.write(story.stream(0).via(story.rig.running().getFirst().name()));
    assertThat(story.world.nowMs() - killedMs).isLessThan(2_500);
    story.end();
  }

  @Test
  void aPausedOwnerIsFrozenSoonWhateverThePhaseOfItsHeartbeats() {
    for (long seed = 0; seed < 16; seed += 2) {
      Story story = new Story(seed, 1);
      Stream stream = story.stream(0);
      story.writeFor(stream, 3_000);
      story.world.run(25 * seed);
      story.faults.pause(story.owner(0), 1_200);
      story.writeFor(stream, 8_000);
      assertThat(story.count("an heir freezes a record")).as("after a short stall").isZero();

      story.world.run(25 * seed);
      story.faults.pause(story.owner(0), FOREVER);
      long pausedMs = story.world.nowMs();
      story.untilMarked("an heir freezes a record");
      assertThat(story.world.nowMs() - pausedMs).isLessThan(1_900);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1300, 200",
    "1300, 20",
    "1000, 400",
    "700, 100",
    "400, 50",
    "1700, 300",
    "245, 47",
    "150, 20",
    "70, 10",
    "1700, 1400"
  })
  void anOwnerThatStuttersIsReplacedInTime(long stoppedMs, long runningMs) {
    Story story = new Story(stoppedMs + runningMs, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.writeFor(stream, 3_000);
    Host old = story.owner(0);
    story.faults.stutter(old, stoppedMs, runningMs, 25_000);

    story.writeFor(stream, 7_000);
    assertThat(story.owner(0)).isNotSameAs(old);

    story.writeFor(stream, 18_000);
    assertThat(old.node().status().ready()).as("it stays out while it stutters").isFalse();
    story.end();
  }

  @Stories
  void aFullNodeMayBeLateButMayNotPause(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host owner = story.owner(0);
    owner.pretend(1, 1);
    story.writeFor(stream, 2_000);
    story.faults.stutter(owner, 400, 100, 8_000);
    story.writeFor(stream, 9_000);
    assertThat(owner.node().status().ready()).isTrue();
    assertThat(incarnations(owner)).isOne();

    story.faults.stutter(owner, 1_000, 200, 8_000);
    story.writeFor(stream, 7_000);
    assertThat(owner.node().status().ready()).isFalse();
    story.end();
  }

  @Stories
  void theBusiestNodeIsNotDeposedForItsCollectorsPauses(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host owner = story.owner(0);
    owner.pretend(1, 0.7);
    story.writeFor(stream, 2_000);

    story.faults.stutter(owner, 450, 250, 12_000);
    story.writeFor(stream, 13_000);

    assertThat(owner.node().status().ready()).isTrue();
    assertThat(incarnations(owner)).isOne();
    story.end();
  }

  @Stories
  void nobodyIsDeposedWhenAllStutter(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = streams(story, 3);
    for (Host host : story.rig.running()) {
      story.world.after(
          story.world.between(0, 800), () -> story.faults.stutter(host, 700, 100, 20_000));
    }
    writeFor(story, streams, 30_000);

    assertThat(story.rig.running()).allMatch(host -> incarnations(host) == 1);
    story.end();
  }

  @Stories
  void watchersThatAreSlowThemselvesWaitLonger(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = streams(story, 3);
    Host owner = story.owner(0);
    stutterAllBut(story, owner);
    writeFor(story, streams, 1_750);
    story.faults.pause(owner, 2_400);
    writeFor(story, streams, 9_000);

    assertThat(story.rig.running()).allMatch(host -> incarnations(host) == 1);
    story.end();
  }

  @Stories
  void watchersThatWereSlowWaitNoLongerOnceThatHasPassed(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = streams(story, 3);
    Host owner = story.owner(0);
    stutterAllBut(story, owner);
    writeFor(story, streams, 4_900);
    story.faults.pause(owner, FOREVER);
    writeFor(story, streams, 2_800);

    assertThat(story.count("an heir freezes a record")).isOne();
    story.end();
  }

  @Stories
  void aSpareThatIsCutFromItsHeirProvesItsLifeOnTheStore(long seed) {
    Story story = new Story(seed, 1);
    List<Host> ring = new ArrayList<>(grow(story, 12));
    ring.sort(Comparator.comparing(host -> host.node().status().self().id()));
    story.world.run(10_000);
    story.faults.cut(ring.get(0).name(), ring.get(1).name(), FOREVER);
    story.faults.cut(ring.get(1).name(), ring.get(0).name(), FOREVER);
    story.world.run(20_000);

    assertThat(story.count("an heir freezes a record")).isZero();
    story.end();
  }

  @Stories
  void onlyAFewOfManyThatStutterAreOutAtOnce(long seed) {
    Story story = new Story(seed, 1);
    List<Host> hosts = grow(story, 16);
    for (int i = 0; i < 6; i++) {
      Host host = hosts.get(i);
      story.world.after(3_000L * i, () -> story.faults.stutter(host, 500, 100, 40_000));
    }
    story.world.run(28_000);

    assertThat(hosts.stream().filter(host -> !host.node().status().ready())).hasSizeBetween(1, 3);
    story.end();
  }

  @Stories
  void anOwnerWhoseDataPutsFailIsReplacedInTime(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.write(stream);
    Host old = story.owner(0);
    story.faults.cutFromStore(DATA_PUT.and(request -> request.from() == old), false, FOREVER);
    story.writeFor(stream, 20_000);

    assertThat(story.owner(0)).isNotSameAs(old);
    assertThat(story.rig.ledger().deadlines().slowestVisibleMs()).isLessThan(7_500);
    story.end();
  }

  @Stories
  void aNodeThatReturnsWhileItsDataPutsStillFailGivesWayAsSoonAgain(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.write(stream);
    Host poor = story.owner(0);
    story.faults.cutFromStore(DATA_PUT.and(request -> request.from() == poor), false, FOREVER);
    story.writeFor(stream, 3_000);
    story.until(() -> incarnations(poor) == 2 && poor.node().status().ready());
    List<Stream> fresh = IntStream.range(0, 24).mapToObj(i -> story.another("t" + i)).toList();
    writeFor(story, fresh, 10_000);
    assertThat(incarnations(poor) > 2 || !poor.node().status().ready()).isTrue();
    assertThat(story.rig.ledger().deadlines().slowestVisibleMs()).isLessThan(8_000);
    story.end();
  }

  @Stories
  void anOwnerWhoseLogPutsFailIsReplacedInTime(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.write(stream);
    Host old = story.owner(0);
    story.faults.cutFromStore(Story.at(old, Step.SEGMENT), false, FOREVER);
    story.writeFor(stream, 20_000);

    assertThat(story.owner(0)).isNotSameAs(old);
    story.end();
  }

  static LongStream fortySeeds() {
    return LongStream.rangeClosed(1, 40);
  }

  /** In about one seed of eight, several reads in a row fail. */
  @ParameterizedTest
  @MethodSource("fortySeeds")
  void anOwnerWhoseLogPutsFailIsReplacedThoughSomeReadsOfItsLogFailToo(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.write(stream);
    Host old = story.owner(0);
    int[] reads = {0};
    story.faults.cutFromStore(Story.at(old, Step.SEGMENT), false, FOREVER);
    story.faults.cutFromStore(
        Story.at(old, Step.READ_LOG).and(_ -> reads[0]++ % 3 == 0), false, FOREVER);
    story.writeFor(stream, 8_000);

    assertThat(story.owner(0)).isNotSameAs(old);
    story.end();
  }

  @Stories
  void anOwnerWhoseLogHasAHoleThatItCannotFillIsReplacedInTime(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.write(stream);
    Host old = story.owner(0);
    List<String> keys = new ArrayList<>();
    story.faults.cutFromStore(
        Story.at(old, Step.SEGMENT).and(r -> keys.add(r.key()) && r.key().equals(keys.getFirst())),
        false,
        FOREVER);
    story.writeFor(stream, 8_000);
    assertThat(story.owner(0)).isNotSameAs(old);
    story.end();
  }

  @Stories
  void nobodyIsDeposedWhenEveryonesDataPutsFail(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = streams(story, 3);
    writeFor(story, streams, 3_000);
    story.faults.cutFromStore(DATA_PUT, false, 12_000);
    writeFor(story, streams, 12_000);

    assertThat(story.rig.running()).allMatch(host -> incarnations(host) == 1);
    story.end();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 4, 5000",
    "2, 4, 10000",
    "3, 8, 5000",
    "4, 8, 10000",
    "5, 11, 10000",
    "6, 2, 5000"
  })
  void nobodyIsDeposedWhenOneOfTheStoresMachinesTakesNoPuts(long seed, int machines, long ms) {
    Story story = new Story(seed, 16);
    List<Host> hosts = grow(story, 6);
    List<Stream> streams = new ArrayList<>(streams(story, 6));
    IntStream.range(0, 24).forEach(i -> streams.add(story.another("t" + i)));
    writeFor(story, streams, 4_000);
    story.faults.hold(
        request ->
            request.writes()
                && !request.key().startsWith("nodes/")
                && new SplittableRandom(request.key().hashCode()).nextInt(machines) == 0,
        ms);
    writeFor(story, streams, ms + 3_000);

    assertThat(hosts).allMatch(host -> incarnations(host) == 1 && host.node().status().ready());
    story.end();
  }

  @Stories
  void anOwnerThatStallsHalfOfTheTimeIsReplacedInTheEnd(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.write(stream);
    Host old = story.owner(0);
    story.faults.stutter(old, 900, 1_000, 20_000);
    story.writeFor(stream, 14_000);

    assertThat(story.owner(0)).isNotSameAs(old);
    story.end();
  }

  @Stories
  void anOwnerThatCannotReadTheRosterKeepsItsBucket(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.keepTime();
    story.write(stream);
    Host owner = story.owner(0);
    story.faults.cutFromStore(r -> r.from() == owner && r.key().equals("roster"), false, FOREVER);
    story.rig.start("late");
    story.writeFor(stream, 40_000);

    assertThat(story.owner(0)).isSameAs(owner);
    assertThat(incarnations(owner)).isOne();
    assertThat(owner.node().status().members()).as("its peers have told it").hasSize(4);
    story.end();
  }

  @ParameterizedTest
  @CsvSource({"1, 700", "2, 1400", "3, 2100", "4, 2800", "5, 3500"})
  void bothLimitsHoldThroughThreePausesThatFollowTheBucket(long seed, long gapMs) {
    Story story = new Story(seed, 16);
    List<Host> hosts = grow(story, 6);
    story.keepTime();
    List<Stream> streams = streams(story, 6);
    writeFor(story, streams, 3_000);
    List<Host> left = new ArrayList<>(hosts);
    for (int i = 0; i < 3; i++) {
      Host victim = left.contains(story.owner(0)) ? story.owner(0) : story.world.pick(left);
      left.remove(victim);
      story.faults.pause(victim, FOREVER);
      writeFor(story, streams, gapMs);
    }
    writeFor(story, streams, 16_000);
    story.end();
  }

  @Stories
  void aNodeThatIsFencedAgainAndAgainComesBackLaterEachTime(long seed) {
    Story story = new Story(seed, 1);
    Host host = story.rig.running().getFirst();
    List<Long> outMs = new ArrayList<>();
    for (int round = 0; round < 7; round++) {
      long before = incarnations(host);
      story.faults.pause(host, 3_000);
      story.world.run(3_000);
      long resumedMs = story.world.nowMs();
      story.until(() -> incarnations(host) > before && host.node().status().ready());
      // The stay ends at 30 s, and what joining adds to that varies.
      outMs.add(Math.min(story.world.nowMs() - resumedMs, 30_000));
      story.world.run(1_000);
    }

    assertThat(outMs.getFirst()).isLessThan(2_000);
    assertThat(outMs.subList(3, 7)).isSorted().last().matches(ms -> ms > 10_000);
    story.end();
  }

  @Stories
  void aNodeThatGaveWayRefusesLookupsAndReturnsWhenItIsTheLast(long seed) {
    Story story = new Story(seed, 1);
    Host poor = story.rig.running().getFirst();
    story.faults.stutter(poor, 400, 100, 60_000);
    story.world.run(10_000);
    var lookup = Futures.enter(poor.loop(), () -> poor.node().writes().reload(Story.TABLE));
    story.world.run(500);
    assertThat(lookup).isCompletedExceptionally();

    story.rig.running().stream()
        .filter(host -> host != poor)
        .forEach(host -> story.faults.crash(host, FOREVER));
    Write write = story.send(story.stream(0).patient());
    story.world.run(15_000);

    assertThat(write.acknowledged()).isTrue();
    story.end();
  }

  @Stories
  void anOwnerWithIdleCpuIsReplacedThoughEachOfItsStallsIsShort(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    Host old = story.owner(0);

    story.faults.stutter(old, 170, 10, 20_000);
    story.writeFor(stream, 15_000);

    assertThat(story.owner(0)).isNotSameAs(old);
    story.end();
  }

  private static List<Host> grow(Story story, int nodes) {
    IntStream.range(3, nodes).forEach(i -> story.rig.start("node-" + i));
    story.world.run(6_000);
    return story.rig.running();
  }

  private static List<Stream> streams(Story story, int buckets) {
    List<Stream> streams = IntStream.range(0, buckets).mapToObj(story::stream).toList();
    streams.forEach(story::write);
    return streams;
  }

  private static void stutterAllBut(Story story, Host spared) {
    story.rig.running().stream()
        .filter(host -> host != spared)
        .forEach(host -> story.faults.stutter(host, 600, 200, 2_400));
  }

  private static void writeFor(Story story, List<Stream> streams, long ms) {
    for (long endMs = story.world.nowMs() + ms; story.world.nowMs() < endMs; story.world.run(350)) {
      streams.forEach(story::send);
    }
  }

  private static long incarnations(Host host) {
    return host.node().status().counters().get("incarnations");
  }
}
