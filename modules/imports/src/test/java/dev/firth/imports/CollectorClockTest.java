package dev.firth.imports;

import static dev.firth.imports.TestNode.GRACE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollectorClockTest {
  @ParameterizedTest
  @ValueSource(longs = {100 * GRACE_MS, -100 * GRACE_MS})
  void aStepOfTheNodesClockDoesNotMoveTheGracePeriod(long stepMs) {
    ManualLoop loop = new ManualLoop(0);
    long leadMs = loop.wallMs() - loop.nowMs();
    MemoryStore store = new MemoryStore(() -> loop.nowMs() + leadMs);
    TestNode node = new TestNode(loop, store);
    Object column = Map.of("id", 1, "name", "n", "required", false, "type", "int");
    Object schema = Map.of("type", "struct", "fields", List.of(column));
    node.catalog("POST", "", Map.of("namespace", List.of("fleet")));
    node.catalog("POST", "/fleet/tables", Map.of("name", "history", "schema", schema));
    node.ask("PUT night", Map.of("table", "fleet.history", "parts", 1));
    String folder = node.ask("POST night/parts/0/attempts").path("location").asText();
    String file = folder.substring(store.root().length()) + "/0.parquet";
    store.put(file, Unpooled.EMPTY_BUFFER).join();
    node.ask("POST night/abort");
    loop.advance(5_000);

    loop.stepWallClock(stepMs);

    loop.advance(GRACE_MS - 60_000);
    assertThat(store.get(file).join()).isPresent();
    loop.advance(GRACE_MS);
    assertThat(store.get(file).join()).isEmpty();
  }
}
