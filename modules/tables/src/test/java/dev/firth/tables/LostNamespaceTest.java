package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.Damage;
import dev.firth.tables.head.Keys;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store has lost the record of a namespace that holds a table. */
final class LostNamespaceTest {
  private static final String KEY = Keys.namespace("fleet");
  private static final String FLEET = "v1/namespaces/fleet";

  private final TestCluster cluster = new TestCluster(1, 2);
  private final TestNode node = cluster.node(1);

  @BeforeEach
  void lose() {
    cluster.create(1);
    cluster.store.memory.delete(List.of(KEY)).join();
  }

  @Test
  void itAndItsTablesAreStillListed() {
    assertThat(text(get("v1/namespaces"))).contains("fleet");
    assertThat(text(get(FLEET + "/tables"))).contains("events");
    assertThat(get("v1/namespaces/unused/tables").status()).isEqualTo(404);
  }

  @Test
  void theLossIsNamedUntilItsPropertiesAreSetAgain() {
    assertThat(text(get(FLEET))).contains(KEY + " is missing");
    cluster.loop.advance(60_000);
    assertThat(node.storage.damage().findings()).map(Damage.Finding::key).containsExactly(KEY);

    node.call("POST", FLEET + "/properties", Map.of("updates", Map.of("owner", "ops")));

    assertThat(text(get(FLEET))).contains("ops");
    cluster.loop.advance(60_000);
    assertThat(node.storage.damage().findings()).isEmpty();
  }

  @Test
  void creatingItOrATableInItDoesNotHideTheLoss() {
    assertThat(node.call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet"))).status())
        .isEqualTo(409);
    assertThat(
            node.call("POST", FLEET + "/tables", TestCluster.creation("more", Map.of())).status())
        .isEqualTo(200);

    assertThat(cluster.store.keys(KEY)).isEmpty();
  }

  private ApiResponse get(String path) {
    return node.call("GET", path, Map.of());
  }

  private static String text(ApiResponse answer) {
    return new String(answer.body(), UTF_8);
  }
}
