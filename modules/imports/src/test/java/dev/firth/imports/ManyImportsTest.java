package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Futures;
import dev.firth.store.Listed;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What calls cost with many parts or many imports, on a store that takes 50 to 200 ms. */
class ManyImportsTest {
  private static final int MOST_PARTS = 10_000;

  /** Clients give a call about this long before they try again. */
  private static final long PATIENCE_MS = 30_000;

  private final Jobs jobs = new Jobs();

  @BeforeEach
  void createTheTable() {
    jobs.create("");
  }

  @Test
  void theWorkersOfLargeImportsReadEachPartOnceBetweenThem() {
    List<String> ids = List.of("a", "b", "c");
    ids.forEach(this::planWithAllPartsButOne);
    TestNode cold = new TestNode(jobs.loop, jobs.store);
    cold.stop();

    for (int round = 0; round < 3; round++) {
      for (String id : ids) {
        List<JsonNode> answers =
            jobs.loop.await(
                Futures.map(Collections.nCopies(10, "GET " + id), call -> cold.start(call, "")));
        assertThat(answers).allMatch(status -> status.path("rows").asInt() == MOST_PARTS - 1);
      }
    }
    assertThat(cold.store.requests).isLessThan(ids.size() * MOST_PARTS + 1_500);

    jobs.work("a", MOST_PARTS - 1, "mon", "tue");
    assertThat(cold.ask("GET a").path("rows").asInt()).isEqualTo(MOST_PARTS + 1);
  }

  @Test
  void aYearOfLoadedFilesIsKnownSoonAfterARollback() {
    List<String> files = IntStream.range(0, 365).mapToObj(day -> "/" + day).toList();
    long beforeLast = 0;
    for (int day = 0; day < files.size(); day++) {
      beforeLast = jobs.node.table("GET").at("/metadata/current-snapshot-id").asLong();
      jobs.load("night" + day, "'new_files': true, 'inputs': ['/" + day + "']", "mon");
    }
    rollBackTo(beforeLast);
    TestNode cold = new TestNode(jobs.loop, jobs.store);
    long fromMs = jobs.loop.nowMs();

    JsonNode answer = cold.ask("POST fleet.history/loaded-files", Map.of("files", files));

    assertThat(answer.path("loaded").valueStream().map(JsonNode::asInt))
        .containsExactlyElementsOf(IntStream.range(0, 364).boxed().toList());
    assertThat(jobs.loop.nowMs() - fromMs).isLessThan(PATIENCE_MS);
  }

  @Test
  void aColdNodeListsImportsAtAPaceOfTheLongestListInAMinute() {
    int count = 1_000;
    for (int n = 0; n < count; n++) {
      jobs.load("i" + n, "'append': true");
    }
    TestNode cold = new TestNode(jobs.loop, jobs.store);
    long fromMs = jobs.loop.nowMs();

    assertThat(cold.ask("GET?limit=9999").path("imports")).hasSize(count);

    assertThat(jobs.loop.nowMs() - fromMs).isLessThan(60_000 * count / 9_999);
  }

  @Test
  @ExpectedToFail(
      value = "Only an import's outcome says which table it loaded",
      withExceptions = AssertionError.class)
  void aRollbackCostsNoRequestForEachImportOfOtherTables() {
    int others = 500;
    jobs.load("monday", "'new_files': true, 'inputs': ['/0']", "mon");
    long monday = jobs.node.table("GET").at("/metadata/current-snapshot-id").asLong();
    jobs.load("tuesday", "'new_files': true, 'inputs': ['/1']", "tue");
    for (int n = 0; n < others; n++) {
      Object schema = json(SchemaParser.toJson(Jobs.SCHEMA));
      jobs.node.ask("PUT other" + n, Map.of("table", "fleet.t" + n, "parts", 1, "schema", schema));
      jobs.node.ask("POST other" + n + "/abort");
    }
    rollBackTo(monday);
    TestNode cold = new TestNode(jobs.loop, jobs.store);
    cold.stop();

    cold.ask("POST fleet.history/loaded-files", Map.of("files", List.of("/0", "/1")));

    assertThat(cold.store.requests).as("requests").isLessThan(others / 2);
  }

  @Test
  void aListWaitsBehindNoneWhoseCallerHasGone() {
    int count = 3 * Listing.STATES;
    for (int n = 0; n < count; n++) {
      jobs.load("i" + n, "'append': true");
    }
    long fromMs = jobs.loop.nowMs();
    jobs.node.ask("GET?limit=9999");
    long aloneMs = jobs.loop.nowMs() - fromMs;
    AtomicBoolean gone = new AtomicBoolean();
    jobs.node.abandoned = gone::get;
    List<CompletableFuture<JsonNode>> givenUp =
        Stream.generate(() -> jobs.node.start("GET?limit=9999", "")).limit(10).toList();
    jobs.loop.advance(aloneMs / 2);
    gone.set(true);
    jobs.node.abandoned = () -> false;

    JsonNode answer = jobs.node.ask("GET?limit=9999");

    assertThat(answer.path("imports")).hasSize(count);
    assertThat(givenUp).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  @ExpectedToFail(
      value = "Each commit starts again if another has changed the record of loaded files",
      withExceptions = AssertionError.class)
  void theJobsOfABackfillCommitTogether() {
    List<String> ids = IntStream.range(0, 120).mapToObj(day -> "day" + day).toList();
    ids.forEach(id -> jobs.prepare(id, "'new_files': true, 'inputs': ['/" + id + "']", "mon"));

    List<CompletableFuture<JsonNode>> commits =
        ids.stream().map(id -> jobs.node.start("POST " + id + "/commit", "")).toList();
    jobs.loop.advance(PATIENCE_MS);

    assertThat(commits).allMatch(commit -> commit.state() == Future.State.SUCCESS);
  }

  private void rollBackTo(long snapshot) {
    String move =
        "{'requirements': [], 'updates': [{'action': 'set-snapshot-ref', 'ref-name': 'main', 'type': 'branch', 'snapshot-id': %d}]}";
    jobs.node.catalog("POST", "/fleet/tables/history", json(move.formatted(snapshot)));
  }

  /** Its parts' records are copies of the first's, which is all that a status reads. */
  private void planWithAllPartsButOne(String id) {
    jobs.node.ask("PUT " + id, Map.of("table", "fleet.history", "parts", MOST_PARTS));
    jobs.work(id, 0, "mon");
    String nonce = jobs.loop.await(new Records(jobs.node.storage).plan(id)).nonce();
    String folder = "imports/parts/" + nonce + "/";
    Listed first = jobs.store.list(folder, "").join().getFirst();
    byte[] record = jobs.store.get(first.key()).join().orElseThrow().bytes();
    for (int part = 1; part < MOST_PARTS - 1; part++) {
      jobs.store.put(folder + part, Unpooled.wrappedBuffer(record)).join();
    }
  }
}
