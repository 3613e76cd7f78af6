package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.sim.load.Admin;
import dev.firth.sim.world.Host;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The node that changes a table stops between its swap and telling the owners. */
class UnansweredChangeStoriesTest {
  private static final List<String> PATH =
      List.of("v1", "namespaces", Story.TABLE.namespace(), "tables", Story.TABLE.name());

  @Test
  void noOwnerTakesRowsForADefinitionThatReadersSeeReplaced() {
    assertThat(
            LongStream.range(0, 12)
                .mapToObj(seed -> writeAfterAnUnansweredChange(seed / 2, seed % 2 == 0)))
        .noneMatch(Answer.Ack.class::isInstance);
  }

  @Test
  void noOwnerTakesRowsForADefinitionThatAnotherHasAcknowledgedTheEndOf() {
    assertThat(LongStream.range(0, 6).mapToObj(UnansweredChangeStoriesTest::writeNewThenOld))
        .noneMatch(Answer.Ack.class::isInstance);
  }

  @Stories
  void acknowledgementsThatWaitForTheOtherOwnersKeepTheirOrder(long seed) {
    Story story = new Story(seed, 16);
    List<Answer> answers = writeUnderAnUnannouncedRevision(story);
    story.until(() -> answers.size() == 3);

    assertThat(answers).map(answer -> ((Answer.Ack) answer).offset()).isSorted();
  }

  /** Sends three writes, and gives the list that their answers will join. */
  private static List<Answer> writeUnderAnUnannouncedRevision(Story story) {
    IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
    story.world.run(4_000);
    story.stopReaders();
    Host committer = story.committer();
    int bucket = bucketBesides(story, List.of(committer));
    story.faults.delay(request -> request.key().endsWith("revision"), 9_000, 9_000, 9_000);
    changeAndStop(story, committer);
    List<Answer> answers = new ArrayList<>();
    for (String id : List.of("a", "b", "c")) {
      Share old = OneTry.share(story, id, bucket, Place.ALONE);
      Basis changed = new Basis(old.basis().revision() + 1, 0, Basis.Claim.NEW);
      OneTry.send(story.owner(bucket), old.on(changed), answers::add);
      story.world.run(400);
    }
    assertThat(answers).isEmpty();
    return answers;
  }

  private static Answer writeNewThenOld(long seed) {
    Story story = new Story(seed, 16);
    IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
    story.world.run(4_000);
    // A load would have the owners told.
    story.stopReaders();
    Host committer = story.committer();
    int first = bucketBesides(story, List.of(committer));
    int second = bucketBesides(story, List.of(committer, story.owner(first)));
    changeAndStop(story, committer);
    Share old = OneTry.share(story, "new-columns", first, Place.ALONE);
    Share changed = old.on(new Basis(old.basis().revision() + 1, 0, Basis.Claim.NEW));

    assertThat(story.<Answer>await(then -> OneTry.send(story.owner(first), changed, then)))
        .isInstanceOf(Answer.Ack.class);

    return OneTry.submit(story, story.owner(second), second, Place.ALONE);
  }

  private static int bucketBesides(Story story, List<Host> hosts) {
    return IntStream.range(0, 16)
        .filter(bucket -> !hosts.contains(story.owner(bucket)))
        .findFirst()
        .orElseThrow();
  }

  private static void changeAndStop(Story story, Host committer) {
    long before = story.head().table().definition();
    new Admin(story.rig.clients()).changeSchema(Story.TABLE);
    story.until(() -> story.head().table().definition() > before);
    story.faults.pause(committer, FOREVER);
  }

  private static Answer writeAfterAnUnansweredChange(long seed, boolean byCatalog) {
    Story story = new Story(seed, 16);
    IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
    story.world.run(4_000);
    Host committer = story.committer();
    int bucket = bucketBesides(story, List.of(committer));
    Host owner = story.owner(bucket);
    Host other =
        story.rig.running().stream()
            .filter(h -> h != committer && h != owner)
            .findAny()
            .orElseThrow();

    changeAndStop(story, committer);
    long pausedMs = story.world.nowMs();
    if (byCatalog) {
      ApiRequest load = new ApiRequest("GET", PATH, Map.of(), Map.of(), new byte[0], Access.OPEN);
      CompletableFuture<ApiResponse> read =
          Futures.enter(other.loop(), () -> other.node().catalog().handle(load));
      story.until(read::isDone);
      assertThat(new String(read.join().body(), UTF_8)).contains("firth.revision");
    } else {
      CompletableFuture<StreamTable> read =
          Futures.enter(other.loop(), () -> other.node().writes().reload(Story.TABLE));
      story.until(read::isDone);
      assertThat(read.join().layout().revision()).isGreaterThan(story.table.layout().revision());
    }
    assertThat(story.world.nowMs() - pausedMs).isLessThan(8_000);

    return OneTry.submit(story, owner, bucket, Place.ALONE);
  }
}
