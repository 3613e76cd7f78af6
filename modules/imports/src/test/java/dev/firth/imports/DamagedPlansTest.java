package dev.firth.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node that has not seen a plan before gives no wrong answer if the store has damaged it. */
class DamagedPlansTest {
  private static final String SCHEMA =
      """
      {"type": "struct", "fields": [{"id": 1, "name": "n", "required": false, "type": "int"}]}""";

  private final ManualLoop loop = new ManualLoop(0);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final TestNode first = new TestNode(loop, store);
  private final TestNode later = new TestNode(loop, store);

  @Test
  void theIdOfALostPlanIsNotUsedAgain() {
    first.ask("PUT night", plan("monday"));
    first.ask("POST night/abort");
    first.ask("PUT other", plan("tuesday"));
    store.delete(List.of("imports/plans/night")).join();

    assertThatThrownBy(() -> later.ask("PUT night", plan("friday")))
        .hasMessageContaining("imports/plans/night");
    assertThat(later.ask("GET").findValuesAsText("id")).containsExactly("other");
  }

  @Test
  void noWorkerIsGivenAnInputThatHasChanged() {
    first.ask("PUT night", plan("monday"));
    String key = store.list("imports/inputs/", "").join().getFirst().key();
    store.put(key, Unpooled.copiedBuffer("[\"sunday\"]", UTF_8)).join();

    for (String call : List.of("POST night/parts/0/attempts", "GET night/inputs")) {
      assertThatThrownBy(() -> later.ask(call)).hasMessageContaining(key);
    }
  }

  private static Map<String, Object> plan(String input) {
    JsonNode schema = Json.read(SCHEMA.getBytes(UTF_8), JsonNode.class);
    return Map.of("table", "fleet.history", "parts", 1, "schema", schema, "inputs", List.of(input));
  }
}
