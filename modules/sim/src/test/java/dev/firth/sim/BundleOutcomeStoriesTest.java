package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.incarnations;
import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.cluster.log.Segment;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.Timing;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Api;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A bundle has one outcome, whoever dies, and whatever becomes of the object that states it. */
@Tag("slow")
final class BundleOutcomeStoriesTest {
  private static final String VERDICTS = "verdicts/";

  /** A table with buckets on every node, and another like it. */
  private static final class Stage {
    final Story story;
    final List<Stream> streams;
    final List<Stream> others;
    final Host coordinator;
    final List<Host> owners;

    Stage(long seed) {
      story = new Story(seed, 16);
      others = story.another("other", 16);
      story.writeFor(IntStream.range(0, 16).mapToObj(story::stream).toList(), 6_000);
      story.writeFor(others, 1_000);
      streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
      story.until(acknowledged("first")[0]::visible);
      coordinator = story.owner(0);
      owners = story.rig.running().stream().filter(host -> host != coordinator).toList();
      assertThat(IntStream.range(0, 16).mapToObj(story::owner)).containsAll(owners);
    }

    Write[] send(String id) {
      return WholeWrite.send(streams, id).toArray(Write[]::new);
    }

    Write[] acknowledged(String id) {
      Write[] shares = send(id);
      story.until(shares[0]::acknowledged);
      return shares;
    }

    /** An acknowledged write, of which the coordinator's record will never say anything. */
    Write[] unrecorded() {
      story.faults.cutFromStore(Story.at(coordinator, Step.HEARTBEAT), false, 1_000);
      Write[] shares = acknowledged("unrecorded");
      story.faults.crash(coordinator, 1_500);
      return shares;
    }

    /** As {@link #unrecorded}, with all its rows at one other owner. */
    Write unrecordedIn(Host owner) {
      story.world.run(10_000);
      story.faults.cutFromStore(Story.at(coordinator, Step.HEARTBEAT), false, 1_000);
      CompletableFuture<Answer> answer = new CompletableFuture<>();
      Write write = sendTo(owner, answer::complete);
      story.until(answer::isDone);
      assertThat(answer.join()).isInstanceOf(Answer.Ack.class);
      story.faults.crash(coordinator, 1_500);
      return write;
    }

    /** Has the coordinator try once to write a row of another owner. */
    Write sendTo(Host owner, Consumer<Answer> then) {
      int bucket = bucketOf(owner);
      Write write = OneTry.write(story, "elsewhere", bucket);
      Share share = OneTry.share(story, write, bucket, Place.ALONE);
      story.rig.ledger().abandoned(write);
      OneTry.send(coordinator, share.part(0, share.rowCount(), share.rows()).asSpread(), then);
      return write;
    }

    int bucketOf(Host owner) {
      return IntStream.range(0, 16).filter(b -> story.owner(b) == owner).min().orElseThrow();
    }

    /** A write whose parts are in every log but the first owner's, where it is on its way. */
    Write[] loggedByAllButOne(long heldMs) {
      story.faults.hold(Story.at(owners.getFirst(), Step.SEGMENT), heldMs);
      Write[] shares = send("open");
      story.world.run(600);
      assertThat(shares).noneMatch(Write::acknowledged);
      return shares;
    }

    Write[] withACorruptVerdict() {
      String key = VERDICTS + story.incarnation(0);
      Write[] shares = unrecorded();
      story.faults.crash(owners.getFirst(), 1_500);
      story.faults.cutFromStore(BundleOutcomeStoriesTest::isVerdict, true, FOREVER);
      story.until(() -> store(story).peek(key) != null);
      story.faults.heal();
      story.faults.corrupt(key, FOREVER);

      story.world.run(A_WHILE_MS);

      assertThat(Damages.damage(story)).anyMatch(damage -> damage.object().equals(key));
      return shares;
    }

    void assertOthersGoOn(long ms) {
      for (long endMs = story.world.nowMs() + ms; story.world.nowMs() < endMs; ) {
        List<Write> writes = others.stream().map(story::send).toList();
        assertThat(story.world.runUntil(() -> writes.stream().allMatch(Write::visible), 10_000))
            .as("the other table goes on")
            .isTrue();
      }
    }

    void end(String situation, Write[] shares) {
      Damages.endWith(story, shares);
      assertThat(story.count(situation)).as(situation).isPositive();
    }
  }

