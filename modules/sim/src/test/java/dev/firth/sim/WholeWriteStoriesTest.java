package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.SegmentView;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.tables.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A version has all rows of a write of several keys, or none. */
@Tag("slow")
final class WholeWriteStoriesTest {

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

  private static boolean beginsBundle(Request request) {
    return Step.of(request) == Step.SEGMENT && SegmentView.notes(request.body(), "begin");
  }

  /** Heirs and the planner go by that load, and the work moves with the bucket. */
  @Test
  void coordinatingCountsInABucketsLoad() {
    Writer writer = acrossThreeOwners(1);
    Story story = writer.story;

    for (int write = 0; write < 200; write++) {
      // Posts have no order among them, so each is the only write of its streams.
      WholeWrite.post(IntStream.range(0, 6).mapToObj(story::stream).toList(), "whole:" + write);
      story.world.run(100);
    }

    List<Long> loads =
        IntStream.range(0, 6)
            .mapToObj(story::incarnation)
            .distinct()
            .map(owner -> story.record(owner).progress().load())
            .toList();
    assertThat(loads.subList(1, 3)).allMatch(load -> 2 * load < loads.getFirst());
    writer.end();
  }

  @Test
  void aVersionHoldsAllOfAWriteOrNone() {
    Writer writer = acrossThreeOwners(1);

    writer.writeFor(20 * Ticks.TICK_MS, 50);

    writer.end();
    assertThat(writer.story.count("a bundle is committed")).isPositive();
    assertThat(writer.story.count("a logged bundle is aborted")).isZero();
  }

  /** A repeat is answered in its turn, and what follows it does not overtake what precedes it. */
  @Test
  void repeatsInAPipelineKeepItsOrder() {
    Writer writer = acrossThreeOwners(1);
    writer.story.world.run(3_000);
    long before = writer.story.count("a stream is told that it is out of order");
    for (int n = 0; n < 20; n++) {
      writer.writeFor(200);
      writer.streams.forEach(Stream::repeatInLine);
    }
    writer.end();

    assertThat(writer.story.count("a stream is told that it is out of order")).isEqualTo(before);
  }

  @Test
  void aWriteWithOneOwnerNeedsNoBundle() {
    Writer writer = new Writer(new Story(1, 4), 4);

    writer.writeFor(5 * Ticks.TICK_MS);

    writer.end();
    assertThat(writer.story.count("a bundle is committed")).isZero();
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
  void theCoordinatorFailsAsItBeginsABundle(Mishap mishap) {
    Writer writer = acrossThreeOwners(3);
    writer.writeFor(2_000);

    writer.story.faults.trap(WholeWriteStoriesTest::beginsBundle, mishap, 8_000);
    writer.writeFor(12_000);

    writer.end();
    assertThat(writer.story.count("trap of " + mishap)).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60, 120, 180, 240, 300})
  void allNodesDieInTheMiddleOfABundle(long afterMs) {
    Writer writer = acrossThreeOwners(4);
    writer.writeFor(2_000);
    writer.story.world.run(afterMs);

    writer.story.rig.running().forEach(host -> writer.story.faults.crash(host, 500));
    writer.writeFor(10_000);

    writer.end();
  }

  @Test
  void writesOfOneKeyDoNotWaitForBundlesThatBeginAfterThem() {
    Writer writer = acrossThreeOwners(5);
    Story story = writer.story;
    Stream alone = story.stream(1);
    long slowestMs = 0;
    for (int n = 0; n < 50; n++) {
      writer.writeFor(100, 20);
      Write write = story.send(alone);
      long startMs = story.world.nowMs();
      while (!write.acknowledged()) {
        writer.writeFor(20, 20);
      }
      slowestMs = Math.max(slowestMs, story.world.nowMs() - startMs);
    }
    writer.end();

    assertThat(slowestMs).isLessThan(800);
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
}
