package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Four gateways write while five nodes are cut from each other in various ways. */
@Tag("slow")
final class BundlesInASplitStoriesTest {
  private static final int BUCKETS = 32;

  @Stories
  void aNodeIsKilled(long seed) {
    writeThroughASplit(
        seed, story -> story.faults.crash(story.world.pick(story.rig.running()), FOREVER));
  }

  @Stories
  void theTableIsDoubled(long seed) {
    writeThroughASplit(seed, story -> new Admin(story.rig.clients()).doubleBuckets(Story.TABLE));
  }

  @Stories
  void linksAreCutOverAndOver(long seed) {
    Story story = new Story(seed, BUCKETS);
    List<List<Stream>> gateways = spreadOverFiveNodes(story);
    for (long endMs = story.world.nowMs() + 45_000; story.world.nowMs() < endMs; ) {
      Host one = story.world.pick(story.rig.running());
      Host other = story.world.pick(story.rig.running().stream().filter(h -> h != one).toList());
      long ms = story.world.between(500, 4_000);
      story.faults.cut(one.name(), other.name(), ms);
      story.faults.cut(other.name(), one.name(), ms);
      writeFor(story, gateways, story.world.between(200, 1_200));
    }

    story.end();
  }

  @Test
  @ExpectedToFail(
      value = "A bundle takes three exchanges through the store, and a failure starts them again",
      withExceptions = KnownMiss.class)
  void nodesArePausedInTurn() {
    KnownMiss.assertNoneIn(
        100,
        seed -> {
          try {
            writeThroughASplit(seed, BundlesInASplitStoriesTest::pauseNodesInTurn);
            return false;
          } catch (Violation e) {
            assertThat(e).hasMessageFindingMatch("^(P6 15 s|P1 10 s)");
            return true;
          }
        });
  }

  private static void pauseNodesInTurn(Story story) {
    story.rig.store().setLatency(150, 200);
    for (long atMs = 0; atMs < 24_000; atMs += 4_000) {
      story.world.after(
          atMs, () -> story.faults.pause(story.world.pick(story.rig.running()), 3_000));
    }
  }

  private static List<List<Stream>> spreadOverFiveNodes(Story story) {
    story.until(story.rig.start("node-3")::started);
    story.until(story.rig.start("node-4")::started);
    story.world.run(3_000);
    List<List<Stream>> gateways = IntStream.range(0, 4).mapToObj(_ -> gateway(story)).toList();
    writeFor(story, gateways, 6_000);
    assertThat(IntStream.range(0, BUCKETS).mapToObj(story::owner).distinct()).hasSize(5);

    story.keepTime();
    return gateways;
  }

  private static void writeThroughASplit(long seed, Consumer<Story> oneMoreThing) {
    Story story = new Story(seed, BUCKETS);
    List<List<Stream>> gateways = spreadOverFiveNodes(story);
    List<Host> hosts = story.rig.running();
    for (Host one : hosts.subList(0, 2)) {
      for (Host other : hosts.subList(2, 5)) {
        story.faults.cut(one.name(), other.name(), FOREVER);
        story.faults.cut(other.name(), one.name(), FOREVER);
      }
    }
    writeFor(story, gateways, story.world.between(1_000, 6_000));
    oneMoreThing.accept(story);
    writeFor(story, gateways, 25_000);

    story.end();
  }

  private static List<Stream> gateway(Story story) {
    List<Stream> streams =
        IntStream.range(0, BUCKETS)
            .mapToObj(n -> new Stream(story.rig.clients(), story.table, n, true))
            .toList();
    streams.forEach(one -> one.patient().tells(found -> streams.forEach(s -> s.describe(found))));
    // The first is in every write, and its owner coordinates them.
    List<Stream> shuffled = new ArrayList<>(streams);
    Collections.shuffle(shuffled, story.world.random());
    return shuffled;
  }

  private static void writeFor(Story story, List<List<Stream>> gateways, long ms) {
    for (long endMs = story.world.nowMs() + ms; story.world.nowMs() < endMs; story.world.run(40)) {
      List<Stream> gateway = story.world.pick(gateways);
      IntStream buckets =
          story.world.random().ints(story.world.pick(List.of(2, 5, 12, 40)), 0, BUCKETS);
      WholeWrite.send(
          IntStream.concat(IntStream.of(0), buckets).distinct().mapToObj(gateway::get).toList(),
          "whole:" + story.world.nowMs());
    }
  }
}
