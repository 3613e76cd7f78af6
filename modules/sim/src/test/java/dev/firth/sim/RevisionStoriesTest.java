package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Api;
import dev.firth.sim.load.Moves;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.tables.StreamTable;
import dev.firth.tables.Ticks;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Timeouts;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** A table's definition changes while its owners are idle, paused, cut off or dying. */
final class RevisionStoriesTest {
  private static final String PATH = "namespaces/fleet/tables/frames";
  private static final String BY_VALUE =
      """
      {"requirements": [], "updates": [
        {"action": "add-spec", "spec": {"spec-id": 1, "fields": [
          {"source-id": 2, "field-id": 1000, "name": "run", "transform": "identity"}]}},
        {"action": "set-default-spec", "spec-id": 1}]}""";

  @Stories
  void onceAChangeIsAnsweredNoOwnerTakesRowsForTheOldRevision(long seed) {
    List<BiConsumer<Story, Host>> troubles =
        List.of(
            (_, _) -> {},
            (story, owner) -> story.faults.pause(owner, 1_200),
            (story, owner) -> story.faults.pause(owner, 6_000),
            (story, owner) -> story.faults.crash(owner, 0),
            (story, owner) ->
                story.rig.running().stream()
                    .filter(other -> other != owner)
                    .forEach(other -> story.faults.cut(other.name(), owner.name(), FOREVER)));
    for (BiConsumer<Story, Host> trouble : troubles) {
      Story story = new Story(seed, 16);
      IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
      story.world.run(4_000);
      int bucket =
          IntStream.range(0, 16)
              .filter(b -> story.owner(b) != story.committer())
              .findFirst()
              .orElseThrow();
      trouble.accept(story, story.owner(bucket));

      assertThat(change(story).status()).isEqualTo(200);
      assertThat(tryOldRevision(story, bucket)).isEqualTo(ErrorCode.STALE_REVISION);
      story.end();
    }
  }

  @Stories
  void anIdleOwnerThatWasNeverToldReadsTheHeadFirst(long seed) {
    Story story = new Story(seed, 16);
    IntStream.range(0, 16).forEach(bucket -> story.write(story.stream(bucket)));
    story.world.run(4_000);
    Host committer = story.committer();
    int bucket =
        IntStream.range(0, 16).filter(b -> story.owner(b) != committer).findFirst().orElseThrow();
    long before = story.head().table().definition();

    var _ = changeAt(committer);
    story.until(() -> story.head().table().definition() > before);
    story.faults.crash(committer, FOREVER);
    story.world.run(11_000);

    assertThat(tryOldRevision(story, bucket)).isEqualTo(ErrorCode.STALE_REVISION);
  }

  /** The next owner has read the head before the change, and is slow to read it again. */
  @Stories
  void aChangeDuringAMoveReachesTheNextOwnerBeforeItTakesRows(long seed) {
    for (boolean lastOwnerLearnsInTime : List.of(true, false)) {
      Story story = new Story(seed, 16);
      story.writeFor(IntStream.range(0, 16).mapToObj(story::stream).toList(), 6_000);
      story.world.run(6_000);
      story.stopReaders();
      Host committer = story.committer();
      List<Host> others = story.rig.running().stream().filter(host -> host != committer).toList();
      Host from = others.getFirst();
      Host to = others.getLast();
      // The change must have no other reason to wait for the next owner.
      List<Integer> theirs =
          IntStream.range(0, 16).filter(b -> story.owner(b) == to).boxed().toList();
      theirs.forEach(bucket -> story.move(bucket, committer));
      int bucket =
          IntStream.range(0, 16).filter(b -> story.owner(b) == from).findFirst().orElseThrow();
      story.rig.store().setLatency(5, 10);
      story.faults.hold(Story.at(from, Step.CLAIM), 700);
      Moves.order(from, to, story.table.ref(), List.of(bucket));
      story.world.run(200);
      story.faults.hold(Story.at(to, Step.READ_HEAD), 1_800);
      story.faults.hold(Story.at(from, Step.READ_HEAD), lastOwnerLearnsInTime ? 0 : 700);

      CompletableFuture<?> changed = changeAt(committer);
      story.until(() -> changed.isDone() && story.owner(bucket) == to);

      assertThat(tryOldRevision(story, bucket)).isEqualTo(ErrorCode.STALE_REVISION);
      story.end();
    }
  }

  @Stories
  void loggedRowsKeepTheSpecThatTheyWereCheckedAgainst(long seed) {
    for (boolean ownerDies : List.of(false, true)) {
      Story story = new Story(seed, 1);
      Stream stream = story.stream(0);
      story.write(stream);
      story.world.run(4_000);
      Host owner = story.owner(0);
      long before = files(story);

      // The write and the change fall between two ticks, so the file is made after both.
      story.rig.store().setLatency(2, 4);
      long tickMs = Ticks.from(story.table.ref(), story.world.wallMs());
      story.world.run(tickMs - story.world.wallMs() + 50);
      Write many = stream.write("many", 50);
      story.until(many::acknowledged);
      assertThat(change(story).status()).isEqualTo(200);
      assertThat(story.world.wallMs()).isLessThan(tickMs + Ticks.TICK_MS);
      if (ownerDies) {
        story.faults.crash(owner, 0);
      }
      story.until(() -> files(story) > before);

      assertThat(files(story)).isEqualTo(before + 1);
      story.end();
    }
  }

