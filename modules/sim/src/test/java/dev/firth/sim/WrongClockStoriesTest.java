package dev.firth.sim;

import static dev.firth.sim.Story.DAY_MS;
import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Nodes share one clock, which follows the store's. The simulation holds every version to the true
 * times of its writes, and allows for a wrong clock only what a reading of the store's cannot tell.
 */
@Tag("slow")
final class WrongClockStoriesTest {
  static final List<Arguments> JUMPS =
      LongStream.range(0, 20)
          .boxed()
          .flatMap(seed -> LongStream.of(900, 5_000, 60_000).mapToObj(ms -> Arguments.of(seed, ms)))
          .toList();

  @Stories
  void versionsAreCutsWhileClocksJumpEitherWay(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 3).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    story.keepTime();
    story.rig.checks().wallClocksAreWrong(DAY_MS);

    for (long errorMs : List.of(4_000L, -900L, DAY_MS, -300_000L)) {
      story.owner(1).setWallError(errorMs);
      story.writeFor(streams, 4_000);
      story.rig.running().forEach(host -> host.setWallError(errorMs));
      story.writeFor(streams, 4_000);
      assertDatedNow(story);
      story.rig.running().forEach(host -> host.setWallError(0));
      story.writeFor(streams, 4_000);
    }

    story.end();
  }

  @Stories
  void anIdleOwnersFastClockVouchesForNoLaterWrite(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 3).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    int idle = story.owner(1) == story.committer() ? 2 : 1;
    List<Stream> busy = List.of(streams.get(3 - idle));
    story.rig.checks().wallClocksAreWrong(DAY_MS);
    story.owner(idle).setWallError(600_000);
    story.writeFor(busy, 8_000);
    story.owner(idle).setWallError(0);
    story.writeFor(busy, 4_000);

    story.faults.hold(Story.at(story.owner(idle), Step.DATA), 3_000);
    story.write(streams.get(idle));
    story.writeFor(busy, 6_000);

    story.end();
  }

  @Stories
  void aNodeThatStartsWithAWrongClockDatesNothingByIt(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    story.rig.checks().wallClocksAreWrong(DAY_MS);
    for (Host host : List.copyOf(story.rig.running())) {
      story.faults.crash(host, FOREVER);
    }
    story.faults.hold(request -> request.key().endsWith("/clock"), 3_000);

    story.rig.start("node-3").setWallError(DAY_MS);
    story.writeFor(stream, 20_000);

    assertDatedNow(story);
    story.end();
  }

  /** Nodes and store may be on one machine, and then all clocks jump together. */
  @Stories
  void cutsGoOnWhenTheStoresClockIsSetBack(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 3).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    story.keepTime();
    story.rig.checks().storeClockIsWrong(2 * DAY_MS);

    for (long errorMs : List.of(DAY_MS, 4_000L, 0L)) {
      story.rig.store().setStamps(ms -> ms + errorMs);
      story.rig.running().forEach(host -> host.setWallError(errorMs));
      story.writeFor(streams, 12_000);
    }

    assertThat(story.head().table().progress().throughMs())
        .allMatch(ms -> Math.abs(story.world.wallMs() - ms) < 4_000);
    story.end();
  }

  @ParameterizedTest
  @FieldSource("JUMPS")
  void versionsStayCutsThoughTheStoresClockJumps(long seed, long jumpMs) {
    assertCuts(
        new Story(seed, 16),
        (story, n) -> story.rig.store().setStamps(ms -> ms + n / 100 % 2 * jumpMs));
  }

  @Stories
  void versionsStayCutsThoughTheStoresMachinesDisagree(long seed) {
    assertCuts(
        new Story(seed, 16),
        (story, _) -> story.rig.store().setStamps(ms -> ms + story.world.oneOf(0, 0, 5_000)));
  }

  /** Stamps in whole seconds cannot tell such a clock from a right one. */
  @Stories
  void versionsStayCutsThoughClocksAreOffByLessThanTheStoreCanTell(long seed) {
    assertCuts(
        new Story(seed, 16),
        (story, n) -> {
          story.rig.store().setStamps(ms -> ms / 1_000 * 1_000);
          if (n % 100 == 10) {
            story.faults.crash(story.owner(0), FOREVER);
            story.rig.start("node-" + (3 + n / 100)).setWallError(n / 100 % 2 == 0 ? 450 : -900);
          }
        });
  }

  /** Makes writes in turn to three buckets. No time is needed to tell that they appear in order. */
  private static void assertCuts(Story story, ObjIntConsumer<Story> beforeWrite) {
    List<Stream> streams = IntStream.range(0, 3).mapToObj(story::stream).toList();
    story.rig.checks().storeClockIsWrong(DAY_MS);
    List<Write> inTurn = new ArrayList<>();
    story.write(streams.getFirst());
    story.keepTime();
    for (int n = 0; n < 400; n++) {
      beforeWrite.accept(story, n);
      inTurn.add(story.write(streams.get(n % streams.size())));

      assertThat(inTurn.stream().map(Write::visible).toList())
          .withFailMessage("A version has a write but lacks an earlier one")
          .isSortedAccordingTo(Comparator.reverseOrder());
    }
    story.end();
  }

  private static void assertDatedNow(Story story) {
    long wallMs = story.world.wallMs();
    assertThat(story.head().table().progress().throughMs())
        .allSatisfy(ms -> assertThat(ms).isBetween(wallMs - 4_000, wallMs));
    assertThat(story.head().table().history().tail())
        .allSatisfy(snap -> assertThat(snap.timestampMs()).isBetween(wallMs - 60_000, wallMs));
  }
}
