package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.Timing;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.tables.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A hypervisor stops the clocks of any of five nodes, which share a table. A running node takes a
 * write meanwhile, and a stopped one takes the next.
 */
@Tag("slow")
final class ManyStoppedClocksStoriesTest {
  private static final int NODES = 5;
  private static final int BUCKETS = 16;
  private static final int SUBSETS = (1 << NODES) - 2;

  /** Too short for a node to be taken over. */
  private static final long STOP_MS = 800;

  private Story story;
  private List<Host> stopped;
  private List<Host> running;

  private static final class OutOfOrder extends AssertionError {
    private static final long serialVersionUID = 1L;

    OutOfOrder(String message) {
      super(message);
    }
  }

  /** Any so many seeds in a row stop every set of nodes but none and all. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("firth.sim.stories", SUBSETS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void writesKeepTheirPlaces(long seed) {
    start(seed);
    requireOrder(writeDuringStop(), writeToStopped());

    start(seed);
    List<Stream> streams = stopped.stream().map(this::streamTo).toList();
    story.until(WholeWrite.send(streams, "finds-owners").getFirst()::acknowledged);
    requireOrder(writeDuringStop(), WholeWrite.send(streams, "whole").getFirst());

    // A node that reaches no other is replaced.
    if (stopped.size() > 1 && running.size() > 1) {
      start(seed);
      split(FOREVER);
      story.world.run(4_000);
      requireOrder(writeDuringStop(), writeToStopped());
    }
  }

  /** The dates in its log are too early, and it never finds that out. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aWriteKeepsItsPlaceIfItsOwnerDiesAtOnce(long seed) {
    start(seed);
    Write first = writeDuringStop();
    Write second = writeToStopped();
    story.until(second::durable);
    stopped.getFirst().crash();

    requireOrder(first, second);
  }

  @Test
  void aWriteKeepsItsPlaceThoughANodeDiesDuringTheStop() {
    for (int seed = 0; seed < 3 * SUBSETS; seed++) {
      if (Integer.bitCount(subset(seed)) == NODES - 2) {
        loseANodeDuringTheStop(seed);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The other side's heartbeats are too old to show so short a stop",
      withExceptions = OutOfOrder.class)
  void aWriteKeepsItsPlaceThoughOneSideOfAPartitionIsStoppedBriefly() {
    for (int seed = 0; seed < 30 * SUBSETS; seed++) {
      if (Integer.bitCount(subset(seed)) == 2) {
        stopOneSideBriefly(seed);
      }
    }
  }

  private void stopOneSideBriefly(long seed) {
    long stopMs = 60;
    start(seed);
    split(FOREVER);
    long tickMs = Ticks.from(story.table.ref(), story.world.wallMs() + 4_000);
    story.world.run(tickMs - story.world.wallMs() - stopMs);
    story.rig.store().setLatency(20, 30);
    story.faults.hold(Story.at(running.getFirst(), Step.SEGMENT), stopMs);
    Write first = story.send(streamTo(running.getFirst()));
    stopped.forEach(host -> story.faults.stopClocks(host, stopMs));
    story.until(first::acknowledged);

    requireOrder(first, writeToStopped());
  }

  private void loseANodeDuringTheStop(long seed) {
    start(seed);
    Host lost = running.removeLast();
    // Versions would otherwise wait for its takeover, and then hold both writes.
    bucketsOf(lost).forEach(bucket -> story.move(bucket, running.getFirst()));
    Write first = writeDuringStop(lost::crash);
    requireOrder(first, writeToStopped());
  }

  private static int subset(long seed) {
    return (int) (1 + seed % SUBSETS);
  }

  private void start(long seed) {
    story = new Story(seed, BUCKETS);
    IntStream.range(3, NODES).forEach(number -> story.rig.start("node-" + number));
    story.world.run(3_000);
    // The order of writes is checked here, and not their times.
    story.rig.checks().storeClockIsWrong(Story.DAY_MS);
    stopped = new ArrayList<>();
    running = new ArrayList<>();
    story.writeFor(IntStream.range(0, BUCKETS).mapToObj(story::stream).toList(), 100);
    story.world.run(4_000);
    for (int number = 0; number < NODES; number++) {
      ((subset(seed) >> number & 1) == 1 ? stopped : running).add(story.host("node-" + number));
    }
  }

  private Write writeDuringStop() {
    return writeDuringStop(() -> {});
  }

  /**
   * Has a running node acknowledge a write, which came before the stop and became durable during
   * it. A tick falls in between.
   */
  private Write writeDuringStop(Runnable beforeWaking) {
    long tickMs = Ticks.from(story.table.ref(), story.world.wallMs() + 3_000);
    story.world.run(tickMs - story.world.wallMs() - STOP_MS / 2);
    story.faults.hold(Story.at(running.getFirst(), Step.SEGMENT), STOP_MS - Timing.TRIP_MS);
    Write write = story.send(streamTo(running.getFirst()));
    story.world.run(story.world.between(0, 30));

    stopped.forEach(Host::pause);
    // Otherwise a call that has waited, or a peer's heartbeat, would set the clocks right.
    split(STOP_MS + 500);
    story.world.run(STOP_MS);
    beforeWaking.run();
    for (Host host : stopped) {
      String own = NodeRecord.key(host.node().status().self().id());
      story.faults.hold(Story.at(host, Step.READ_NODE).and(read -> !read.key().equals(own)), 500);
    }
    stopped.forEach(host -> host.setAllClocksBack(STOP_MS));
    stopped.forEach(Host::resume);
    story.until(write::acknowledged);
    return write;
  }

  private void requireOrder(Write first, Write second) {
    story.until(second::visible);
    if (!first.visible()) {
      throw new OutOfOrder("A version has " + second + " without " + first);
    }
  }

  private void split(long ms) {
    for (Host one : stopped) {
      for (Host other : running) {
        story.faults.cut(one.name(), other.name(), ms);
        story.faults.cut(other.name(), one.name(), ms);
      }
    }
  }

  private Write writeToStopped() {
    return story.send(streamTo(stopped.getFirst()));
  }

  private Stream streamTo(Host host) {
    return story.stream(bucketsOf(host).getFirst()).via(host.name()).patient();
  }

  private List<Integer> bucketsOf(Host host) {
    return IntStream.range(0, BUCKETS).filter(n -> story.owner(n) == host).boxed().toList();
  }
}
