package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.LatestChecker;
import dev.firth.sim.check.RowTraces;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Nemesis;
import dev.firth.sim.faults.Nemesis.Trouble;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Api;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each key's latest row is kept while nodes fail. Every version is compared with its source. */
@Tag("slow")
class LatestRowsStoriesTest {
  private static final String TABLE = "namespaces/fleet/tables/frames";
  private static final long GRACE_MS = 4_000;

  private Story story;
  private LatestChecker checker;
  private List<Stream> streams;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("firth.sim.latest", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVersionEqualsAQueryOfItsSourceThroughAnyTrouble(long seed) {
    begin(seed);
    Nemesis nemesis = new Nemesis(story.rig);
    for (Trouble trouble : nemesis.drawKinds()) {
      nemesis.cause(trouble, 6_000);
      new Admin(story.rig.clients()).changeSchema(Story.TABLE);
      story.writeFor(streams, 8_000);
    }

    end();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"LOST_REPLY", "LANDS_LATE", "CRASH_AFTER", "CRASH_AND_LANDS_LATE", "PAUSE_AFTER"})
  void anErasedRowLeavesBothTablesThoughAnUploadOfItGoesWrong(Mishap mishap) {
    begin(1);
    List<Request> hit = new ArrayList<>();
    Write doomed = story.write(streams.getFirst());
    doomed.mayBeErased();
    RowTraces traces = new RowTraces(List.of(doomed));
    story.until(() -> traces.in(story.rig.store()).toString().contains(".latest"));
    story.faults.trap(
        r -> r.writes() && r.key().endsWith(".latest-0.parquet") && hit.add(r), mishap, 8_000);
    story.write(streams.getLast());
    story.until(() -> !hit.isEmpty());

    String where =
        "{\"where\": [\"value>=%d\", \"value<=%d\"]}"
            .formatted(doomed.value(0), doomed.value(doomed.rowCount() - 1));
    assertThat(erasure("PUT", where).ok()).isTrue();
    for (int second = 0;
        !erasure("GET", "").body().path("state").asText().equals("erased");
        second++) {
      assertThat(second).isLessThan(300);
      story.writeFor(List.of(streams.getLast()), 1_000);
    }

    assertThat(traces.in(story.rig.store())).isEmpty();
    doomed.wasErased();
    end();
  }

  @Stories
  void aReaderGetsARowWithin15SecondsThoughTheirNodeHasDied(long seed) {
    begin(seed, 3_600_000);
    assertThat(catalog("GET", TABLE + "__latest", "").ok()).isTrue();
    Host tender =
        story.rig.running().stream()
            .filter(host -> host.node().membership().tends(Story.TABLE.toString()))
            .findAny()
            .orElseThrow();
    long writtenMs = story.world.wallMs();
    story.write(streams.getFirst());

    story.faults.crash(tender, Story.FOREVER);

    String through = "/metadata/snapshots/0/summary/firth.complete-through-ms";
    while (catalog("GET", TABLE + "__latest", "").body().at(through).asLong() < writtenMs) {
      assertThat(story.world.wallMs() - writtenMs).isLessThan(15_000);
      story.writeFor(streams, 500);
    }
  }

  @Stories
  void theyGoWithTheirSource(long seed) {
    begin(seed);
    story.stopReaders();
    story.until(story.write(streams.getFirst())::visible);

    assertThat(catalog("DELETE", TABLE + "?purgeRequested=true", "").ok()).isTrue();

    assertThat(catalog("GET", TABLE + "__latest", "").status()).isEqualTo(404);
    story.until(() -> story.rig.store().keysUnder("tables/").isEmpty());
  }

  private void begin(long seed) {
    begin(seed, GRACE_MS);
  }

  private void begin(long seed, long graceMs) {
    story = new Story(seed, 2, graceMs);
    checker = new LatestChecker(story.world, story.rig.store(), Story.TABLE);
    String change =
        """
        {"requirements": [],
         "updates": [{"action": "set-properties", "updates": {"firth.latest-by": "value"}}]}""";
    assertThat(catalog("POST", TABLE, change).ok()).isTrue();
    streams = List.of(story.stream(0), story.stream(1));
    story.writeFor(streams, 5_000);
  }

  private void end() {
    story.end();
    story.until(checker::areCurrent);
    assertThat(checker.versions()).isGreaterThan(1);
    assertThat(catalog("GET", TABLE + "__latest", "").ok()).isTrue();
    story.until(
        () ->
            story.rig.store().keysUnder("tables/").stream()
                    .filter(key -> key.endsWith(".latest.list.avro"))
                    .count()
                == 1);
  }

  private Api.Reply catalog(String method, String path, String body) {
    return story.await(then -> story.rig.clients().api().catalog(method, path, body, then));
  }

  private Api.Reply erasure(String method, String body) {
    return story.await(
        then -> story.rig.clients().api().erasures(method, "fleet.frames/e", body, then));
  }
}
