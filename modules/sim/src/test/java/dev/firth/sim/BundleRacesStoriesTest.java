package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.log.DeadLog;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.wire.Answer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Orders of events around a bundle's outcome that random seeds seldom reach. */
final class BundleRacesStoriesTest {
  /** A table with buckets on three nodes, one of which is its committer. */
  private static final class Stage {
    final Story story;
    final Host committer;
    final Host second;
    final Host third;
    final List<Stream> streams;

    Stage(long seed) {
      story = new Story(seed, 16);
      story.writeFor(IntStream.range(0, 16).mapToObj(story::stream).toList(), 6_000);
      story.world.run(4_000);
      committer = story.committer();
      List<Host> others = story.rig.running().stream().filter(host -> host != committer).toList();
      second = others.get(0);
      third = others.get(1);
      streams =
          IntStream.range(0, 16)
              .mapToObj(bucket -> story.stream(bucket).via(story.owner(bucket).name()))
              .toList();
    }

    int bucketOf(Host owner) {
      return IntStream.range(0, 16).filter(b -> story.owner(b) == owner).findFirst().orElseThrow();
    }

    Stream streamTo(Host owner) {
      return streams.get(bucketOf(owner));
    }

    Stream anotherClient(Host owner) {
      return story.stream(bucketOf(owner)).via(owner.name()).patient();
    }

    /** The first owner coordinates it, and its ID is at home there. */
    Write[] send(String id, Host... owners) {
      List<Stream> theirs = Arrays.stream(owners).map(this::streamTo).toList();
      return WholeWrite.send(theirs, Stream.atHome(id, bucketOf(owners[0]))).toArray(Write[]::new);
    }

    /** A client's first write of several keys chooses the coordinator of its later ones. */
    void coordinateAt(Host coordinator) {
      Host other = coordinator == second ? committer : second;
      story.until(send("first", coordinator, other, third)[0]::visible);
      // It then knows the owners, and makes a bundle at once.
      story.until(sendToThirdAlone("second")[0]::visible);
    }

    /** Its rows and its ID's home are all with the third node, so no tie guards it. */
    Write[] sendToThirdAlone(String id) {
      List<Stream> two =
          IntStream.range(0, 16)
              .filter(bucket -> story.owner(bucket) == third)
              .limit(2)
              .mapToObj(streams::get)
              .toList();
      return WholeWrite.send(two, Stream.atHome(id, bucketOf(third))).toArray(Write[]::new);
    }

    String idOf(Host host) {
      return story.incarnation(bucketOf(host));
    }
  }

  @Stories
  void heirsAbortAWholeBundleThatFollowsAnIncompleteOne(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    stage.coordinateAt(stage.second);
    story.faults.hold(Story.at(stage.third, Step.SEGMENT), A_WHILE_MS);
    stage.send("incomplete", stage.second, stage.committer, stage.third);
    story.world.run(100);
    Write[] whole = stage.send("whole", stage.second, stage.committer);
    story.world.run(600);

    story.faults.crash(stage.second, 30_000);
    story.faults.crash(stage.third, 30_000);

    story.until(whole[0]::visible);
    assertThat(story.count("heirs abort a bundle")).isGreaterThanOrEqualTo(2);
    story.end();
  }

  /** Only the home knows a repeat, so the other owner reserves room for it, and is told not to. */
  @Stories
  void aLateCopyOfACancelledProposalHoldsNoWriteUp(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    stage.coordinateAt(stage.second);
    Write repeated = stage.send("repeated", stage.second, stage.committer)[0];
    story.until(repeated::visible);
    // While this bundle is undecided, the coordinator's record shows no later one to be over.
    story.faults.hold(Story.at(stage.third, Step.SEGMENT), 4_000);
    stage.send("undecided", stage.second, stage.third);
    story.rig.network().setRepeats(1);
    for (int i = 0; i < 10; i++) {
      stage.streamTo(stage.second).repeat(repeated, _ -> {});
      story.world.run(100);
    }
    story.rig.network().setRepeats(0);

    TimedWriters writers = new TimedWriters(story, List.of(stage.anotherClient(stage.committer)));
    story.world.run(4_000);

    assertThat(writers.stop().longestWaitMs).isLessThan(1_000);
    story.end();
  }

