package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.sim.check.RowTraces;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.load.Api;
import dev.firth.sim.load.Follower;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.tables.Owners;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rows are erased from a table that takes streams and is compacted, while nodes fail. */
@Tag("slow")
class ErasureStoriesTest {
  private static final String PATH = "fleet.frames/e";
  private static final long GRACE_MS = 4_000;

  private Story story;
  private List<Stream> streams;
  private RowTraces traces;
  private List<Write> doomed;

  @ParameterizedTest
  @CsvSource({
    "1, starting, _erasures/, CRASH_AND_LANDS_LATE",
    "2, rewriting, .parquet, CRASH_AFTER",
    "3, rewriting, .parquet, PAUSE_AFTER",
    "4, rewriting, .manifest.avro, PAUSE_AFTER",
    "5, expiring, .list.avro, CRASH_AFTER",
    "6, deleting, _erasures/, LOST_REPLY",
    "7, deleting, .trash, CRASH_AFTER"
  })
  void anErasureOutlivesAFailureOfItsNode(long seed, String state, String key, Mishap mishap) {
    begin(seed);
    List<Request> hit = new ArrayList<>();
    story.faults.trap(
        r ->
            r.writes()
                && r.key().contains(key)
                && storedState().equals(state)
                && tends(r.from())
                && hit.add(r),
        mishap,
        8_000);

    erase();

    assertThat(hit).isNotEmpty();
  }

  @Test
  void anErasureEndsThoughAnotherTableCannotCommit() {
    begin(1);
    Stream other = story.another("other");
    story.until(story.write(other)::visible);
    story.faults.cutFromStore(
        r -> r.writes() && r.key().equals("catalog/tables/fleet/other"), false, Story.FOREVER);
    story.write(other);

    assertThat(call("PUT", condition()).ok()).isTrue();
    story.world.runUntil(() -> storedState().equals("erased"), 300_000);

    assertThat(storedState()).isEqualTo("erased");
  }

  /** The segment has only rows that are not erased. */
  @Test
  @ExpectedToFail(
      value = "A segment with any of the table's rows is awaited, and the other table keeps it",
      withExceptions = AssertionError.class)
  void soDoesOneWhoseTableSharesASegmentWithThatOne() {
    begin(1);
    Stream other = story.another("other");
    story.until(story.write(other)::visible);
    Host shared =
        story.rig.running().stream()
            .filter(h -> ownsPartOf(h, "fleet.other"))
            .findAny()
            .orElseThrow();
    if (story.owner(0) != shared) {
      story.move(0, shared);
    }
    story.faults.cutFromStore(
        r -> r.writes() && r.key().equals("catalog/tables/fleet/other"), false, Story.FOREVER);
    for (int round = 0; round < 10; round++) {
      story.send(other);
      story.send(streams.getFirst());
      story.world.run(200);
    }

    assertThat(call("PUT", condition()).ok()).isTrue();
    story.world.runUntil(() -> storedState().equals("erased"), 300_000);

    assertThat(storedState()).isEqualTo("erased");
  }

  @Stories
  void rowsThatOnlyADeadOwnersLogHasAreErased(long seed) {
    begin(seed);
    assertThat(traces.in(story.rig.store())).isNotEmpty().allMatch(key -> key.startsWith("logs/"));
    story.faults.crash(story.owner(0), 5_000);
    story.faults.noise(0.02, 500, 20_000);

    erase();
  }

  @Stories
  void soAreThoseOfASegmentThatLandsAgainAfterItWasTrimmed(long seed) {
    begin(seed);
    String key = Damages.lastSegmentWith(story, doomed.getFirst());
    Runnable landAgain = story.rig.store().backUp(key);
    story.until(() -> story.rig.store().peek(key) == null);
    story.world.run(3_000);
    landAgain.run();

    assertErasureEndsWithin(120_000);
  }

  @Test
  void aLetterToADeadNodeThatIsDatedAheadHoldsNoErasureUp() {
    begin(1);
    story.rig.checks().storeClockIsWrong(Story.DAY_MS);
    story.rig.store().plant("letters/dead/sender.0000000000000000", new byte[8]);
    story.rig.store().setStamps(ms -> ms - Story.DAY_MS);
    story.rig.running().forEach(host -> host.setWallError(-Story.DAY_MS));

    assertErasureEndsWithin(300_000);
  }

  @Stories
  void fillersAheadOfAnIdleLogHoldNoErasureUp(long seed) {
    begin(seed);
    story.faults.delay(
        r -> r.key().startsWith("logs/") && (r.key().hashCode() * 0x9E3779B1) >>> 29 == 0,
        1_400,
        2_400,
        20_000);
    story.writeFor(streams, 20_000);

    assertErasureEndsWithin(120_000);
    assertThat(story.rig.store().keysUnder("logs/")).as("fillers").isNotEmpty();
  }

