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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "imports/plans/night, GET night",
    "imports/parts/.*, GET night",
    "imports/amendments/.*, GET night/inputs",
    "imports/outcomes/night, GET night",
    ".*/_loaded/[0-9]+-[0-9a-f]+.json, POST fleet.history/loaded-files"
  })
  void aRecordThatIsCutShortIsNamedAndStopsNoList(String pattern, String call) {
    Jobs jobs = new Jobs();
    jobs.create("");
    jobs.prepare("night", "'inputs': ['/a.csv']", "mon");
    jobs.node.ask("POST night/amend", Map.of("max_bad_rows", 1));
    jobs.node.ask("POST night/commit");
    jobs.node.ask("PUT other", Map.of("table", "fleet.history", "parts", 1));
    jobs.loop.advance(5_000);
    String key = jobs.keys(pattern).getFirst();
    byte[] whole = jobs.store.get(key).join().orElseThrow().bytes();
    jobs.store.delete(List.of(key)).join();
    jobs.store.put(key, Unpooled.wrappedBuffer(whole, 0, whole.length / 2)).join();
    TestNode fresh = new TestNode(jobs.loop, jobs.store);

    assertThatThrownBy(() -> fresh.ask(call, Map.of("files", List.of("/b.csv"))))
        .hasMessageContaining(key + " is corrupt");
    assertThat(fresh.ask("GET").findValuesAsText("id")).contains("other");
  }

  private static Map<String, Object> plan(String input) {
    JsonNode schema = Json.read(SCHEMA.getBytes(UTF_8), JsonNode.class);
    return Map.of("table", "fleet.history", "parts", 1, "schema", schema, "inputs", List.of(input));
  }
}
