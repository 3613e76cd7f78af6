package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request with an idempotency key is sent again after someone else's change. */
final class LateRepeatTest {
  private static final String FLEET = "v1/namespaces/fleet";

  private final TestNode node = new TestCluster(1, 1).node(0);

  @BeforeEach
  void createNamespace() {
    node.call(
        "POST",
        "v1/namespaces",
        Map.of("namespace", List.of("fleet"), "properties", Map.of("owner", "depot")));
  }

  @Test
  void anUpdateThatChangedNothingUndoesNothing() {
    Object same = Map.of("updates", Map.of("owner", "depot"));
    assertThat(postWithKey("/properties", same)).isEqualTo(200);
    node.call("POST", FLEET + "/properties", Map.of("updates", Map.of("owner", "billing")));

    assertThat(postWithKey("/properties", same)).isEqualTo(200);

    assertThat(node.call("GET", FLEET, "").body()).asString(UTF_8).contains("billing");
  }

  @Test
  void aCreateIsNotAnsweredWithAnothersTable() {
    Object creation = TestCluster.creation("events", Map.of());
    assertThat(postWithKey("/tables", creation)).isEqualTo(200);
    assertThat(postWithKey("/tables", creation)).isEqualTo(200);
    node.call("DELETE", FLEET + "/tables/events", "");
    assertThat(node.call("POST", FLEET + "/tables", creation).status()).isEqualTo(200);

    assertThat(postWithKey("/tables", creation)).isEqualTo(404);
  }

  private int postWithKey(String below, Object body) {
    Map<String, String> key = Map.of("idempotency-key", new UUID(1, 1).toString());
    return node.handle(
            new ApiRequest(
                "POST",
                List.of((FLEET + below).split("/")),
                Map.of(),
                key,
                Json.write(body),
                Access.OPEN))
        .status();
  }
}
