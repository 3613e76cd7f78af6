package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.incarnations;
import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.log.Round;
import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.store.Marks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The store loses, or refuses, the records that say how a table's rounds have ended. */
final class RoundRecordStoriesTest {
  private static final String MARKS = Marks.PREFIX + Round.PREFIX;

  /** A table whose six streams have several owners, and another with a bucket on every node. */
  private static final class Stage {
    final Story story;
    final List<Stream> streams;
    final List<Stream> others;

    Stage(long seed) {
      story = new Story(seed, 16);
      streams = IntStream.range(0, 6).mapToObj(story::stream).toList();
      others = story.another("other", 16);
      story.writeFor(streams, 4_000);
      story.writeFor(others, 1_000);
    }

    Write[] acknowledged(String id) {
      List<Write> shares = WholeWrite.send(streams, id);
      story.until(() -> shares.stream().allMatch(Write::acknowledged));
      return shares.toArray(Write[]::new);
    }

    /** Answers with a write whose round cannot end until the store is healed. */
    Write[] refuse(Predicate<Request> which) {
      story.until(acknowledged("earlier")[0]::visible);
      acknowledged("just before");
      story.faults.cutFromStore(which, false, FOREVER);
      return WholeWrite.send(streams, "stuck").toArray(Write[]::new);
    }

    void assertOthersGoOn(long ms) {
      for (long endMs = story.world.nowMs() + ms; story.world.nowMs() < endMs; ) {
        List<Write> writes = others.stream().map(story::send).toList();
        assertThat(story.world.runUntil(() -> writes.stream().allMatch(Write::visible), 10_000))
            .as("the other table goes on")
            .isTrue();
      }
    }

    String record() {
      return store(story).keysUnder(Round.PREFIX).getFirst();
    }
  }

  @Stories
  void aRecordThatHasLostItsLastSwapStopsARescueUntilItIsRestored(long seed) {
    Stage stage = new Stage(seed);
    stage.story.until(stage.acknowledged("earlier")[0]::visible);

    assertLossIsShown(stage, store(stage.story).backUp(Round.PREFIX), "has gone back");
  }

  @Stories
  void soDoesOneThatIsLostAfterItsFirstRound(long seed) {
    Stage stage = new Stage(seed);

    assertLossIsShown(stage, () -> store(stage.story).lose(Round.PREFIX), "is missing");
  }

  @Stories
  void ownersRaiseTheMarkThatTheirSequencerCouldNot(long seed) {
    Stage stage = new Stage(seed);
    Story story = stage.story;
    story.until(stage.acknowledged("earlier")[0]::visible);
    List<Host> sequencer = new ArrayList<>();
    var _ =
        store(story)
            .intercept(
                exchange -> {
                  Request request = exchange.request();
                  boolean dies = sequencer.isEmpty() && puts(MARKS).test(request);
                  if (dies) {
                    sequencer.add(request.from());
                    story.world.after(0, () -> story.faults.crash(request.from(), 500));
                  }
                  return dies;
                });
    String mark = Marks.PREFIX + stage.record();
    byte[] before = store(story).peek(mark);

    List<Write> shares = WholeWrite.send(stage.streams, "last");
    story.until(() -> shares.stream().anyMatch(Write::acknowledged));

    assertThat(sequencer).hasSize(1);
    assertThat(store(story).peek(mark)).isNotEqualTo(before);
    story.end();
  }

  private static void assertLossIsShown(Stage stage, Runnable loss, String problem) {
    Story story = stage.story;
    Write[] shares = stage.acknowledged("last");
    String key = stage.record();
    Runnable restore = store(story).backUp(key);

    story.faults.crash(story.owner(0), 500);
    loss.run();
    story.world.run(A_WHILE_MS);

    Damages.assertShown(story, key, problem);
    assertThat(shares).noneMatch(Write::visible);
    restore.run();
    Damages.endWith(story, shares);
  }

  @Stories
  void aTableWhoseRecordsCannotBeReachedStopsOnlyItself(long seed) {
    assertStopsOnlyItself(seed, request -> request.key().startsWith(Round.PREFIX));
  }

  @Stories
  void soDoesOneWhoseRecordsCannotBeWritten(long seed) {
    assertStopsOnlyItself(seed, puts(Round.PREFIX));
  }

  @Stories
  void soDoesOneWhoseMarksCannotBeWritten(long seed) {
    assertStopsOnlyItself(seed, puts(MARKS));
  }

  private static void assertStopsOnlyItself(long seed, Predicate<Request> refused) {
    Stage stage = new Stage(seed);
    List<String> before = incarnations(stage.story);
    Write[] stuck = stage.refuse(refused);

    stage.assertOthersGoOn(30_000);
    List<String> segments = store(stage.story).keysUnder("logs/");
    stage.assertOthersGoOn(45_000);

    assertThat(incarnations(stage.story)).isEqualTo(before);
    assertThat(store(stage.story).keysUnder("logs/"))
        .as("old segments, but for the stuck table's last two rounds")
        .filteredOn(segments::contains)
        .hasSizeLessThanOrEqualTo(2 * before.size());
    Damages.endWith(stage.story, stuck);
  }

  /** The round has been committed, and the rest of its logs has long been trimmed. */
  @Stories
  void anHeirFindsTheSharesOfARoundThatIsLongOverdue(long seed) {
    Stage stage = new Stage(seed);
    Write[] stuck = stage.refuse(puts(MARKS));
    stage.assertOthersGoOn(30_000);

    stage.story.faults.crash(stage.story.owner(0), 500);
    stage.story.world.run(5_000);
    stage.assertOthersGoOn(20_000);

    Damages.endWith(stage.story, stuck);
  }

  @Stories
  void aDrainHandsOnTheOtherTablesMeanwhile(long seed) {
    Stage stage = new Stage(seed);
    Write[] stuck = stage.refuse(puts(Round.PREFIX));
    stage.assertOthersGoOn(10_000);

    stage.story.faults.drain(stage.story.owner(0), 500);
    stage.assertOthersGoOn(20_000);

    Damages.endWith(stage.story, stuck);
  }

  @Stories
  void aSequencerThatAloneCannotWriteThemGivesWay(long seed) {
    Stage stage = new Stage(seed);
    List<Host> first = new ArrayList<>();
    stage.acknowledged("earlier");
    stage.story.keepTime();

    stage.story.faults.cutFromStore(
        puts(Round.PREFIX)
            .and(
                request ->
                    (first.isEmpty() && first.add(request.from()))
                        || first.contains(request.from())),
        false,
        FOREVER);
    stage.story.until(stage.acknowledged("later")[0]::visible);

    assertThat(first).hasSize(1);
    stage.story.end();
  }

  private static Predicate<Request> puts(String prefix) {
    return request -> request.writes() && request.key().startsWith(prefix);
  }
}