  @Stories
  void heirsCommitWhatADeadCoordinatorHasAcknowledged(long seed) {
    Stage stage = new Stage(seed);
    stage.story.keepTime();
    Write[] shares = stage.unrecorded();
    stage.story.until(shares[0]::visible);
    stage.end("heirs commit a bundle", shares);
  }

  @Stories
  void soDoTheyIfEveryOwnerDiesWithIt(long seed) {
    Stage stage = new Stage(seed);
    Write[] shares = stage.unrecorded();
    stage.owners.forEach(owner -> stage.story.faults.crash(owner, 1_500));
    stage.story.until(shares[0]::visible);
    stage.end("heirs commit a bundle", shares);
  }

  @Stories
  void aCoordinatorAbortsWhatADeadOwnerHasNotLogged(long seed) {
    Stage stage = new Stage(seed);
    stage.story.keepTime();
    Write[] shares = stage.loggedByAllButOne(20_000);
    stage.story.faults.crash(stage.owners.getFirst(), 30_000);
    IntStream.range(0, 16).mapToObj(stage.story::stream).forEach(stage.story::send);
    stage.story.until(shares[0]::visible);
    stage.end("an abort lowers later offsets", shares);
  }

  /** The coordinator has forgotten the abort, and the segment has no rows of the table. */
  @Stories
  void aDamagedSegmentHoldsUpEveryBucketOfTheAbortThatItNotes(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    Host owner = stage.owners.getLast();
    String log = "logs/" + owner.node().status().self().id();
    Predicate<String> notesAbort =
        key -> new String(store(story).peek(key), ISO_8859_1).contains("\"abort\"");
    Write[] shares = stage.loggedByAllButOne(20_000);
    // So the owner keeps the aborted part, and the write is not logged again behind it.
    story.faults.hold(Story.at(owner, Step.HOLDINGS), FOREVER);
    story.faults.hold(request -> Step.of(request) == Step.CLAIM, 6_000);
    story.faults.crash(stage.owners.getFirst(), 30_000);
    story.until(() -> store(story).keysUnder(log).stream().anyMatch(notesAbort));
    String key = store(story).keysUnder(log).stream().filter(notesAbort).findAny().orElseThrow();

    story.faults.hold(Story.at(owner, Step.HEARTBEAT), FOREVER);
    story.world.run(400);
    story.faults.corrupt(key, Segment.HEADER_BYTES, FOREVER);
    story.faults.crash(owner, 500);
    story.faults.hold(
        request -> Step.of(request) == Step.SEAL && request.key().startsWith(log), 12_000);

    story.world.run(A_WHILE_MS);
    assertThat(Damages.damage(story)).anyMatch(damage -> damage.object().equals(key));
    Damages.endWith(story, shares);
  }

  @Stories
  void aDamagedSegmentThatHoldsUpAVerdictIsNamed(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    String log = "logs/" + story.incarnation(0);
    Write[] shares = stage.unrecorded();
    String key =
        store(story).keysUnder(log).stream()
            .filter(each -> new String(store(story).peek(each), ISO_8859_1).contains("unrecorded"))
            .findAny()
            .orElseThrow();
    story.faults.corrupt(key, Segment.HEADER_BYTES, FOREVER);

    story.world.run(A_WHILE_MS);

    Damages.assertShown(story, key, "");
    Damages.endWith(story, shares);
  }

  @Stories
  void heirsAbortItIfTheCoordinatorDiesToo(long seed) {
    Stage stage = new Stage(seed);
    Write[] shares = stage.loggedByAllButOne(20_000);
    stage.story.faults.crash(stage.owners.getFirst(), 30_000);
    stage.story.faults.crash(stage.coordinator, 30_000);
    stage.story.until(shares[0]::visible);
    stage.end("heirs abort a bundle", shares);
  }

  @Stories
  void aVerdictThatCannotBeWrittenStopsOnlyItsTable(long seed) {
    assertStopsOnlyItself(seed, request -> request.writes() && isVerdict(request));
  }

  @Stories
  void soDoesOneThatCannotBeReached(long seed) {
    assertStopsOnlyItself(seed, BundleOutcomeStoriesTest::isVerdict);
  }

