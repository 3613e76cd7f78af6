package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Timing;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A hypervisor stops a node with all its clocks, mostly while it is cut from another. */
final class StoppedClocksStoriesTest {
  /** Too short for the node to be taken over. */
  private static final long STOP_MS = 800;

  /** A revocation holds on every node after this time. */
  private static final long REVOKED_MS = 10_000;

  private final List<Write> inTurn = new ArrayList<>();
  private Story story;
  private Host other;
  private List<Host> stopped;
  private Stream toStopped;
  private Stream toOther;

  @Stories
  void versionsAreSoonCutsAgain(long seed) {
    start(seed, 1);
    split();

    stop(() -> {});
    story.world.run(2_000);
    for (int n = 0; n < 60; n++) {
      write(toOther);
      write(toStopped);
    }

    runInOrderUntil(inTurn.getLast()::visible);
  }

  @Stories
  void aWriteThatComesJustAsTheNodeWakesKeepsItsPlace(long seed) {
    start(seed, 1);
    split();

    for (int n = 0; n < 100; n++) {
      stop(() -> write(toOther));
      write(toStopped);
      runInOrderUntil(() -> inTurn.stream().allMatch(Write::visible));
      story.world.run(story.world.between(5_000, 7_000));
    }
  }

  /** Its heir goes by the dates in the log, so those must be right before they are stored. */
  @Stories
  void aWriteKeepsItsPlaceIfTheNodeDiesJustAfterWaking(long seed) {
    for (int n = 0; n < 10; n++) {
      start(100 * seed + n, 1);
      story.world.run(story.world.between(0, Timing.TICK_MS));

      stop(() -> write(toOther));
      write(toStopped);
      stopped.getFirst().crash();

      runInOrderUntil(() -> inTurn.stream().allMatch(Write::visible));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Each finds that the other has the same time",
      withExceptions = AssertionError.class)
  void aWriteKeepsItsPlaceThoughTwoNodesAreStoppedTogether() {
    for (int seed = 0; seed < 100; seed++) {
      start(seed, 2);
      story.world.run(story.world.between(0, Timing.TICK_MS));

      stop(
          () -> {
            write(toOther);
            stopped.forEach(host -> story.faults.cut(other.name(), host.name(), 500));
          });
      write(toStopped);

      runInOrderUntil(() -> inTurn.stream().allMatch(Write::visible));
    }
  }

  /** It has missed every revocation since the stop, and cannot know that. */
  @Stories
  void aNodeThatWasReplacedWhileStoppedPassesNoWriteOn(long seed) {
    for (boolean byLetter : List.of(false, true)) {
      start(seed, 1);
      Host woken = stopped.getFirst();
      int bucket = IntStream.range(0, 16).filter(b -> story.owner(b) == other).min().orElseThrow();
      if (byLetter) {
        split();
      }
      story.write(story.stream(bucket).via(woken.name()).patient());

      woken.pause();
      story.world.run(REVOKED_MS);
      story.faults.hold(Story.at(woken, Step.HEARTBEAT), 1_000);
      woken.setAllClocksBack(REVOKED_MS);
      woken.resume();
      Write write = OneTry.write(story, "late", bucket);
      Share share = OneTry.share(story, write, bucket, Place.ALONE);
      Answer answer = story.await(then -> OneTry.send(woken, share, then));
      story.world.run(5_000);

      assertThat(answer).isInstanceOf(Answer.Refusal.class);
      assertThat(write.durable()).isFalse();
    }
  }

  /** The cluster has so many nodes that will be stopped, and one other. */
  private void start(long seed, int stoppedNodes) {
    inTurn.clear();
    story = new Story(seed, 16);
    story.rig.running().stream().skip(stoppedNodes + 1).forEach(Host::drain);
    story.world.run(5_000);
    IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
    Host first = story.owner(0);
    int others = IntStream.range(0, 16).filter(b -> story.owner(b) != first).min().orElseThrow();
    other = story.owner(others);
    stopped = story.rig.running().stream().filter(host -> host != other).toList();
    toStopped = story.stream(0).via(first.name());
    toOther = story.stream(others).via(other.name());
    // The order of writes is checked here, and not their times.
    story.rig.checks().storeClockIsWrong(Story.DAY_MS);
  }

  private void split() {
    story.faults.cut(stopped.getFirst().name(), other.name(), FOREVER);
    story.faults.cut(other.name(), stopped.getFirst().name(), FOREVER);
    story.world.run(10_000);
  }

  private void stop(Runnable meanwhile) {
    long fromMs = story.world.nowMs();
    stopped.forEach(Host::pause);
    story.world.run(STOP_MS);
    meanwhile.run();
    stopped.forEach(host -> host.setAllClocksBack(story.world.nowMs() - fromMs));
    stopped.forEach(Host::resume);
  }

  private void write(Stream stream) {
    inTurn.add(story.send(stream));
    runInOrderUntil(inTurn.getLast()::acknowledged);
  }

  private void runInOrderUntil(BooleanSupplier end) {
    story.until(() -> end.getAsBoolean() || overtaken());
    assertThat(overtaken()).as("a version has a write without an earlier one").isFalse();
  }

  private boolean overtaken() {
    return inTurn.stream().dropWhile(Write::visible).anyMatch(Write::visible);
  }
}
