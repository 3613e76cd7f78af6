package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.tables.iceberg.Keys;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;

/** A change that is sent again under its key succeeds, and is made once. */
class IdempotencyKeyTest extends HistoryFixture {
  private static final String FLEET = "v1/namespaces/fleet";
  private static final String TABLES = FLEET + "/tables";
  private static final String EVENTS = TABLES + "/events";

  private boolean hungUp;

  @Test
  void icebergsClientRepeatsACommitWhoseAnswerWasLost() {
    table = cluster.create(1, FEW_RECENT);
    stream(1);
    DataFile file = newFile();
    server.afterLostAnswer = () -> otherCommits(40);

    engine().newAppend().appendFile(file).commit();
    engine().updateProperties().set("other", "mine").commit();

    assertThat(TestCluster.uris(TestCluster.files(cluster.read().newScan())))
        .containsOnlyOnce(file.location());
    assertThat(cluster.read().properties()).containsEntry("other", "39");
  }

  @Test
  void repeatedCreatesAndDropsLeaveLaterTablesAlone() {
    cluster.node(0).call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet")));
    ApiRequest create = keyed("POST", TABLES, TestCluster.creation("events", Map.of()));
    ApiRequest drop = keyed("DELETE", EVENTS, "");

    assertThat(twice(create)).containsOnly(200);
    assertThat(twice(keyed("POST", TABLES, TestCluster.creation("events", Map.of()))))
        .containsOnly(409);
    assertThat(twice(drop)).containsOnly(204);
    assertThat(twice(create)).containsOnly(404);
    cluster.create(1);
    assertThat(twice(drop)).containsOnly(204);

    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(200);
  }

  @Test
  void repeatedChangesOfANamespaceLeaveLaterOnesAlone() {
    Map<String, ?> fleet = Map.of("namespace", List.of("fleet"));
    ApiRequest update = keyed("POST", FLEET + "/properties", Map.of("updates", Map.of("a", "1")));
    ApiRequest drop = keyed("DELETE", FLEET, "");

    assertThat(twice(keyed("POST", "v1/namespaces", fleet))).containsOnly(200);
    assertThat(twice(keyed("POST", "v1/namespaces", fleet))).containsOnly(409);
    assertThat(twice(update)).containsOnly(200);
    assertThat(twice(drop)).containsOnly(204);
    cluster.node(0).call("POST", "v1/namespaces", fleet);
    assertThat(twice(update)).containsOnly(200);
    assertThat(twice(drop)).containsOnly(204);

    assertThat(catalog.loadNamespaceMetadata(Namespace.of("fleet"))).containsOnlyKeys("location");
  }

  @Test
  void onceARepeatIsRefusedTheFirstCopyIsNeverMade() {
    table = cluster.create(1);
    stream(1);
    long now = cluster.read().currentSnapshot().snapshotId();
    Map<String, ?> tagged =
        Map.of("type", "assert-ref-snapshot-id", "ref", "t", "snapshot-id", now);
    ApiRequest commit = keyed("POST", EVENTS, set("a", "1", List.of(tagged)));
    assertThat(cluster.node(0).handle(commit).status()).isEqualTo(409);

    tag("t");

    assertThat(twice(commit)).containsOnly(409);
    assertThat(cluster.read().properties()).doesNotContainKey("a");
  }

  @Test
  void norIsAFirstCopyThatWasOnItsWayToTheCommitter() {
    table = cluster.create(1);
    stream(1);
    long now = cluster.read().currentSnapshot().snapshotId();
    Map<String, ?> tagged =
        Map.of("type", "assert-ref-snapshot-id", "ref", "t", "snapshot-id", now);
    TestNode committer = cluster.committer();
    ApiRequest commit = keyed("POST", EVENTS, set("a", "1", List.of(tagged)));
    cluster.linksCut = true;
    var first = cluster.node(1 - cluster.nodes.indexOf(committer)).tables.catalog().handle(commit);
    while (cluster.held.isEmpty()) {
      cluster.loop.advance(10);
    }
    List<Supplier<?>> delayed = List.copyOf(cluster.held);
    cluster.linksCut = false;

    assertThat(committer.handle(commit).status()).isEqualTo(409);
    tag("t");
    assertThat(first).isNotDone();
    for (Supplier<?> call : delayed) {
      var _ = call.get();
    }

    assertThat(cluster.loop.await(first).status()).isEqualTo(409);
    assertThat(cluster.read().properties()).doesNotContainKey("a");
  }

  @Test
  void aCopyThatWasGivenUpDoesNotStopTheNext() {
    table = cluster.create(1);
    ApiRequest commit = keyed("POST", EVENTS, set("a", "1", List.of()));
    hungUp = true;
    assertThat(twice(commit)).containsOnly(500);
    assertThat(cluster.read().properties()).doesNotContainKey("a");

    hungUp = false;

    assertThat(twice(commit)).containsOnly(200);
    assertThat(cluster.read().properties()).containsEntry("a", "1");
  }

  @Test
  void aRepeatUnderAForgottenKeyIsNotCalledAConflict() {
    table = cluster.create(1);
    Map<String, String> noRows = Map.of("type", "assert-ref-snapshot-id", "ref", "main");
    ApiRequest commit = keyed("POST", EVENTS, set("a", "1", List.of(noRows)));
    assertThat(twice(commit)).containsOnly(200);
    cluster.loop.advance(RequestIds.LIFETIME.toMillis());
    stream(1);
    assertThat(twice(commit)).containsOnly(200);

    cluster.loop.advance(RequestIds.REMEMBERED_MS);
    otherCommits(40);

    assertThat(Json.read(stored(Keys.head(TestCluster.EVENTS)), Head.class).applied().requests())
        .isEmpty();
    assertThat(twice(commit)).containsOnly(500);
  }

  @Test
  void aHeaderThatIsNoUuidIsNoKey() {
    byte[] body = Json.write(Map.of("namespace", List.of("fleet")));
    ApiRequest create =
        new ApiRequest(
            "POST",
            List.of("v1", "namespaces"),
            Map.of(),
            Map.of("idempotency-key", "none"),
            body,
            Access.OPEN);

    assertThat(twice(create)).containsExactly(200, 409);
  }

  private void otherCommits(int count) {
    for (int i = 0; i < count; i++) {
      cluster.node(0).call("POST", EVENTS, set("other", Integer.toString(i), List.of()));
    }
  }

  /** The status from each node in turn. */
  private List<Integer> twice(ApiRequest request) {
    return cluster.nodes.stream().map(node -> node.handle(request).status()).toList();
  }

  private ApiRequest keyed(String method, String path, Object body) {
    UUID key = new UUID((cluster.loop.wallMs() << 16) | 0x7000, cluster.loop.random().nextLong());
    return new ApiRequest(
        method,
        List.of(path.split("/")),
        Map.of(),
        Map.of("idempotency-key", key.toString()),
        Json.write(body),
        Access.OPEN,
        () -> hungUp);
  }

  private static Map<String, ?> set(String name, String value, List<?> requirements) {
    Map<String, ?> update = Map.of("action", "set-properties", "updates", Map.of(name, value));
    return Map.of("requirements", requirements, "updates", List.of(update));
  }
}