  @Stories
  void aRepeatWaitsForNothingThatWasLoggedAfterItsFirstTry(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    story.rig.store().setLatency(10, 20);
    List<Host> two =
        java.util.stream.Stream.of(stage.second, stage.third)
            .sorted(comparingInt(stage::bucketOf))
            .toList();
    Write first = stage.send("repeated", two.getFirst(), two.getLast())[0];
    story.until(first::acknowledged);
    story.faults.hold(Story.at(two.getLast(), Step.SEGMENT), 2_000);
    Write backlog = story.send(stage.anotherClient(two.getLast()));
    story.world.run(100);

    Answer answer = story.await(then -> stage.streamTo(two.getFirst()).repeat(first, then));

    assertThat(answer).isInstanceOf(Answer.Ack.class);
    assertThat(backlog.acknowledged()).isFalse();
    story.end();
  }

  @Stories
  void heirsStoreWriteIdsWhileTheyStoreTheVerdict(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    story.rig.store().setLatency(5, 10);
    stage.coordinateAt(stage.second);
    story.until(stage.send("last", stage.second, stage.third)[0]::acknowledged);
    Predicate<Request> verdict = put -> put.writes() && put.key().startsWith("verdicts/");
    story.faults.delay(verdict.or(put -> Step.of(put) == Step.IDS), 1_000, 1_000, 5_000);
    int bucket = stage.bucketOf(stage.second);
    long killedMs = story.world.nowMs();

    story.faults.crash(stage.second, 30_000);
    story.until(() -> story.owner(bucket) != stage.second);

    assertThat(story.world.nowMs() - killedMs).isBetween(1_000L, 1_900L);
    story.end();
  }

  /** A sealed coordinator may run on, and would commit a bundle whose parts were all logged. */
  @Stories
  void aPartThatArrivesAfterTheFenceIsNotLogged(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    Host coordinator = stage.second;
    stage.coordinateAt(coordinator);
    story.rig.store().setLatency(5, 10);
    story.faults.hold(Story.at(coordinator, Step.HEARTBEAT), FOREVER);
    story.faults.hold(Story.at(coordinator, Step.READ_NODE), FOREVER);
    story.faults.pause(coordinator.pulseLoop(), FOREVER);
    story.world.run(600);

    String log = "logs/" + stage.idOf(coordinator);
    List<String> segments = story.rig.store().keysUnder(log);

    // The proposal gets through, and the rows that follow its answer are late.
    story.rig.network().stall(stage.third.name(), coordinator.name(), 100);
    stage.sendToThirdAlone("alone");
    story.world.run(80);
    story.rig.network().stall(coordinator.name(), stage.third.name(), 700);
    // The rows must come before the owner gives them up, or reads the verdict.
    story.faults.hold(request -> request.writes() && request.key().startsWith("verdicts/"), 1_000);
    // Heirs fence only the owners that a note in the coordinator's log names.
    story.until(() -> !segments.containsAll(story.rig.store().keysUnder(log)));
    story.freeze(stage.idOf(coordinator));
    story.world.run(3_000);

    assertThat(story.count("heirs abort a bundle")).isPositive();
    assertThat(story.count("an owner logs an abort")).as("parts that were logged").isZero();
    story.end();
  }

  /** Its rows are in a version, so only the verdict still needs the owner's segment. */
  @Stories
  void anOwnerKeepsACommittedPartUntilItsOutcomeIsOnTheStore(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    stage.coordinateAt(stage.second);
    story.world.run(10_000);
    String verdict = "verdicts/" + stage.idOf(stage.second);
    story.faults.cutFromStore(request -> request.key().equals(verdict), false, FOREVER);
    story.faults.cutFromStore(Story.at(stage.second, Step.HEARTBEAT), false, 1_000);
    Write[] shares = stage.sendToThirdAlone("alone");
    story.until(shares[0]::acknowledged);
    story.faults.crash(stage.second, 500);
    story.until(shares[0]::visible);
    story.world.run(A_WHILE_MS);

    story.faults.crash(stage.third, 500);
    story.world.run(A_WHILE_MS);

    Damages.endWith(story, shares);
    assertThat(story.count("heirs commit a bundle")).isPositive();
  }

