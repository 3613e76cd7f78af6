package dev.firth.sim;

import static dev.firth.sim.Story.DAY_MS;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.world.Host;
import dev.firth.tables.Ticks;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A date that vouches for an idle bucket counts only as it was read, and only in its own era. */
final class StaleDatesStoriesTest {
  private static final int BUCKETS = 16;
  private static final long STEP_MS = 60_000;

  private Story story;

  /** It has no buckets until a story gives it some, so only their dates can speak for it. */
  private Host spare;

  /** The second time, the clock has all but come round to the record's date again. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 3_000})
  void aRecordFromBeforeAStepBackVouchesForNothing(long aheadMs) {
    start(1);
    setStoreClock(STEP_MS);
    int moved = bucket(b -> story.owner(b) != story.committer());
    story.move(moved, spare);
    long sinceMs = story.bucketRecord(moved).sinceMs();
    assertThat(sinceMs - story.world.wallMs()).isGreaterThan(STEP_MS - 5_000);
    setStoreClock(0);
    story.world.run(sinceMs - aheadMs - story.world.wallMs());

    assertOrderIsKept(moved, () -> {});
  }

  @Stories
  void anOwnerWhoseClocksWereStoppedVouchesOnlyForTheTimeBefore(long seed) {
    for (long wakesMs = 2_400; wakesMs < 3_400; wakesMs += 200) {
      start(seed);
      Host old = story.owner(bucket(b -> story.owner(b) != story.committer()));
      long stoppedMs = story.world.nowMs();
      old.pause();
      story.until(() -> IntStream.range(0, BUCKETS).noneMatch(b -> story.owner(b) == old));
      int lost = bucket(b -> story.owner(b) == spare);
      story.faults.hold(request -> request.from() == old, 10_000);
      // The committer asks after the idle buckets only once the other owner's flush has come.
      story.faults.delay(
          request -> Step.of(request) == Step.DATA && request.from() != spare, 900, 900, 10_000);
      long afterMs = wakesMs;

      assertOrderIsKept(
          lost,
          () ->
              story.world.after(
                  afterMs,
                  () -> {
                    old.setAllClocksBack(story.world.nowMs() - stoppedMs);
                    old.resume();
                  }));
    }
  }

  private void start(long seed) {
    story = new Story(seed, BUCKETS);
    story.rig.checks().storeClockIsWrong(DAY_MS);
    story.writeFor(IntStream.range(0, BUCKETS).mapToObj(story::stream).toList(), 1_000);
    spare = story.rig.start("node-3");
    story.world.run(5_000);
  }

  private void setStoreClock(long errorMs) {
    story.rig.store().setStamps(ms -> ms + errorMs);
    story.world.run(30_000);
  }

  /** Writes to a bucket whose owner is slow to store its file, and then to another owner's. */
  private void assertOrderIsKept(int bucket, Runnable meanwhile) {
    Host slow = story.owner(bucket);
    int other = bucket(b -> story.owner(b) != slow);
    long wallMs = story.world.wallMs();
    story.world.run(Ticks.from(story.table.ref(), wallMs) - wallMs + 100);
    story.faults.hold(at(slow, Step.DATA), 5_000);
    meanwhile.run();

    Write first = story.write(story.stream(bucket).via(slow.name()));
    Write second = story.write(story.stream(other).via(story.owner(other).name()));
    story.until(second::visible);

    assertThat(first.visible()).isTrue();
  }

  private static int bucket(IntPredicate wanted) {
    return IntStream.range(0, BUCKETS).filter(wanted).findFirst().orElseThrow();
  }
}
