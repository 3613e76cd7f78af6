package dev.firth.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node meets the members that release 0.1.0 left on the roster. */
final class UpgradeTest {
  private final ManualLoop loop;
  private final MemoryStore store;
  private final String oldRecord;

  UpgradeTest() throws IOException {
    StoreDump dump = StoreDump.read(Path.of("src/test/resources/stores/0.1.0.jsonl"));
    loop = new ManualLoop(2, dump.lastModifiedMs());
    store = dump.restore(loop::wallMs);
    oldRecord = "nodes/" + read("roster").at("/members/0/id").asText();
    assertThat(read(oldRecord).path("state").asText()).isEqualTo("LIVE");
  }

  @Test
  void itRefusesToStartAndWritesNothingWhileOneOfThemRuns() {
    List<String> keys = keys();
    beat();

    assertThatThrownBy(() -> new LoneNode("new", loop, store))
        .hasMessageContaining("runs an earlier release");

    loop.advance(30_000);
    assertThat(keys()).isEqualTo(keys);
    assertThat(read("roster").path("format").asInt()).isOne();
    assertThat(read(oldRecord).path("state").asText()).isEqualTo("LIVE");
  }

  @Test
  void itFencesThoseThatAreSilentAndLeavesARosterThatTheyCannotRead() {
    new LoneNode("new", loop, store);

    assertThat(read(oldRecord).path("state").asText()).isNotEqualTo("LIVE");
    assertThat(read("roster").path("format").asInt()).isGreaterThan(1);
  }

  private void beat() {
    ObjectNode record = read(oldRecord);
    record.put("counter", record.path("counter").asLong() + 1);
    store.put(oldRecord, Unpooled.wrappedBuffer(Json.write(record))).join();
    loop.schedule(400, this::beat);
  }

  private ObjectNode read(String key) {
    return Json.read(store.get(key).join().orElseThrow().bytes(), ObjectNode.class);
  }

  private List<String> keys() {
    return store.list("", "").join().stream().map(Listed::key).toList();
  }
}