  private static void assertStopsOnlyItself(long seed, Predicate<Request> refused) {
    Stage stage = new Stage(seed);
    stage.story.faults.cutFromStore(refused, false, FOREVER);
    Write[] stuck = stage.unrecorded();
    stage.story.world.run(8_000);
    List<String> before = incarnations(stage.story);

    stage.assertOthersGoOn(30_000);
    List<String> segments = store(stage.story).keysUnder("logs/");
    stage.assertOthersGoOn(45_000);

    assertThat(incarnations(stage.story)).isEqualTo(before);
    assertThat(store(stage.story).keysUnder("logs/"))
        .as("old segments of living nodes, but for those with the stuck table's parts")
        .filteredOn(key -> before.stream().anyMatch(key::contains))
        .filteredOn(segments::contains)
        .hasSizeLessThanOrEqualTo(2 * before.size());
    Damages.endWith(stage.story, stuck);
  }

  /** The rest of the owner's log has long been trimmed. */
  @Stories
  void anHeirFindsThePartOfABundleThatIsLongOverdue(long seed) {
    Stage stage = new Stage(seed);
    stage.story.faults.cutFromStore(BundleOutcomeStoriesTest::isVerdict, false, FOREVER);
    Write[] stuck = stage.unrecorded();
    stage.story.world.run(8_000);
    stage.assertOthersGoOn(30_000);

    stage.story.faults.crash(stage.owners.getFirst(), 500);

    stage.story.world.run(5_000);
    stage.assertOthersGoOn(20_000);
    stage.end("heirs commit a bundle", stuck);
  }

  @Stories
  void aDrainHandsOnTheOtherTablesMeanwhile(long seed) {
    Stage stage = new Stage(seed);
    stage.story.faults.cutFromStore(BundleOutcomeStoriesTest::isVerdict, false, FOREVER);
    Write[] stuck = stage.unrecorded();
    stage.story.world.run(8_000);

    stage.story.faults.drain(stage.owners.getFirst(), 500);

    stage.assertOthersGoOn(20_000);
    Damages.endWith(stage.story, stuck);
  }

  /** Nothing in its own log waits for the verdict, but nobody would give one after it retired. */
  @Stories
  void aCoordinatorWithNoPartOfItsOwnIsRetiredOnlyWithAVerdict(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    String coordinator = story.incarnation(0);
    story.faults.cutFromStore(request -> request.writes() && isVerdict(request), false, FOREVER);
    Write write = stage.unrecordedIn(stage.owners.getFirst());
    story.world.run(20_000);
    assertThat(story.record(coordinator).state()).isEqualTo(NodeRecord.State.FROZEN);
    stage.end("heirs commit a bundle", new Write[] {write});
  }

  /** Its rows are committed, but heirs would take a retired owner for one that logged nothing. */
  @Stories
  void aDrainWaitsForTheVerdictOnABundleThatItHasCommitted(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    Host owner = stage.owners.getFirst();
    String incarnation = owner.node().status().self().id();
    story.faults.cutFromStore(request -> request.writes() && isVerdict(request), false, FOREVER);
    Write write = stage.unrecordedIn(owner);
    story.until(write::visible);
    story.faults.drain(owner, FOREVER);
    story.world.run(15_000);
    assertThat(story.record(incarnation).state()).isNotEqualTo(NodeRecord.State.RETIRED);
    stage.end("heirs commit a bundle", new Write[] {write});
  }

  /** The write belongs to the time of its bundle, however late that is decided. */
  @Stories
  void noVersionPassesABundleWhoseOutcomeItsOwnerLacks(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    story.faults.cutFromStore(request -> request.writes() && isVerdict(request), false, FOREVER);
    story.faults.hold(Story.at(stage.owners.getFirst(), Step.SEGMENT), 600);
    long sentMs = story.world.wallMs();
    Write write = stage.sendTo(stage.owners.getFirst(), _ -> {});
    story.world.run(500);
    story.faults.crash(stage.coordinator, 1_500);
    story.writeFor(List.of(story.stream(stage.bucketOf(stage.owners.getLast()))), 10_000);

    JsonNode table =
        story
            .<Api.Reply>await(
                then ->
                    story
                        .rig
                        .clients()
                        .api()
                        .catalog("GET", "namespaces/fleet/tables/frames", "", then))
            .body();
    assertThat(table.findValues("firth.complete-through-ms"))
        .isNotEmpty()
        .allSatisfy(through -> assertThat(through.asLong()).isLessThan(sentMs + 500));
    stage.end("heirs commit a bundle", new Write[] {write});
  }

