package dev.firth.sim;

import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes to each bucket twice a second, and times the writes. */
final class TimedWriters {
  private static final long STEP_MS = 100;
  private static final int STEPS_BETWEEN_WRITES = 5;

  private record Timed(Write write, long sinceMs) {}

  long longestWaitMs;
  long longestLagMs;

  private final Story story;
  private final List<Stream> streams;
  private final List<Timed> unacknowledged = new ArrayList<>();
  private final List<Timed> invisible = new ArrayList<>();
  private boolean stopped;

  TimedWriters(Story story, int buckets) {
    this(story, IntStream.range(0, buckets).mapToObj(story::stream).toList());
  }

  TimedWriters(Story story, List<Stream> streams) {
    this.story = story;
    this.streams = streams;
    step(0);
  }

  /** Times a write that has just been sent. */
  void time(Write write) {
    unacknowledged.add(new Timed(write, story.world.nowMs()));
  }

  /** Sends no more, and waits until all that was sent is visible. */
  TimedWriters stop() {
    stopped = true;
    story.until(() -> unacknowledged.isEmpty() && invisible.isEmpty());
    return this;
  }

  private void step(int count) {
    story.world.after(STEP_MS, () -> step(count + 1));
    long nowMs = story.world.nowMs();
    for (Timed sent : List.copyOf(unacknowledged)) {
      if (sent.write().acknowledged()) {
        unacknowledged.remove(sent);
        invisible.add(new Timed(sent.write(), nowMs));
      }
    }
    invisible.removeIf(timed -> timed.write().visible());
    longestWaitMs = Math.max(longestWaitMs, ageMs(unacknowledged));
    longestLagMs = Math.max(longestLagMs, ageMs(invisible));
    if (!stopped && count % STEPS_BETWEEN_WRITES == 0) {
      streams.forEach(stream -> time(story.send(stream)));
    }
  }

  private long ageMs(List<Timed> waiting) {
    return waiting.isEmpty() ? 0 : story.world.nowMs() - waiting.getFirst().sinceMs();
  }
}