  @Stories
  void ownersThatAreNotTheCommitterGoOnCommittingUnderANewSpec(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    streams.forEach(story::write);
    story.world.run(4_000);
    story.keepTime();

    assertThat(change(story).status()).isEqualTo(200);
    StreamTable changed = story.load(Story.TABLE);
    assertThat(changed.layout().spec().isPartitioned()).isTrue();
    for (Stream stream : streams) {
      stream.describe(changed);
      story.write(stream);
    }
    story.world.run(11_000);
    story.end();
  }

  @Stories
  void writesAreTakenInTimeAmidRenamesOfAnotherColumn(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams =
        IntStream.range(0, 16).mapToObj(bucket -> story.stream(bucket).checkedByNode()).toList();
    List<Stream> gateway =
        IntStream.range(0, 16).mapToObj(bucket -> story.stream(bucket).checkedByNode()).toList();
    streams.forEach(story::write);
    story.rig.store().setLatency(180, 200);
    renameAnUnusedColumnFor(story, 3_000);

    List<Write> writes = new ArrayList<>(WholeWrite.send(gateway, "whole"));
    streams.forEach(stream -> writes.add(story.send(stream)));
    renameAnUnusedColumnFor(story, Timeouts.HANDOFF_MS);
    long late = writes.stream().filter(write -> !write.acknowledged()).count();
    story.until(() -> writes.stream().allMatch(Write::acknowledged));

    assertThat(late).isEqualTo(0);
  }

  private static void renameAnUnusedColumnFor(Story story, long ms) {
    for (long endMs = story.world.wallMs() + ms; story.world.wallMs() < endMs; ) {
      List<NestedField> columns = new ArrayList<>(story.table.layout().schema().columns());
      columns.add(NestedField.optional(100, "at" + story.world.wallMs(), Types.LongType.get()));
      String rename =
          """
          {"requirements": [], "updates": [
            {"action": "add-schema", "schema": %s},
            {"action": "set-current-schema", "schema-id": -1}]}"""
              .formatted(SchemaParser.toJson(new Schema(columns)));
      story.rig.clients().api().catalog("POST", PATH, rename, _ -> {});
      story.world.run(700);
    }
  }

  /** A node that was paused with the request in hand asks for it again. Only one is paused. */
  private static CompletableFuture<?> changeAt(Host host) {
    return Futures.enter(
        host.loop(),
        () ->
            host.node()
                .catalog()
                .handle(
                    new ApiRequest(
                        "POST",
                        List.of(("v1/" + PATH).split("/", -1)),
                        Map.of(),
                        Map.of(),
                        BY_VALUE.getBytes(StandardCharsets.UTF_8),
                        Access.OPEN)));
  }

  private static Api.Reply change(Story story) {
    Api.Reply reply = sendChange(story);
    if (!reply.body().toString().contains("was held up")) {
      return reply;
    }
    // The retry may meet the same node, which refuses changes for so long after it wakes.
    story.world.run(Timeouts.SILENT_MS);
    return sendChange(story);
  }

  private static Api.Reply sendChange(Story story) {
    return story.await(then -> story.rig.clients().api().catalog("POST", PATH, BY_VALUE, then));
  }

  private static long files(Story story) {
    CompletableFuture<Api.Reply> loaded = new CompletableFuture<>();
    story.rig.clients().api().catalog("GET", PATH, "", loaded::complete);
    story.until(loaded::isDone);
    JsonNode metadata = loaded.join().body().path("metadata");
    return metadata
        .path("snapshots")
        .valueStream()
        .filter(
            snapshot -> snapshot.path("snapshot-id").equals(metadata.path("current-snapshot-id")))
        .mapToLong(snapshot -> snapshot.at("/summary/total-data-files").asLong())
        .sum();
  }

  /** What the bucket's owner itself says, at once, to a share for the table's first revision. */
  private static @Nullable ErrorCode tryOldRevision(Story story, int bucket) {
    Share share =
        new Share(
                story.table.ref(),
                bucket,
                Stream.atHome("late", bucket),
                Place.ALONE,
                0,
                1,
                ByteBuffer.allocate(21))
            .on(new Basis(1, 0, Basis.Claim.NEW));
    Host owner = story.owner(bucket);
    Answer answer =
        story.await(then -> owner.loop().execute(() -> owner.node().writes().submit(share, then)));
    ErrorCode code = answer instanceof Answer.Refusal refusal ? refusal.code() : null;
    if (code == ErrorCode.UNAVAILABLE) {
      // An owner that no other node can reach is replaced, perhaps at this very moment.
      story.until(() -> story.owner(bucket) != owner);
      return tryOldRevision(story, bucket);
    }
    return code;
  }
}
