package dev.firth.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job with the same inputs every night is told from one that is run again. */
class NightlyJobsTest {
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.optional(1, "volts", Types.DoubleType.get()));

  private final ManualLoop loop = new ManualLoop(0);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final TestNode node = new TestNode(loop, store);
  private boolean checkPages = true;

  @BeforeEach
  void loadMonday() {
    JsonNode schema = Json.read(SchemaParser.toJson(SCHEMA).getBytes(UTF_8), JsonNode.class);
    node.catalog("POST", "", Map.of("namespace", List.of("fleet")));
    node.catalog("POST", "/fleet/tables", Map.of("name", "history", "schema", schema));
    load("monday", "1.5", "2.5", "3.5");
  }

  @Test
  void asManyOtherRowsAreAdded() {
    assertThat(load("tuesday", "1.5", "2.5", "4.5")).isEqualTo("committed");
  }

  @Test
  void theSameRowsInAnotherOrderAreARepeat() {
    assertThatThrownBy(() -> load("again", "3.5", "1.5", "2.5"))
        .hasMessageContaining("loads the same inputs");
  }

  @Test
  void otherRowsWithinTheSameBoundsAreAdded() {
    assertThatCode(() -> load("tuesday", "1.5", "2.0", "3.5")).doesNotThrowAnyException();
    assertThatThrownBy(() -> load("again", "2.0", "1.5", "3.5")).hasMessageContaining("tuesday");
  }

  @Test
  void aRepeatIsSeenThoughOnlyOneOfTheTwoHadItsPagesRead() {
    checkPages = false;
    assertThatThrownBy(() -> load("again", "1.5", "2.5", "3.5")).hasMessageContaining("monday");
    load("tuesday", "7.5");

    checkPages = true;
    assertThatThrownBy(() -> load("once-more", "7.5")).hasMessageContaining("tuesday");
  }

  @Test
  @ExpectedToFail(
      value = "Pages that a worker vouches for are not read, and footers show only their bounds",
      withExceptions = AssertionError.class)
  void otherRowsWithinTheSameBoundsAreAddedThoughTheirPagesAreNotRead() {
    checkPages = false;
    assertThatCode(() -> load("tuesday", "1.5", "2.0", "3.5")).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "Without pinned inputs, a second run and the next night's job make the same calls",
      withExceptions = AssertionError.class)
  void theSameRowsAreARepeatThoughNoInputsArePinned() {
    Map<String, ?> plan = Map.of("table", "fleet.history", "parts", 1);
    load("tuesday", plan, "4.5", "5.5");

    assertThatThrownBy(() -> load("again", plan, "4.5", "5.5")).hasMessageContaining("append");
  }

  @Test
  @ExpectedToFail(
      value = "Earlier releases claimed no loads, and nothing leads from a table to their plans",
      withExceptions = AssertionError.class)
  void theSameRowsAreARepeatThoughAnEarlierReleaseLoadedThem() {
    store.delete(store.list("imports/loads/", "").join().stream().map(Listed::key).toList()).join();

    assertThatThrownBy(() -> load("again", "1.5", "2.5", "3.5")).hasMessageContaining("monday");
  }

  private String load(String id, String... values) {
    return load(
        id, Map.of("table", "fleet.history", "parts", 1, "inputs", List.of("north")), values);
  }

  private String load(String id, Map<String, ?> plan, String... values) {
    node.ask("PUT " + id, plan);
    JsonNode attempt = node.ask("POST " + id + "/parts/0/attempts");
    TextRows rows = new TextRows(RowSchema.unkeyed(SCHEMA, PartitionSpec.unpartitioned()));
    for (String value : values) {
      rows.addCells(List.of("volts"), List.of(value), 1);
    }
    String uri = attempt.path("location").asText() + "/0.parquet";
    String key = uri.substring(store.root().length());
    store.put(key, rows.encode(UnpooledByteBufAllocator.DEFAULT).getFirst().bytes()).join();
    node.ask(
        "PUT " + id + "/parts/0",
        Map.of(
            "attempt", attempt.path("attempt"), "files", List.of(uri), "check_pages", checkPages));
    return node.ask("POST " + id + "/commit").path("state").asText();
  }
}
