package dev.firth.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.BucketRows;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.sim.check.Write;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.concurrent.CompletableFuture;

final class ReusedIdStoriesTest {
  @Stories
  void otherRowsAreRefusedAMonthLaterByAnotherNodeInAnotherSchema(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    Write first = story.write(stream);

    story.writeFor(stream, 45_000);
    Admin admin = new Admin(story.rig.clients());
    admin.changeSchema(Story.TABLE);
    story.until(admin::idle);
    story.world.skip(30 * Story.DAY_MS);
    story.rig.running().forEach(host -> story.faults.crash(host, 0));
    story.end();
    var loaded = story.rig.clients().api().once(node -> node.writes().reload(Story.TABLE));
    story.until(loaded::isDone);
    stream.describe(loaded.join());

    assertThat(sendOtherRows(story, loaded.join(), first.id()))
        .isInstanceOfSatisfying(
            Answer.Refusal.class, r -> assertThat(r.code()).isEqualTo(ErrorCode.ID_REUSED));
    assertThat(story.<Answer>await(then -> stream.repeat(first, then)))
        .isInstanceOfSatisfying(Answer.Ack.class, a -> assertThat(a.duplicate()).isTrue());
  }

  private static Answer sendOtherRows(Story story, StreamTable table, String id) {
    int schemaId = table.layout().schemaId();
    byte[] row = "{\"key\": 1, \"value\": 2, \"check\": 3}".getBytes(UTF_8);
    BucketRows rows = JsonRows.parse(RowSchema.of(table.layout(), schemaId), row, true).getFirst();
    Share share = new Share(table.ref(), 0, id, Place.ALONE, schemaId, 1, rows.bytes());
    CompletableFuture<Answer> answer =
        story
            .rig
            .clients()
            .api()
            .once(
                node -> {
                  CompletableFuture<Answer> answered = new CompletableFuture<>();
                  node.writes().submit(share, answered::complete);
                  return answered;
                });
    story.until(answer::isDone);
    return answer.join();
  }
}