  /** The dead node stays on the roster until the sweep retires it, and hashing may give it that. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aNodeWithADamagedRecordIsGivenUpAndKeepsNoDuty(long seed) {
    story = new Story(seed, 1, GRACE_MS);
    story.stopReaders();
    Damages.besideOnOneNode(story);
    String dead = story.rig.running().getFirst().node().status().self().id();
    Damages.dieWithAWriteInTheLog(story);
    story.world.run(500);
    Damages.change(story, "nodes/" + dead, "LIVE", "LIFE");
    story.rig.checks().recordIsCorrupt(dead);
    story.rig.start("node-3");
    story.until(() -> !Damages.damage(story).isEmpty());
    story.world.run(Damages.A_WHILE_MS);
    Owners survivor = (Owners) story.rig.running().getFirst().node().membership();
    assertThat(IntStream.range(0, 64)).allMatch(duty -> survivor.tends("duty-" + duty));

    for (String table : List.of("frames", "other")) {
      String path = "namespaces/fleet/tables/" + table + "?purgeRequested=true";
      Api.Reply dropped =
          story.await(then -> story.rig.clients().api().catalog("DELETE", path, "", then));
      assertThat(dropped.ok()).isTrue();
    }
    Write kept = story.write(story.another("frames"));
    kept.mayBeErased();
    assertThat(call("PUT", "{\"where\": [\"value>=0\"]}").ok()).isTrue();
    for (int second = 0;
        !call("GET", "").body().path("state").asText().equals("erased");
        second++) {
      assertThat(second).isLessThan(300);
      story.world.run(1_000);
    }

    assertThat(new RowTraces(List.of(kept)).in(story.rig.store())).isEmpty();
    assertThat(story.rig.store().keysUnder("logs/" + dead)).as("only its seal").hasSize(1);
    assertThat(Damages.damage(story)).isEmpty();
  }

  private void assertErasureEndsWithin(long ms) {
    story.stopReaders();
    assertThat(call("PUT", condition()).ok()).isTrue();
    for (long waitedMs = 0; !storedState().equals("erased"); waitedMs += 5_000) {
      assertThat(waitedMs)
          .as("%s, with %s", storedState(), story.rig.store().keysUnder("logs/"))
          .isLessThan(ms);
      story.world.run(5_000);
    }
    assertThat(traces.in(story.rig.store())).isEmpty();
  }

  /** Leaves some acknowledged writes, between others, in the log of the first bucket's owner. */
  private void begin(long seed) {
    begin(seed, () -> {});
  }

  private void begin(long seed, Runnable beforeWrites) {
    story = new Story(seed + Long.getLong("firth.sim.shift", 0), 2, GRACE_MS);
    beforeWrites.run();
    streams = List.of(story.stream(0), story.stream(1));
    streams.forEach(story::write);
    story.faults.hold(r -> r.writes() && r.key().endsWith(".parquet"), 2_000);
    doomed = IntStream.range(0, 3).mapToObj(_ -> story.send(streams.getFirst())).toList();
    doomed.forEach(Write::mayBeErased);
    story.until(() -> doomed.stream().allMatch(Write::acknowledged));
    traces = new RowTraces(doomed);
  }

  private void keepHistory() {
    String path = "namespaces/fleet/tables/frames";
    String change =
        """
        {"requirements": [], "updates": [{"action": "remove-properties",
         "removals": ["history.expire.max-snapshot-age-ms"]}]}""";
    Api.Reply reply =
        story.await(then -> story.rig.clients().api().catalog("POST", path, change, then));
    assertThat(reply.ok()).isTrue();
  }

  private String condition() {
    Write last = doomed.getLast();
    return "{\"where\": [\"value>=%d\", \"value<=%d\"]}"
        .formatted(doomed.getFirst().value(0), last.value(last.rowCount() - 1));
  }

  @Stories
  void rowsThatAMoveHasLeftInALogAreErased(long seed) {
    begin(seed);
    Host from = story.owner(0);
    story.move(0, story.rig.running().stream().filter(h -> h != from).findFirst().orElseThrow());
    assertThat(story.bucketRecord(0).tails()).isNotEmpty();

    erase();
  }

  @Stories
  void followersGetAllOtherRowsFromBeforeAnErasure(long seed) {
    begin(seed, this::keepHistory);
    Follower throughout = new Follower(story.rig.clients(), Story.TABLE, () -> false);
    story.faults.crash(story.owner(0), 5_000);
    story.faults.noise(0.02, 500, 20_000);

    eraseBesideStreams();

    Follower fromTheStart = new Follower(story.rig.clients(), Story.TABLE, () -> false);
    story.faults.crash(story.owner(1), 5_000);
    story.world.run(20_000);
    throughout.hurry();
    fromTheStart.hurry();
    story.until(() -> throughout.caughtUp() && fromTheStart.caughtUp());
    story.end();
  }

  private void erase() {
    eraseBesideStreams();
    story.end();
    assertThat(traces.in(story.rig.store())).isEmpty();
  }

  private void eraseBesideStreams() {
    assertThat(call("PUT", condition()).ok()).isTrue();
    boolean seenInFile = false;
    for (int second = 0; !storedState().equals("erased"); second++) {
      assertThat(second).as(storedState()).isLessThan(300);
      seenInFile = seenInFile || traces.in(story.rig.store()).toString().contains(".parquet");
      streams.stream().filter(stream -> !stream.full()).forEach(story::send);
      story.world.runUntil(() -> storedState().equals("erased"), 1_000);
    }

    assertThat(traces.in(story.rig.store())).isEmpty();
    assertThat(seenInFile).isTrue();
    assertThat(call("GET", "").body().path("rows").asInt())
        .isEqualTo(doomed.stream().mapToInt(Write::rowCount).sum());
    doomed.forEach(Write::wasErased);
  }

  private Api.Reply call(String method, String body) {
    return story.await(then -> story.rig.clients().api().erasures(method, PATH, body, then));
  }

  private String storedState() {
    byte[] record = story.rig.store().peek("records/" + story.table.ref().uuid() + "/_erasures/e");
    return record == null
        ? ""
        : Json.read(record, JsonNode.class).at("/stage/state").asText().toLowerCase(Locale.ROOT);
  }

  private static boolean ownsPartOf(Host host, String table) {
    return host.node().status().tables().stream()
        .anyMatch(one -> one.name().equals(table) && !one.owned().isEmpty());
  }

  private static boolean tends(Host host) {
    return ((Owners) host.node().membership()).tends(Story.TABLE.toString());
  }
}
