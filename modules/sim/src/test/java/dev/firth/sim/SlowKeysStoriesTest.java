package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Exchange;
import dev.firth.sim.world.Request;
import dev.firth.store.Storage;
import dev.firth.tables.iceberg.Keys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Some of the store's keys answer slowly, as when one of its machines is overloaded. */
class SlowKeysStoriesTest {
  @Stories
  void aLogGetsRoundItsSlowSlots(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = slowAnEighthOfAllSlots(story);

    for (int i = 0; i < 60; i++) {
      long sentMs = story.world.nowMs();
      story.write(stream);
      assertThat(story.world.nowMs() - sentMs).isLessThan(500);
    }
    story.end();
  }

  @Stories
  void aLogWithFillersIsSealedLikeAnyOther(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = slowAnEighthOfAllSlots(story);

    for (int i = 1; i <= 2; i++) {
      story.faults.pause(story.owner(0), 4_000);
      story.writeFor(List.of(stream), 20_000);
      assertThat(story.count("a seal fills a hole")).isGreaterThanOrEqualTo(i);
    }
    story.faults.drain(story.owner(0), FOREVER);
    story.writeFor(List.of(stream), 5_000);
    story.end();
  }

  @Stories
  void aNodeWhoseRecordIsSlowKeepsItsPlace(long seed) {
    Story story = new Story(seed, 1);
    story.write(story.stream(0));
    String record = NodeRecord.key(story.incarnation(0));
    TimedWriters writers = new TimedWriters(story, 1);

    slow(story, record::equals);
    story.world.run(30_000);

    assertThat(writers.stop().longestWaitMs).isLessThan(4_000);
    assertThat(NodeRecord.key(story.incarnation(0))).isEqualTo(record);
    story.end();
  }

  @Stories
  void aNodeTakesWritesWhileItsRecordTakesSixSeconds(long seed) {
    Story story = new Story(seed, 1);
    story.write(story.stream(0));
    String record = NodeRecord.key(story.incarnation(0));
    TimedWriters writers = new TimedWriters(story, 1);

    story.faults.delay(request -> request.key().equals(record), 6_000, 7_000, 20_000);
    story.world.run(30_000);

    assertThat(NodeRecord.key(story.incarnation(0))).isEqualTo(record);
    assertThat(writers.stop().longestWaitMs).isLessThan(4_000);
    story.end();
  }

  @Stories
  void aSlowDataFileIsPutUnderAnotherName(long seed) {
    Story story = new Story(seed, 1);
    List<String> files = new ArrayList<>();
    story.faults.hold(
        request ->
            Step.of(request) == Step.DATA
                && files.add(request.key())
                && request.key().equals(files.getFirst()),
        FOREVER);

    Write write = story.write(story.stream(0));
    story.world.run(4_000);

    assertThat(write.visible()).isTrue();
    story.faults.heal();
    story.until(() -> story.rig.store().peek(files.getFirst()) != null);
    story.world.run(1_000);
    assertThat(story.rig.store().peek(files.getFirst())).as("the slow copy").isNull();
    story.end();
  }

  @Test
  @ExpectedToFail(
      value = "Until a node's first trial has landed, slow puts look to it like refused ones",
      withExceptions = KnownMiss.class)
  void slowManifestsHoldUpNoWriteAtFirstEither() {
    KnownMiss.assertNoneIn(
        10,
        seed -> {
          Story story = new Story(seed, 1);
          story.faults.delay(request -> request.key().contains("/meta/"), 1_000, 1_100, FOREVER);
          TimedWriters writers = new TimedWriters(story, 1);
          story.world.run(30_000);
          return writers.stop().longestWaitMs >= 1_000;
        });
  }

  @Stories
  void aTableWhoseManifestsAreSlowGoesOnTakingWrites(long seed) {
    Story story = new Story(seed, 1);
    story.faults.delay(request -> request.key().contains("/meta/"), 1_000, 1_100, FOREVER);
    TimedWriters writers = new TimedWriters(story, 1);
    // Until a node's first trial has landed, slow puts look to it like refused ones.
    Set<String> tried = new HashSet<>();
    AtomicLong excusedUntilMs = new AtomicLong(story.world.nowMs() + 4_000);
    Predicate<Exchange> watch =
        exchange -> {
          Request request = exchange.request();
          if (request.body().length == Storage.TRIAL_BYTES && tried.add("" + request.from())) {
            excusedUntilMs.set(story.world.nowMs() + 4_000);
          }
          return false;
        };
    var _ = story.rig.store().intercept(watch);

    for (int step = 0; step < 300; step++) {
      writers.longestWaitMs = 0;
      story.world.run(100);
      if (story.world.nowMs() > excusedUntilMs.get()) {
        assertThat(writers.longestWaitMs).isLessThan(1_000);
      }
    }

    writers.stop();
    story.end();
  }

  @Stories
  void commitsGetRoundASlowFolderAndLeaveNoGarbage(long seed) {
    Story story = new Story(seed, 1);
    String usual = Keys.meta(story.table.ref().uuid());
    String spare = Keys.spareMeta(story.table.ref().uuid());
    Stream stream = story.stream(0);
    story.writeFor(stream, 4_000);
    slow(story, key -> key.startsWith(usual));

    story.writeFor(List.of(stream), 15_000);
    String list = story.head().table().history().manifestList();
    assertThat(list).contains(spare);

    story.faults.heal();
    story.writeFor(List.of(stream), 30_000);
    story.until(() -> story.rig.store().peek(list.substring(list.indexOf(spare))) == null);
    story.end();
  }

  private static Stream slowAnEighthOfAllSlots(Story story) {
    Stream stream = story.stream(0);
    slow(story, key -> key.startsWith("logs/") && (key.hashCode() * 0x9E3779B1) >>> 29 == 0);
    story.writeFor(List.of(stream), 12_000);
    return stream;
  }

  private static void slow(Story story, Predicate<String> keys) {
    story.faults.delay(request -> keys.test(request.key()), 1_400, 2_400, FOREVER);
  }
}
