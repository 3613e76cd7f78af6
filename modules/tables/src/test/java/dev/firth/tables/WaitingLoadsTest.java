package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.Marks;
import dev.firth.tables.iceberg.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Loads that wait for the next version. Node 0 commits, and the reader asks node 2. */
final class WaitingLoadsTest {
  private static final String HEAD = Keys.head(TestCluster.EVENTS);
  private static final String MARK = Marks.PREFIX + HEAD;

  /** A poll, a read of the head, a mark and a metadata file. */
  private static final long SOON_MS = 1_000;

  private final TestCluster cluster = new TestCluster(1, 3);
  private final StreamTable table = cluster.create(1);
  private final List<String> reads = new ArrayList<>();
  private long rows;
  private boolean gone;
  private String etag;

  WaitingLoadsTest() {
    commitOn(0);
    cluster.loop.advance(SOON_MS);
    etag = cluster.node(2).load(Map.of()).headers().get("ETag");
    cluster.store.onRead = reads::add;
  }

  @Test
  void eachVersionCostsOneReadOfTheHeadOneOfItsMarkAndNoPut() {
    for (int version = 0; version < 10; version++) {
      reads.clear();
      long puts = cluster.store.puts;
      CompletableFuture<ApiResponse> load = waitFor(30);
      cluster.loop.advance(3_000);
      assertThat(load).isNotDone();

      commitOn(0);

      assertAnsweredSoon(load, 200);
      assertThat(reads).containsExactlyInAnyOrder(HEAD, MARK);
      assertThat(cluster.store.puts - puts).as("the committer's own puts").isEqualTo(5);
      etag = load.join().headers().get("ETag");
    }
    assertThat(cluster.count("metadata_written_on_load")).as("only the first load's").isOne();
  }

  @Test
  void aVersionIsNotServedBeforeItsMarkIsRaised() {
    CompletableFuture<ApiResponse> load = waitFor(30);
    CompletableFuture<Void> raise = new CompletableFuture<>();
    cluster.loop.advance(1_000);
    cluster.store.beforePut = key -> key.equals(MARK) ? raise : Futures.done();

    commitOn(0);
    cluster.loop.advance(8_000);

    assertThat(load).isNotDone();
    raise.complete(null);
    assertAnsweredSoon(load, 200);
  }

  @Test
  void aWaitNeverGivesAVersionThatHadBeenReplacedBeforeItBegan() {
    commitOn(0);
    cluster.node(2).load(Map.of());
    cluster.linksCut = true;
    commitOn(1);

    CompletableFuture<ApiResponse> load = waitFor(30);

    assertAnsweredSoon(load, 200);
    assertThat(
            Json.read(load.join().body(), JsonNode.class)
                .at("/metadata/last-sequence-number")
                .asLong())
        .isEqualTo(rows);
  }

  @Test
  void anIdleTableIsSeldomReadAndAnswersWhenTheTimeIsUp() {
    CompletableFuture<ApiResponse> load = waitFor(20);

    cluster.loop.advance(19_900);
    assertThat(load).isNotDone();
    cluster.loop.advance(500);

    assertThat(load.getNow(null).status()).isEqualTo(304);
    assertThat(reads).filteredOn(HEAD::equals).hasSize(5);
  }

  @Test
  void aReaderThatIsBehindDoesNotWait() {
    commitOn(0);

    assertAnsweredSoon(waitFor(30), 200);
  }

  @Test
  void aPausedCommitterDoesNotHideItsHeirsVersion() {
    CompletableFuture<ApiResponse> load = waitFor(30);
    cluster.loop.advance(100);
    cluster.node(0).paused = true;
    cluster.loop.advance(3_200);

    commitOn(1);

    assertAnsweredSoon(load, 200);
  }

  @Test
  void norDoesOneThatHasHandedItsBucketsOver() {
    CompletableFuture<ApiResponse> load = waitFor(30);
    cluster.loop.advance(100);

    commitOn(1);

    assertAnsweredSoon(load, 200);
  }

  @Test
  void aDropEndsTheWait() {
    CompletableFuture<ApiResponse> load = waitFor(30);

    cluster.node(1).call("DELETE", "v1/namespaces/fleet/tables/events", "");

    assertAnsweredSoon(load, 404);
  }

  @Test
  void aWaitEndsOnceItsClientHasGone() {
    CompletableFuture<ApiResponse> load = waitFor(30);
    cluster.loop.advance(1_000);

    gone = true;

    assertAnsweredSoon(load, 304);
  }

  @Test
  void aWriterWaitsForItsOwnRow() {
    CompletableFuture<?> visible =
        cluster.node(2).tables.awaitRow(TestCluster.EVENTS, 0, rows + 1, 30_000, () -> false);

    commitOn(0);
    cluster.loop.advance(SOON_MS);
    assertThat(visible).isNotDone();
    commitOn(0);
    cluster.loop.advance(SOON_MS);

    assertThat(visible).isCompleted();
  }

  private void assertAnsweredSoon(CompletableFuture<ApiResponse> load, int status) {
    cluster.loop.advance(SOON_MS);
    assertThat(load).isCompletedWithValueMatching(answer -> answer.status() == status);
  }

  private void commitOn(int node) {
    cluster.commit(node, table, cluster.flush(table, 0, rows, ++rows));
  }

  private CompletableFuture<ApiResponse> waitFor(int seconds) {
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "events");
    Map<String, String> headers = Map.of("if-none-match", etag, "prefer", "wait=" + seconds);
    return cluster
        .node(2)
        .tables
        .catalog()
        .handle(
            new ApiRequest("GET", path, Map.of(), headers, new byte[0], Access.OPEN, () -> gone));
  }
}