  /** The coordinator speaks for its own buckets meanwhile, so only the owner holds the cut. */
  @Stories
  void noVersionPassesABundleThatItsLiveCoordinatorHasYetToLog(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    story.rig.store().setLatency(1, 2);
    story.world.run(4_000);
    story.faults.hold(Story.at(stage.coordinator, Step.SEGMENT), FOREVER);
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    long sentMs = story.world.wallMs();
    Write write = stage.sendTo(stage.owners.getFirst(), answer::complete);
    story.world.run(100);
    story.write(
        story.stream(stage.bucketOf(stage.owners.getLast())).via(stage.owners.getLast().name()));
    story.world.run(Timing.TICK_MS + 100);

    assertThat(answer).isNotDone();
    assertThat(story.head().table().progress().throughMs()).allMatch(ms -> ms < sentMs + 100);
    Damages.endWith(story, write);
  }

  @Stories
  void aCorruptVerdictStopsARescueUntilItIsRestored(long seed) {
    Stage stage = new Stage(seed);
    Write[] shares = stage.withACorruptVerdict();

    assertThat(shares).noneMatch(Write::visible);
    Damages.endWith(stage.story, shares);
  }

  @Test
  void droppingItsTablesGivesACorruptVerdictUp() {
    Stage stage = new Stage(1);
    Story story = stage.story;
    String coordinator = story.incarnation(0);
    stage.withACorruptVerdict();

    for (String table : List.of("frames", "other")) {
      String path = "namespaces/fleet/tables/" + table + "?purgeRequested=true";
      Api.Reply drop =
          story.await(then -> story.rig.clients().api().catalog("DELETE", path, "", then));
      assertThat(drop.status()).isIn(204, 404);
    }
    story.world.run(15 * 60_000);

    assertThat(Damages.damage(story)).as("damage after the drops").isEmpty();
    assertThat(store(story).keysUnder("logs/" + coordinator))
        .as("at most the seal")
        .hasSizeLessThan(2);
  }

  /** The owners look for it, as they keep their parts until the outcome is on the store. */
  @Stories
  void aLostVerdictIsDamageUntilItIsRestored(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    String key = VERDICTS + story.incarnation(0);
    story.faults.hide(key::equals, FOREVER);
    Write[] shares = stage.unrecorded();

    story.until(() -> Damages.damage(story).stream().anyMatch(d -> d.object().equals(key)));

    stage.assertOthersGoOn(5_000);
    stage.end("heirs commit a bundle", shares);
  }

  /** The old record leaves bundles open that are committed, and whose parts have been trimmed. */
  @Stories
  void aCoordinatorsRecordThatWentBackGetsNoVerdict(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    String record = NodeRecord.key(story.incarnation(0));
    String verdict = VERDICTS + story.incarnation(0);
    story.world.run(5_000);
    Runnable goBack = store(story).backUp(record);
    // A trimmed log of its own would give the old record away too.
    story.faults.hold(Story.at(stage.coordinator, Step.DELETE), FOREVER);
    stage.acknowledged("trimmed");
    story.world.run(A_WHILE_MS);
    Write[] shares = stage.unrecorded();
    Runnable restore = store(story).backUp(record);
    goBack.run();
    story.rig.checks().replaced(record);

    story.world.run(A_WHILE_MS);

    assertThat(Damages.damage(story)).isNotEmpty();
    assertThat(store(story).peek(verdict)).isNull();
    restore.run();
    story.rig.checks().replaced(record);
    stage.end("heirs commit a bundle", shares);
  }

  /** A paused owner holds the proposal up, while the other has reserved its part. */
  @Stories
  void aCoordinatorThatDiesBetweenItsProposalAndItsRowsHoldsNothingUp(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    story.keepTime();
    story.faults.pause(stage.owners.getFirst(), 400);
    Write[] shares = stage.send("proposed");
    story.world.run(300);
    assertThat(store(story).keysUnder("logs/"))
        .noneMatch(key -> new String(store(story).peek(key), ISO_8859_1).contains("proposed"));

    story.faults.crash(stage.coordinator, FOREVER);
    IntStream.range(0, 16).mapToObj(story::stream).forEach(story::send);

    story.until(shares[0]::visible);
    Damages.endWith(story, shares);
  }

  private static boolean isVerdict(Request request) {
    return request.key().startsWith(VERDICTS);
  }
}
