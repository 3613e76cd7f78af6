package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store refuses some of a table's puts, from every node, and takes others. */
@Tag("slow")
class RefusedPutsStoriesTest {
  @Stories
  void aTableOverItsQuotaIsSetAside(long seed) {
    Story story = new Story(seed, 1);
    Write first = refuseAllButEmptyFiles(story);

    Answer answer = OneTry.submit(story, story.owner(0), 0, Place.ALONE);

    assertThat(answer.toString()).contains("The store takes no files");
    story.faults.heal();
    story.until(first::visible);
  }

  @Stories
  void anOwnerWhosePutsFailGivesWayThoughItsFirstWitnessWasSlow(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    story.keepTime();
    Host owner = story.owner(0);
    long slowUntilMs = story.world.nowMs() + 3_500;
    var _ =
        story
            .rig
            .store()
            .intercept(
                exchange -> {
                  boolean fails =
                      Step.of(exchange.request()) == Step.DATA
                          && (exchange.request().from() == owner
                              || story.world.nowMs() < slowUntilMs);
                  if (fails) {
                    exchange.failAfter(30);
                  }
                  return fails;
                });

    story.writeFor(stream, 15_000);

    assertThat(story.owner(0)).isNotSameAs(owner);
  }

  @Stories
  void anOwnerWhosePutsHangGivesWayInTimeThoughItsFirstWitnessWasSlow(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    story.writeFor(stream, 3_000);
    story.keepTime();
    Host owner = story.owner(0);
    boolean[] witnessed = {false};
    story.faults.hold(Story.at(owner, Step.DATA), FOREVER);
    story.faults.delay(
        request -> {
          boolean first = !witnessed[0] && Step.of(request) == Step.DATA && request.from() != owner;
          witnessed[0] |= first;
          return first;
        },
        1_000,
        1_000,
        FOREVER);

    story.writeFor(stream, 15_000);

    assertThat(story.owner(0)).isNotSameAs(owner);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void noNodeGivesWayWhenOnlyATablesHeadCannotBeWritten(long seed) {
    refuseCommits(new Story(seed, 16), Step.HEAD);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void noNodeGivesWayWhenOnlyATablesMetadataCannotBeWritten(long seed) {
    refuseCommits(new Story(seed, 16), Step.MANIFEST);
  }

  /** No other table's commits show here that the nodes are well. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void noNodeGivesWayWhenNoHeadAtAllCanBeWritten(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    streams.forEach(story::write);
    story.world.run(4_000);
    List<String> before = Damages.incarnations(story);

    story.faults.cutFromStore(request -> Step.of(request) == Step.HEAD, false, FOREVER);
    Write[] writes = streams.stream().map(story::send).toArray(Write[]::new);
    story.world.run(30_000);

    assertThat(Damages.incarnations(story)).isEqualTo(before);
    Damages.endWith(story, writes);
  }

  private static void refuseCommits(Story story, Step step) {
    Stream other = story.another("other");
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    streams.forEach(story::write);
    story.world.run(4_000);
    List<String> before = Damages.incarnations(story);
    String folder = Keys.table(story.table.ref().uuid());

    story.faults.cutFromStore(
        request ->
            Step.of(request) == step
                && (request.key().equals(Damages.HEAD) || request.key().startsWith(folder)),
        false,
        FOREVER);
    Write[] writes = streams.stream().map(story::send).toArray(Write[]::new);
    story.writeFor(streams, 40_000);

    Damages.assertServed(story, other);
    assertThat(Damages.incarnations(story)).isEqualTo(before);
    Damages.endWith(story, writes);
  }

  /** Returns an acknowledged write whose file has been refused for ten seconds. */
  private static Write refuseAllButEmptyFiles(Story story) {
    Stream stream = story.stream(0);
    story.until(story.write(stream)::visible);
    story.faults.cutFromStore(
        request -> Step.of(request) == Step.DATA && request.body().length > 0, false, FOREVER);
    Write write = story.write(stream);
    story.world.run(10_000);
    return write;
  }
}
