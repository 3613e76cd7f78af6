package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.tables.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A committer reads the log of an owner that does not answer it, and makes versions without it. */
class SilentOwnerStoriesTest {
  @Stories
  void versionsGoOnThoughAnOwnerCanBeNeitherHeardNorReplaced(long seed) {
    Story story = new Story(seed, 16);
    TimedWriters writers = new TimedWriters(story, 16);
    story.world.run(6_000);
    Host silent = ownerBesideTheCommitter(story);
    story.faults.hold(request -> Step.of(request) == Step.FREEZE, 20_000);
    List<Stream> others =
        IntStream.range(0, 16)
            .filter(b -> story.owner(b) != silent)
            .mapToObj(story::stream)
            .toList();
    writers.stop();
    List<Write> last = IntStream.range(0, 16).mapToObj(b -> story.send(story.stream(b))).toList();
    story.until(() -> last.stream().allMatch(Write::acknowledged));

    story.faults.pause(silent, FOREVER);
    Write later = story.write(others.getFirst().via(story.committer().name()));

    assertThat(story.world.runUntil(later::visible, 8_000)).isTrue();
    assertThat(last).allMatch(Write::visible);
    assertThat(story.count("a log is sealed")).isZero();
    story.end();
  }

  /** It wakes to a durable segment whose rows are committed, and puts later ones in their flush. */
  @Stories
  void anOwnerWhoseFlushWasCommittedInPartWritesTheRestAgain(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    story.writeFor(streams, 6_000);
    story.world.run(4_000);
    Host silent = ownerBesideTheCommitter(story);
    int bucket =
        IntStream.range(0, 16).filter(b -> story.owner(b) == silent).findFirst().orElseThrow();
    int other =
        IntStream.range(0, 16).filter(b -> story.owner(b) != silent).findFirst().orElseThrow();
    story.faults.hold(request -> Step.of(request) == Step.FREEZE, 10_000);
    long wallMs = silent.loop().wallMs();
    long untilATickMs = Ticks.from(story.table.ref(), wallMs + 7_500) - wallMs;
    story.faults.trap(Story.at(silent, Step.SEGMENT), Mishap.PAUSE_AFTER, untilATickMs);
    Stream stream = story.stream(bucket).via(silent.name()).patient();
    Write first = story.send(stream);
    Write beside = story.send(story.stream(other).via(story.owner(other).name()));
    story.world.run(untilATickMs);
    assertThat(first.visible() && beside.visible() && !first.acknowledged()).isTrue();
    List<Request> reads = new ArrayList<>();
    String incarnation = story.incarnation(bucket);
    story
        .rig
        .store()
        .intercept(
            exchange -> {
              Request request = exchange.request();
              if (Story.at(silent, Step.READ_LOG).test(request)
                  && request.key().contains(incarnation)) {
                reads.add(request);
              }
              return false;
            });

    story.writeFor(stream, 4_000);

    assertThat(reads).as("its reads of its own log").isNotEmpty();
    assertThat(story.world.runUntil(story.write(stream)::visible, 10_000)).isTrue();
    assertThat(story.incarnation(bucket)).isEqualTo(incarnation);
    story.end();
  }

  /** The owner goes on taking writes, but neither its calls nor its letters reach the committer. */
  @Stories
  void aReadingSaysNothingOfWhatItsOwnerAcknowledgesLater(long seed) {
    Story story = new Story(seed, 16);
    story.rig.store().setLatency(2, 4);
    story.writeFor(IntStream.range(0, 16).mapToObj(story::stream).toList(), 4_000);
    story.world.run(4_000);
    Host silent = ownerBesideTheCommitter(story);
    Host committer = story.committer();
    List<Stream> streams =
        IntStream.range(0, 16).mapToObj(b -> story.stream(b).via(story.owner(b).name())).toList();
    story.faults.cut(silent.name(), committer.name(), FOREVER);
    story.faults.hide(key -> key.startsWith("letters/"), FOREVER);
    story.faults.hold(request -> Step.of(request) == Step.FREEZE, FOREVER);

    Stream beside =
        streams.get(
            IntStream.range(0, 16)
                .filter(b -> story.owner(b) == committer)
                .findFirst()
                .orElseThrow());
    // Rows from just after a tick are overdue well before another.
    long wallMs = story.world.wallMs();
    story.world.run(Ticks.from(story.table.ref(), wallMs) - wallMs + 20);
    Write first = story.write(beside);
    for (int step = 0; !first.visible(); step++) {
      assertThat(step).as("the log is read within ten seconds").isLessThan(100);
      story.writeFor(List.of(beside), 100);
    }
    story.writeFor(streams, 4_000);

    story.end();
  }

  private static Host ownerBesideTheCommitter(Story story) {
    return IntStream.range(0, 16)
        .mapToObj(story::owner)
        .filter(host -> host != story.committer())
        .findFirst()
        .orElseThrow();
  }
}