  /** Heirs forget the parts of a long log whose rows are committed and whose IDs are stored. */
  @Stories
  void soDoItsHeirsIfItsLogIsLong(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    List<Stream> others = story.another("other", 16);
    stage.coordinateAt(stage.second);
    story.writeFor(others, 10_000);
    String holdings = "holdings/" + stage.idOf(stage.third);
    awaitChange(story, others, holdings);
    story.writeFor(others, 3_000);
    String verdict = "verdicts/" + stage.idOf(stage.second);
    story.faults.cutFromStore(request -> request.key().equals(verdict), false, FOREVER);
    story.faults.cutFromStore(Story.at(stage.second, Step.HEARTBEAT), false, 1_000);
    Write[] shares = stage.sendToThirdAlone("alone");
    story.until(shares[0]::acknowledged);
    story.faults.crash(stage.second, 500);
    awaitChange(story, others, holdings);
    story.faults.cutFromStore(Story.at(stage.third, Step.HOLDINGS), false, FOREVER);
    String log = "logs/" + stage.idOf(stage.third);
    story.writeFor(others, 60_000);
    assertThat(store(story).keysUnder(log)).hasSizeGreaterThan(DeadLog.WAVE_SLOTS);

    story.faults.crash(stage.third, 500);
    // Until the store's client has given up the puts of verdicts that were reached earlier.
    story.world.run(3 * A_WHILE_MS);

    Damages.endWith(story, shares);
    assertThat(story.count("heirs commit a bundle")).isPositive();
  }

  /** Keeps streams busy until there is a new key under a prefix. */
  private static void awaitChange(Story story, List<Stream> streams, String prefix) {
    List<String> before = store(story).keysUnder(prefix);
    for (int n = 0; before.containsAll(store(story).keysUnder(prefix)); n++) {
      assertThat(n).as("it happens within ten seconds").isLessThan(100);
      story.writeFor(streams, 100);
    }
  }

  @Stories
  void aProposalThatArrivesAfterADoublingIsRefused(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    stage.coordinateAt(stage.second);
    story.rig.store().setLatency(1, 2);
    // The doubling first calls every owner, which must be over before that link stalls.
    List<Request> begun = new ArrayList<>();
    story.faults.delay(request -> beginsDoubling(request) && begun.add(request), 150, 150, FOREVER);
    new Admin(story.rig.clients()).doubleBuckets(Story.TABLE);
    story.until(() -> !begun.isEmpty());
    story.faults.hold(request -> request.key().startsWith("letters/"), 1_400);
    story.rig.network().stall(stage.second.name(), stage.third.name(), 1_400);
    Write[] shares = stage.sendToThirdAlone("alone");
    story.untilMarked("a table is doubled");

    assertThat(shares).as("the proposal is still on its way").noneMatch(Write::acknowledged);
    Damages.endWith(story, shares);
  }

  private static boolean beginsDoubling(Request request) {
    return Step.of(request) == Step.HEAD
        && new String(request.body(), UTF_8).contains("\"doubling\":true");
  }

  @Stories
  void noVersionPassesAnUndecidedPartInAPausedOwnersLog(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    Host silent = stage.third;
    stage.coordinateAt(stage.second);
    story.faults.hold(request -> Step.of(request) == Step.FREEZE, FOREVER);
    story.faults.hold(Story.at(stage.second, Step.HEARTBEAT), FOREVER);
    story.faults.trap(Story.at(silent, Step.SEGMENT), Mishap.PAUSE_AFTER, FOREVER);

    Write[] shares = stage.sendToThirdAlone("alone");
    story.world.run(300);
    Write later = story.write(stage.anotherClient(stage.committer));
    story.world.run(6_000);

    assertThat(later.visible()).isFalse();
    assertThat(shares).noneMatch(Write::visible);
    Damages.endWith(story, later);
  }
}
