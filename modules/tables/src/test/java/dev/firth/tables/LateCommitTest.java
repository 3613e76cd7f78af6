package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A commit or a create is still on its way when its sender has moved on. */
final class LateCommitTest {
  private static final String TABLES = "v1/namespaces/fleet/tables";
  private static final String EVENTS = TABLES + "/events";

  private final TestCluster cluster = new TestCluster(1, 2);
  private boolean hungUp;

  @Test
  void aCommitThatANodeHadBegunNeverUndoesALaterOne() {
    var first = giveUpACommitOnItsWay();

    assertThat(cluster.committer().call("POST", EVENTS, set("a", "later")).status()).isEqualTo(200);
    deliverWhatWasHeld();

    assertThat(cluster.loop.await(first).status()).isEqualTo(409);
    assertThat(cluster.read().properties()).containsEntry("a", "later");
  }

  @Test
  @ExpectedToFail(
      value = "Nothing tells the committer that the client has gone",
      withExceptions = AssertionError.class)
  void aCommitThatWasGivenUpIsNotMadeThoughNoOtherFollows() {
    var first = giveUpACommitOnItsWay();

    deliverWhatWasHeld();
    cluster.loop.await(first);

    assertThat(cluster.read().properties()).doesNotContainKey("a");
  }

  private CompletableFuture<ApiResponse> giveUpACommitOnItsWay() {
    StreamTable table = cluster.create(1);
    cluster.commit(0, table, cluster.flush(table, 0, 0, 1));
    TestNode sender = cluster.node(1 - cluster.nodes.indexOf(cluster.committer()));
    cluster.linksCut = true;
    var first =
        sender.tables.catalog().handle(post(EVENTS, Map.of(), set("a", "first"), () -> hungUp));
    while (cluster.held.isEmpty()) {
      cluster.loop.advance(10);
    }
    hungUp = true;
    return first;
  }

  private void deliverWhatWasHeld() {
    for (Supplier<?> call : List.copyOf(cluster.held)) {
      var _ = call.get();
    }
  }

  @Test
  void commitsThatRaceAreAllMadeWhileTheirSendersWait() {
    cluster.create(1);

    long startMs = cluster.loop.nowMs();
    List<CompletableFuture<ApiResponse>> all =
        IntStream.range(0, 32)
            .mapToObj(
                i ->
                    cluster
                        .node(i % 2)
                        .tables
                        .catalog()
                        .handle(post(EVENTS, Map.of(), set("p" + i, "yes"), () -> false)))
            .toList();

    assertThat(all).allMatch(answer -> cluster.loop.await(answer).status() == 200);
    assertThat(cluster.read().properties().keySet())
        .filteredOn(key -> key.matches("p[0-9]+"))
        .hasSize(32);
    assertThat(cluster.loop.nowMs() - startMs).as("they share swaps").isLessThan(4_000);
  }

  @Test
  void aCommitThatIsSentAgainUnderItsIdChangesNothing() {
    cluster.create(1);
    Map<String, String> id = Map.of("commitId", new UUID(1, 2).toString());
    cluster.node(0).handle(post(EVENTS, id, set("a", "first"), () -> false));
    cluster.node(0).call("POST", EVENTS, set("a", "later"));

    ApiResponse again = cluster.node(1).handle(post(EVENTS, id, set("a", "first"), () -> false));

    assertThat(again.status()).isEqualTo(200);
    assertThat(cluster.read().properties()).containsEntry("a", "later");
  }

  @Test
  void aCreateOrAChangeOfANamespaceWhoseClientHasHungUpIsNotMade() {
    cluster.node(0).call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet")));
    Map<String, Object> calls =
        Map.of(
            TABLES,
            TestCluster.creation("events", Map.of()),
            "v1/namespaces",
            Map.of("namespace", List.of("late")),
            "v1/namespaces/fleet/properties",
            Map.of("updates", Map.of("late", "yes")));

    calls.forEach(
        (path, body) ->
            assertThat(cluster.node(0).handle(post(path, Map.of(), body, () -> true)).status())
                .as(path)
                .isEqualTo(503));

    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(404);
    assertThat(cluster.node(0).call("GET", "v1/namespaces/late", "").status()).isEqualTo(404);
    assertThat(cluster.node(0).call("GET", "v1/namespaces/fleet", "").body())
        .asString()
        .doesNotContain("late");
  }

  private static Object set(String key, String value) {
    Object update = Map.of("action", "set-properties", "updates", Map.of(key, value));
    return Map.of("requirements", List.of(), "updates", List.of(update));
  }

  private static ApiRequest post(
      String path, Map<String, String> query, Object body, BooleanSupplier abandoned) {
    return new ApiRequest(
        "POST",
        List.of(path.split("/")),
        query,
        Map.of(),
        Json.write(body),
        Access.OPEN,
        abandoned);
  }
}
