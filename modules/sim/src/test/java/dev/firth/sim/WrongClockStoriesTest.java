package dev.firth.sim;

import static dev.firth.sim.Story.DAY_MS;
import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Nodes go by the store's clock. The simulation holds every version to the true times of its
 * writes, and allows for a wrong clock only what a reading of the store's cannot tell.
 */
final class WrongClockStoriesTest {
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
      story.rig.store().setClockError(errorMs);
      story.rig.running().forEach(host -> host.setWallError(errorMs));
      story.writeFor(streams, 12_000);
    }

    assertThat(story.head().table().progress().throughMs())
        .allMatch(ms -> Math.abs(story.world.wallMs() - ms) < 4_000);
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
