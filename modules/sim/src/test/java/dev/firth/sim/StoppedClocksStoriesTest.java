package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two nodes cannot reach each other, and a hypervisor stops one of them with all its clocks. */
final class StoppedClocksStoriesTest {
  /** Too short for the node to be taken over. */
  private static final long STOP_MS = 800;

  private final List<Write> inTurn = new ArrayList<>();
  private Story story;
  private Host stopped;
  private Stream toStopped;
  private Stream toOther;

  @Stories
  void versionsAreSoonCutsAgain(long seed) {
    split(seed);

    stop(() -> {});
    story.world.run(2_000);
    for (int n = 0; n < 60; n++) {
      write(toOther);
      write(toStopped);
    }

    runInOrderUntil(inTurn.getLast()::visible);
  }

  @Test
  @ExpectedToFail(
      value = "Until it reads the other's next heartbeat, nothing tells it that it was stopped",
      withExceptions = AssertionError.class)
  void aWriteThatComesJustAsTheNodeWakesKeepsItsPlace() {
    split(1);

    for (int n = 0; n < 100; n++) {
      stop(() -> write(toOther));
      write(toStopped);
      runInOrderUntil(() -> inTurn.stream().allMatch(Write::visible));
      story.world.run(story.world.between(5_000, 7_000));
    }
  }

  private void split(long seed) {
    story = new Story(seed, 16);
    story.rig.running().getLast().drain();
    story.world.run(5_000);
    IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
    stopped = story.owner(0);
    int others = IntStream.range(0, 16).filter(b -> story.owner(b) != stopped).min().orElseThrow();
    String other = story.owner(others).name();
    toStopped = story.stream(0).via(stopped.name());
    toOther = story.stream(others).via(other);
    story.faults.cut(stopped.name(), other, FOREVER);
    story.faults.cut(other, stopped.name(), FOREVER);
    // The order of writes is checked here, and not their times.
    story.rig.checks().storeClockIsWrong(Story.DAY_MS);
    story.world.run(10_000);
  }

  private void stop(Runnable meanwhile) {
    long fromMs = story.world.nowMs();
    stopped.pause();
    story.world.run(STOP_MS);
    meanwhile.run();
    stopped.setAllClocksBack(story.world.nowMs() - fromMs);
    stopped.resume();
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
