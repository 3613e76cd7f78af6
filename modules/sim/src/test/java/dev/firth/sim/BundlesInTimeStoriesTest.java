package dev.firth.sim;

import static dev.firth.sim.Damages.store;
import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Writes of several keys keep their times through cuts, repeats and wrong clocks. */
@Tag("slow")
final class BundlesInTimeStoriesTest {
  @Test
  void writesAreAcknowledgedInTimeThoughAllNodesAreCutFromEachOther() {
    LongStream.range(0, 300).parallel().forEach(BundlesInTimeStoriesTest::writeWhileAllAreCutApart);
  }

  private static void writeWhileAllAreCutApart(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 6).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    store(story).setLatency(180, 200);
    story.keepTime();
    cutAllApart(story);

    for (long ms = 0; ms < 40_000; ms += 100) {
      if (streams.stream().noneMatch(Stream::full)) {
        WholeWrite.send(streams, "whole:" + ms);
      }
      story.world.run(100);
    }
  }

  /** Most need all three owners, some only two, and none waits in a client's window. */
  @Test
  void soAreWritesThatKeepComingFromManySenders() {
    LongStream.range(0, 200).parallel().forEach(BundlesInTimeStoriesTest::postWhileAllAreCutApart);
  }

  private static void postWhileAllAreCutApart(long seed) {
    Story story = new Story(seed, 16);
    story.writeFor(IntStream.range(0, 16).mapToObj(story::stream).toList(), 8_000);
    store(story).setLatency(180, 200);
    story.keepTime();

    List<Write> shares = new ArrayList<>();
    for (long ms = 0; ms < 30_000; ms += 50) {
      if (ms == 3_000) {
        cutAllApart(story);
      }
      String node = story.world.pick(story.rig.running()).name();
      IntStream buckets = story.world.random().ints(8, 0, 16).distinct();
      List<Stream> streams = buckets.mapToObj(n -> story.stream(n).via(node).patient()).toList();
      shares.addAll(WholeWrite.post(streams, "whole:" + ms));
      story.world.run(50);
    }

    assertAcknowledged(story, shares, 15_000);
  }

  /** Owners give up the reservations of a coordinator that seems gone, and its bundle aborts. */
  @Test
  void aBacklogGoesInOneBundleAfterAReservationWasLost() {
    List<Long> bundles =
        LongStream.range(0, 12)
            .mapToObj(BundlesInTimeStoriesTest::bundlesAfterALostReservation)
            .flatMap(Optional::stream)
            .toList();

    assertThat(bundles).isNotEmpty().containsOnly(1L);
  }

  /** Empty if the coordinator was suspected too late, or was taken over. */
  private static Optional<Long> bundlesAfterALostReservation(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    Host coordinator = story.owner(0);
    streams.forEach(stream -> stream.patient().via(coordinator.name()));
    assertAcknowledged(story, WholeWrite.send(streams, "before"), 2_000);
    story.rig.running().forEach(h -> story.rig.network().stall(h.name(), coordinator.name(), 200));
    List<Write> writes = new ArrayList<>();
    for (int n = 0; n < 30; n++) {
      writes.addAll(WholeWrite.send(streams, "whole:" + n));
    }
    story.world.run(150);
    story.faults.pause(coordinator, 1_200 + 40 * seed);
    story.until(() -> story.total("bundles_aborted") > 0 || writes.getLast().acknowledged());
    long before = story.total("bundles");
    story.until(() -> writes.stream().allMatch(Write::acknowledged));
    return Optional.of(story.total("bundles") - before)
        .filter(_ -> story.total("bundles_aborted") > 0 && story.total("takeovers") == 0);
  }

  /** It cannot learn that it has been replaced, and goes on answering its peers. */
  @Stories
  void aCoordinatorThatIsCutFromTheStoreIsLeft(long seed) {
    for (int bucket = 0; bucket < 3; bucket++) {
      Story story = new Story(seed, 16);
      List<Stream> streams = IntStream.range(0, 6).mapToObj(story::stream).toList();
      story.writeFor(streams, 4_000);
      assertAcknowledged(story, WholeWrite.send(streams, "before"), 2_000);
      Host cut = story.owner(bucket);

      story.faults.cutFromStore(request -> request.from() == cut, false, FOREVER);
      story.until(() -> IntStream.range(0, 16).noneMatch(n -> owns(story, cut, n)));

      assertAcknowledged(story, WholeWrite.send(streams, "after"), 5_000);
    }
  }

  /** Each repeat is of a write that a doubling has parted, and waits behind a new write. */
  @Stories
  void partedRepeatsDoNotBreakAStreamsPipeline(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 6).mapToObj(story::stream).toList();
    streams.forEach(
        stream -> stream.patient().tells(found -> streams.forEach(s -> s.describe(found))));
    story.writeFor(streams, 4_000);
    WholeWrite.send(streams, "first");
    new Admin(story.rig.clients()).doubleBuckets(Story.TABLE);
    story.untilMarked("a table is doubled");
    story.writeFor(streams, 4_000);
    story.world.run(8_000);
    long before = story.count("a stream is told that it is out of order");

    for (int n = 0; n < 20; n++) {
      WholeWrite.send(streams, "whole:" + n);
      streams.forEach(Stream::repeatInLine);
      story.world.run(100);
    }
    story.end();

    assertThat(story.count("a stream is told that it is out of order")).isEqualTo(before);
  }

  /** The timekeeper's probes reach no other node. */
  @Stories
  void versionsHoldWholeWritesThoughTheStoresClockJumpsDuringACut(long seed) {
    assertWholeThroughAJump(seed, 10_000);
  }

  /** A bundle by letter takes seconds, and its owners hear of its end at different times. */
  @Stories
  void soDoTheyWhenItIsSetBackAtOneStroke(long seed) {
    // Only about one step in four falls in a bundle in such a way as to part it.
    for (int n = 0; n < 4; n++) {
      assertWholeThroughAJump(4 * seed + n, -60_000);
    }
  }

  private static void assertWholeThroughAJump(long seed, long jumpMs) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 6).mapToObj(story::stream).toList();
    story.writeFor(streams, 4_000);
    story.rig.checks().storeClockIsWrong(Story.DAY_MS);
    cutAllApart(story);
    story.rig.store().setStamps(ms -> ms + jumpMs);

    List<List<Write>> writes = new ArrayList<>();
    for (long ms = 0; ms < 45_000; ms += 500) {
      writes.add(WholeWrite.send(streams, "whole:" + ms));
      story.world.run(500);
      assertThat(writes)
          .as("writes that a version holds in part")
          .noneMatch(shares -> shares.stream().map(Write::visible).distinct().count() > 1);
    }

    assertThat(story.head().table().progress().throughMs())
        .allMatch(ms -> Math.abs(story.world.wallMs() + jumpMs - ms) < 9_000);
  }

  private static void cutAllApart(Story story) {
    for (Host from : story.rig.running()) {
      story.rig.running().stream()
          .filter(to -> to != from)
          .forEach(to -> story.faults.cut(from.name(), to.name(), FOREVER));
    }
  }

  private static boolean owns(Story story, Host host, int bucket) {
    return store(story).peek("buckets/" + story.table.ref().uuid() + "/" + bucket) != null
        && story.owner(bucket) == host;
  }

  private static void assertAcknowledged(Story story, List<Write> shares, long ms) {
    assertThat(story.world.runUntil(() -> shares.stream().allMatch(Write::acknowledged), ms))
        .as("it is acknowledged within %d ms", ms)
        .isTrue();
  }
}
