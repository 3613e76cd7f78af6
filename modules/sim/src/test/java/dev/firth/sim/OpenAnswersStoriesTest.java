package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.Place;
import dev.firth.wire.RowWriter;
import dev.firth.wire.Share;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs by which a node answers wrongly. A test passes only once all its seeds hold. */
class OpenAnswersStoriesTest {
  @Test
  @ExpectedToFail(
      value = "Only the node that makes a change tells the owners of it",
      withExceptions = AssertionError.class)
  void noOwnerTakesRowsForADefinitionThatReadersSeeReplaced() {
    assertThat(seeds().mapToObj(OpenAnswersStoriesTest::writeAfterAnUnansweredChange))
        .noneMatch(Answer.Ack.class::isInstance);
  }

  @Test
  @ExpectedToFail(
      value = "The log does not say who sent a share, and a stream is told what the heir says",
      withExceptions = AssertionError.class)
  void aWriteThatAStreamSendsOnceIsNoDuplicate() {
    assertThat(seeds().mapToObj(OpenAnswersStoriesTest::writeAsTheOwnerDies))
        .noneMatch(answer -> answer instanceof Answer.Ack ack && ack.duplicate());
  }

  @Test
  @ExpectedToFail(
      value = "A node reports only the writes that it has acknowledged itself",
      withExceptions = AssertionError.class)
  void someNodeReportsTheAgeOfADeadNodesInvisibleWrite() {
    Story story = new Story(1, 1);
    story.until(story.write(story.stream(0))::visible);
    story.faults.hold(request -> Step.of(request) == Step.DATA, FOREVER);
    Write write = story.write(story.stream(0));
    story.faults.crash(story.owner(0), FOREVER);

    story.world.run(20_000);

    assertThat(write.visible()).isFalse();
    assertThat(story.rig.running())
        .as("the age of the oldest invisible write, by node")
        .map(host -> host.node().status().oldestInvisibleMs())
        .anyMatch(ageMs -> ageMs > 10_000);
  }

  private static LongStream seeds() {
    return LongStream.range(0, 6);
  }

  private static Answer writeAfterAnUnansweredChange(long seed) {
    Story story = new Story(seed, 16);
    IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
    story.world.run(4_000);
    Host committer = story.committer();
    int bucket =
        IntStream.range(0, 16).filter(b -> story.owner(b) != committer).findFirst().orElseThrow();
    Host owner = story.owner(bucket);
    Host other =
        story.rig.running().stream()
            .filter(h -> h != committer && h != owner)
            .findAny()
            .orElseThrow();
    long before = story.head().table().definition();

    new Admin(story.rig.clients()).changeSchema(Story.TABLE);
    story.until(() -> story.head().table().definition() > before);
    story.faults.pause(committer, FOREVER);
    CompletableFuture<StreamTable> read =
        Futures.enter(other.loop(), () -> other.node().writes().reload(Story.TABLE));
    story.until(read::isDone);
    assertThat(read.join().layout().revision()).isGreaterThan(story.table.layout().revision());

    return submit(story, owner, bucket, Place.ALONE);
  }

  private static Answer writeAsTheOwnerDies(long seed) {
    Story story = new Story(seed, 1);
    story.write(story.stream(0));
    Host owner = story.owner(0);
    Host other = story.rig.running().stream().filter(h -> h != owner).findAny().orElseThrow();
    story.faults.trap(at(owner, Step.SEGMENT), Mishap.CRASH_AFTER, FOREVER);

    return submit(story, other, 0, Place.first(Place.newTicket(story.world.random())));
  }

  /** Sends a row in the table's first definition. Unlike a {@link Stream}, it never tries again. */
  static Answer submit(Story story, Host to, int bucket, Place place) {
    StreamTable table = story.table;
    Write write =
        story
            .rig
            .ledger()
            .newWrite(table.ref().uuid(), bucket, table.layout().buckets(), "via-" + to, 1, null);
    RowWriter row = new RowWriter(32);
    int bitmap = row.putBitmap(3);
    List.of(0, 1, 2).forEach(column -> row.setPresent(bitmap, column));
    row.putLong(write.key(0));
    row.putLong(write.value(0));
    row.putInt((int) ~write.value(0));
    Share share =
        new Share(table.ref(), bucket, write.id(), place, 0, 1, row.bytes())
            .on(new Basis(table.layout().revision(), 0, Basis.Claim.NEW));
    story.rig.ledger().sending(write);
    return story.await(then -> to.loop().execute(() -> to.node().writes().submit(share, then)));
  }
}
