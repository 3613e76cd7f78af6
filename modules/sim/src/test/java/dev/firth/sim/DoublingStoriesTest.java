package dev.firth.sim;

import static dev.firth.sim.Story.DAY_MS;
import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

final class DoublingStoriesTest {
  private static final String DOUBLED = "a table is doubled";

  @Stories
  void aSpreadTableIsDoubledUnderLoadWithNoVersionThatIsNoCut(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = streams(story, 16);
    story.keepTime();
    writeFor(story, streams, 3_000);
    doubleBuckets(story);
    writeFor(story, streams, 9_000);

    assertThat(story.head().table().progress().offsets()).hasSize(32);
    story.end();
  }

  @Stories
  void writesWhoseAnswersWereLostAreRepeatedAMonthAndTwoDoublingsLater(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    List<Write> old = IntStream.range(0, 12).mapToObj(_ -> story.write(stream)).toList();
    for (int i = 0; i < 2; i++) {
      doubleBuckets(story);
      story.untilMarked(DOUBLED);
    }
    story.writeFor(stream, 30_000);
    story.world.skip(30 * DAY_MS);
    story.rig.running().forEach(host -> story.faults.crash(host, 0));
    story.end();

    old.forEach(write -> stream.repeat(write, _ -> {}));
    IntStream.range(0, 100).forEach(_ -> stream.repeatAny());
    story.world.run(10_000);
    assertThat(story.count("a half knows an ID")).isPositive();
    assertThat(story.count("a share that was split under an old N is refused")).isPositive();
  }

  /** The steps are the two swaps of the head, and a bucket's closing, copy and next owner. */
  @Stories
  void aNodeFailsAtEachStep(long seed) {
    for (Mishap mishap : List.of(Mishap.CRASH_AFTER, Mishap.PAUSE_BEFORE)) {
      for (int step = 0; step < 5; step++) {
        Story story = new Story(seed, 2);
        List<Stream> streams = streams(story, 2);
        story.keepTime();
        writeFor(story, streams, 1_500);
        story.faults.trap(step(story, step), mishap, FOREVER);
        doubleBuckets(story);
        // The request itself may go to a paused node several times.
        for (int second = 0; second < 60 && story.count(DOUBLED) == 0; second++) {
          writeFor(story, streams, 1_000);
        }
        writeFor(story, streams, 2_000);

        assertThat(story.count("trap of " + mishap)).isOne();
        assertThat(story.count(DOUBLED)).isOne();
        story.end();
      }
    }
  }

  @Stories
  void anIdleOwnerThatOthersCannotCallIsAskedThroughTheStore(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = streams(story, 16);
    streams.forEach(story::write);
    story.world.run(5_000);
    Host idle = story.owner(0);
    int other =
        IntStream.range(0, 16).filter(b -> story.owner(b) != idle).findFirst().orElseThrow();
    story.faults.cut(story.owner(other).name(), idle.name(), FOREVER);
    story.keepTime();
    doubleBuckets(story);
    story.writeFor(streams.get(other), 12_000);

    assertThat(story.count(DOUBLED)).isOne();
    story.end();
  }

  @Stories
  void aTableIsDroppedHalfwayAndItsNameUsedAgain(long seed) {
    Story story = new Story(seed, 4);
    List<Stream> streams = streams(story, 4);
    writeFor(story, streams, 2_000);
    doubleBuckets(story);
    story.untilMarked("a bucket is split");
    Admin admin = new Admin(story.rig.clients());
    admin.dropAndCreate(TABLE, 1);
    writeFor(story, streams, 8_000);

    assertThat(story.count("a dropped table's name is used again")).isOne();
    story.end();
  }

  private static Predicate<Request> step(Story story, int number) {
    return request -> {
      if (Step.of(request) != (number == 0 || number == 3 ? Step.HEAD : Step.CLAIM)) {
        return false;
      }
      String body = new String(request.body(), UTF_8);
      return switch (number) {
        case 0 -> body.contains("\"doubling\"");
        case 1 -> body.contains("\"buckets\"");
        case 2 -> request.key().endsWith("/3");
        case 3 -> body.contains("\"doublings\"");
        default -> story.count(DOUBLED) > 0;
      };
    };
  }

  private static void doubleBuckets(Story story) {
    new Admin(story.rig.clients()).doubleBuckets(TABLE);
  }

  private static List<Stream> streams(Story story, int buckets) {
    return IntStream.range(0, buckets).mapToObj(story::stream).toList();
  }

  private static void writeFor(Story story, List<Stream> streams, long ms) {
    for (long endMs = story.world.nowMs() + ms; story.world.nowMs() < endMs; story.world.run(300)) {
      streams.forEach(story::send);
    }
  }
}
