package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of the imports and the runs of {@code firth write} that want a file, exactly one gets it. */
class ClaimsTest {
  private static final String COMMIT = "POST night/commit";

  private final Jobs jobs = new Jobs();
  private final TestNode other = new TestNode(jobs.loop, jobs.store);

  @BeforeEach
  void planTheImport() {
    jobs.create(", 'properties': {'firth.bucket-key': 'day'}");
    jobs.prepare("night", "'inputs': [{'uri': '/log', 'size': 5, 'aliases': ['log']}]", "mon");
  }

  /**
   * The writes to each kind of object are held up in turn, while the rival runs on another node.
   */
  @ParameterizedTest
  @ValueSource(strings = {"_claims", "_loaded/", "catalog/tables/"})
  void aWriteDuringACommitStopsItOrIsStopped(String held) {
    CompletableFuture<Void> pause = hold(held);
    CompletableFuture<JsonNode> commit = jobs.node.start(COMMIT, "");
    jobs.loop.advance(4_000);
    CompletableFuture<JsonNode> write = claim(other, "log", "rows");
    resume(pause);

    assertThat(hasWon(write)).isNotEqualTo(commit.state() == Future.State.SUCCESS);
    assertThat(hasWon(settled(claim(other, "log", "rows")))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"_claims", "_sent/"})
  void aCommitDuringAWriteStopsItOrIsStopped(String held) {
    CompletableFuture<Void> pause = hold(held);
    CompletableFuture<JsonNode> write = claim(jobs.node, "log", "rows");
    jobs.loop.advance(4_000);
    CompletableFuture<JsonNode> commit = other.start(COMMIT, "");
    resume(pause);

    assertThat(hasWon(write)).isNotEqualTo(commit.state() == Future.State.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_claims", "_sent/"})
  void ofManyWritesOneWinsEachFileAndOnlyItsAliasesAreNoted(String held) {
    CompletableFuture<Void> pause = hold(held);
    List<CompletableFuture<JsonNode>> writes = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      writes.add(claim(i % 2 == 0 ? jobs.node : other, "file" + i % 5, "run" + i));
      jobs.loop.advance(10);
    }
    resume(pause);

    List<Integer> winners =
        IntStream.range(0, 40).filter(i -> hasWon(writes.get(i))).boxed().toList();
    assertThat(winners).map(i -> i % 5).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
    assertThat(IntStream.range(0, 40).filter(i -> had("run" + i))).isEqualTo(winners);
  }

  @Test
  void aClaimCountsWholeThoughItsNodeStopsBeforeTheNotes() {
    var _ = hold("_sent/");
    var _ = claim(jobs.node, "one", "rows");
    jobs.loop.advance(4_000);
    assertThat(jobs.keys(".*/_sent/.*")).isEmpty();
    assertThat(had("rows")).isTrue();

    assertThat(hasWon(settled(claim(other, "two", "more")))).isTrue();

    assertThat(had("rows")).isTrue();
    assertThat(jobs.keys(".*/_sent/.*")).hasSize(4);
  }

  @Test
  void anImportThatStopsInItsCommitHoldsOnlyItsOwnFilesUntilItIsAborted() {
    var _ = hold("_loaded/");
    var _ = jobs.node.start(COMMIT, "");
    jobs.loop.advance(4_000);

    assertThat(hasWon(settled(claim(other, "another", "rows")))).isTrue();
    Jobs.refused(() -> settled(claim(other, "log", "rows")).join(), "Import night has begun");

    other.ask("POST night/abort");
    assertThat(hasWon(settled(claim(other, "log", "rows")))).isTrue();
  }

  private CompletableFuture<Void> hold(String kind) {
    String uuid = jobs.node.table("GET").path("metadata").path("table-uuid").asText();
    return jobs.node.store.holdWrites(kind.startsWith("_") ? "records/" + uuid + "/" + kind : kind);
  }

  private void resume(CompletableFuture<Void> pause) {
    jobs.loop.advance(4_000);
    pause.complete(null);
    jobs.loop.advance(30_000);
  }

  private CompletableFuture<JsonNode> settled(CompletableFuture<JsonNode> call) {
    jobs.loop.advance(4_000);
    assertThat(call).isDone();
    return call;
  }

  private static CompletableFuture<JsonNode> claim(TestNode node, String own, String shared) {
    String body = "{'aliases': [], 'claim': {'aliases': ['%s'], 'shared_aliases': ['%s']}}";
    return node.start("POST fleet.history/sent-files", json(body.formatted(own, shared)));
  }

  private static boolean hasWon(CompletableFuture<JsonNode> claim) {
    return claim.state() == Future.State.SUCCESS && claim.join().path("won").asBoolean();
  }

  private boolean had(String alias) {
    JsonNode asked = json("{'aliases': ['" + alias + "']}");
    return !other.ask("POST fleet.history/find-sent-files", asked).path("aliases").isEmpty();
  }
}
