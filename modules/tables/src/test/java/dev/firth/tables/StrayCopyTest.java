package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A change is refused by letter. Its direct copy arrives later, when it would be accepted. */
final class StrayCopyTest {
  private static final String EVENTS = "v1/namespaces/fleet/tables/events";

  private final TestCluster cluster = new TestCluster(1, 2);

  @Test
  void aPurgeThatWasRefusedIsNeverMade() {
    TestNode sender = cutOffFromTheCommitter("gc.enabled", "false");
    ApiRequest purge =
        new ApiRequest(
            "DELETE",
            List.of(EVENTS.split("/")),
            Map.of("purgeRequested", "true"),
            Map.of(),
            new byte[0],
            Access.OPEN);
    assertThat(sender.handle(purge).status()).isEqualTo(400);
    assertThat(set(cluster.committer(), List.of(), "gc.enabled", "true").status()).isEqualTo(200);

    deliverWhatWasHeld();

    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(200);
  }

  @Test
  void aCommitThatWasRefusedIsNeverMade() {
    TestNode sender = cutOffFromTheCommitter();
    List<Object> sorted =
        List.of(Map.of("type", "assert-default-sort-order-id", "default-sort-order-id", 1));
    assertThat(set(sender, sorted, "refused", "yes").status()).isEqualTo(409);
    Map<String, Object> field =
        Map.of(
            "source-id",
            1,
            "transform",
            "identity",
            "direction",
            "asc",
            "null-order",
            "nulls-first");
    List<Object> sort =
        List.of(
            Map.of(
                "action",
                "add-sort-order",
                "sort-order",
                Map.of("order-id", 1, "fields", List.of(field))),
            Map.of("action", "set-default-sort-order", "sort-order-id", -1));
    assertThat(commit(cluster.committer(), List.of(), sort).status()).isEqualTo(200);

    deliverWhatWasHeld();

    assertThat(cluster.read().properties()).doesNotContainKey("refused");
  }

  private TestNode cutOffFromTheCommitter(String... properties) {
    StreamTable table = cluster.create(1, properties);
    cluster.commit(0, table, cluster.flush(table, 0, 0, 1));
    cluster.linksCut = true;
    return cluster.node(1 - cluster.nodes.indexOf(cluster.committer()));
  }

  /** By then the committer has forgotten the offers that it answered. */
  private void deliverWhatWasHeld() {
    cluster.loop.advance(60_000);
    assertThat(cluster.held).isNotEmpty();
    for (Supplier<?> call : List.copyOf(cluster.held)) {
      var _ = call.get();
    }
    cluster.loop.advance(10_000);
  }

  private static ApiResponse set(
      TestNode node, List<Object> requirements, String key, String value) {
    return commit(
        node,
        requirements,
        List.of(Map.of("action", "set-properties", "updates", Map.of(key, value))));
  }

  private static ApiResponse commit(
      TestNode node, List<Object> requirements, List<Object> updates) {
    return node.call("POST", EVENTS, Map.of("requirements", requirements, "updates", updates));
  }
}
