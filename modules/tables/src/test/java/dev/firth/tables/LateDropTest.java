package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.iceberg.Keys;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A drop or a commit arrives when its sender has moved on. */
final class LateDropTest {
  private static final String EVENTS = "v1/namespaces/fleet/tables/events";

  private final TestCluster cluster = new TestCluster(1, 2);

  @Test
  void aDropThatNamesItsTableCanBeRepeatedAndSparesTheNext() {
    Map<String, String> old =
        Map.of("tableUuid", cluster.create(1).ref().uuid().toString(), "purgeRequested", "true");
    assertThat(drop(cluster.node(0), old, false).status()).isEqualTo(204);
    cluster.create(1);

    assertThat(drop(cluster.node(1), old, false).status()).isEqualTo(204);
    assertThat(
            drop(cluster.node(1), Map.of("tableUuid", new UUID(1, 2).toString()), false).status())
        .isEqualTo(404);
    assertThat(drop(cluster.node(1), Map.of("tableUuid", "events"), false).status()).isEqualTo(400);
    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(200);
  }

  /** Without a purge the head keeps no trace of the old table, and so cannot answer for it. */
  @Test
  void soDoesOneThatLeavesTheFiles() {
    Map<String, String> old = Map.of("tableUuid", cluster.create(1).ref().uuid().toString());
    assertThat(drop(cluster.node(0), old, false).status()).isEqualTo(204);
    assertThat(drop(cluster.node(1), old, false).status()).isEqualTo(204);
    cluster.create(1);

    assertThat(drop(cluster.node(1), old, false).status()).isEqualTo(404);
    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(200);
  }

  @Test
  void aDropByNameWhoseClientHasHungUpIsNotMade() {
    cluster.create(1);

    assertThat(drop(cluster.node(0), Map.of(), true).status()).isEqualTo(503);
    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(200);
  }

  @Test
  void aDropThatNamesItsTableIsNotMadeOnceItsClientHasHungUp() {
    Map<String, String> query = Map.of("tableUuid", cluster.create(1).ref().uuid().toString());

    assertThat(drop(cluster.node(0), query, true).status()).isEqualTo(503);
    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(200);
  }

  @Test
  void aCommitWhoseClientHasHungUpIsNotMade() {
    cluster.create(1);
    Object update = Map.of("action", "set-properties", "updates", Map.of("late", "yes"));
    byte[] body = Json.write(Map.of("requirements", List.of(), "updates", List.of(update)));
    List<String> path = List.of(EVENTS.split("/"));

    ApiResponse answer =
        cluster
            .node(0)
            .handle(
                new ApiRequest("POST", path, Map.of(), Map.of(), body, Access.OPEN, () -> true));

    assertThat(answer.status()).isEqualTo(409);
    assertThat(cluster.read().properties()).doesNotContainKey("late");
  }

  @Test
  void aNodeThatWasReplacedWhileItsClocksStoodStillChangesNothing() {
    cluster.create(1);
    cluster
        .node(0)
        .call("POST", "v1/namespaces/fleet/tables", TestCluster.creation("plain", Map.of()));
    Object update = Map.of("action", "set-properties", "updates", Map.of("late", "yes"));
    Object move =
        Map.of(
            "source", Map.of("namespace", List.of("fleet"), "name", "plain"),
            "destination", Map.of("namespace", List.of("fleet"), "name", "other"));
    TestNode woken = cluster.node(1);
    cluster.frozen.add(woken.incarnation());

    assertThat(woken.call("POST", "v1/tables/rename", move).status()).isEqualTo(503);
    assertThat(
            woken
                .call("POST", EVENTS, Map.of("requirements", List.of(), "updates", List.of(update)))
                .status())
        .isEqualTo(500);
    assertThat(drop(woken, Map.of(), false).status()).isEqualTo(503);
    assertThat(cluster.read().properties()).doesNotContainKey("late");
  }

  @Test
  void aDropsMetadataFileSortsAfterAnyThatALostSwapMayHaveLeft() {
    String folder = Keys.meta(cluster.create(1).ref().uuid());
    long before = Keys.deadline(cluster.store.keys(folder).getLast());

    assertThat(drop(cluster.node(0), Map.of(), false).status()).isEqualTo(204);

    assertThat(cluster.store.keys(folder))
        .anyMatch(key -> key.endsWith(Keys.METADATA) && Keys.deadline(key) > before);
  }

  private static ApiResponse drop(TestNode node, Map<String, String> query, boolean hungUp) {
    return node.handle(
        new ApiRequest(
            "DELETE",
            List.of(EVENTS.split("/")),
            query,
            Map.of(),
            new byte[0],
            Access.OPEN,
            () -> hungUp));
  }
}
