package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.store.Checksums;
import dev.firth.store.Damage;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An import's record that the store loses costs no committed file, is named, and can be given up.
 */
class LostRecordsTest {
  private static final String KEPT = ".*/_imported/.*(parquet|avro)";

  private final Jobs jobs = new Jobs();
  private final TestNode other = new TestNode(jobs.loop, jobs.store);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartThatIsDoneAgainKeepsItsFiles(boolean committerSawTheFirst) {
    jobs.create("");
    jobs.prepare("night", "", "mon");
    List<String> first = jobs.keys(KEPT);
    jobs.store.delete(jobs.keys("imports/parts/.*")).join();
    jobs.work(other, "night", 0, "mon");
    List<String> second = jobs.keys(KEPT).stream().filter(key -> !first.contains(key)).toList();

    (committerSawTheFirst ? jobs.node : other).ask("POST night/commit");
    jobs.loop.advance(2 * TestNode.GRACE_MS);

    assertThat(jobs.keys(KEPT)).hasSize(2).isEqualTo(second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingIsDeletedByARecordThatWasNotCommitted(boolean ofEarlierRelease) {
    jobs.create("");
    jobs.prepare("night", "", "mon");
    String key = jobs.keys("imports/parts/.*").getFirst();
    byte[] first = get(key);
    jobs.store.delete(List.of(key)).join();
    jobs.work(other, "night", 0, "mon");
    other.ask("POST night/commit");
    jobs.loop.advance(5_000);
    put(key, first);
    if (ofEarlierRelease) {
      ObjectNode outcome = Json.read(get("imports/outcomes/night"), ObjectNode.class);
      outcome.remove(Checksums.JSON_FIELD);
      outcome.withObjectProperty("mark").remove("manifests");
      put("imports/outcomes/night", Json.write(outcome));
    }
    jobs.node.stop();
    other.stop();

    var _ = new TestNode(jobs.loop, jobs.store);
    jobs.loop.advance(2 * TestNode.GRACE_MS);

    assertThat(jobs.keys(KEPT)).hasSize(4);
    assertThat(jobs.keys(".*/_imports/.*")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"plans, true", "plans, false", "inputs, true", "inputs, false"})
  void aDamagedImportCanBeGivenUp(String kind, boolean lost) {
    String plan =
        "'inputs': ['/landing/monday.csv'], 'schema': " + SchemaParser.toJson(Jobs.SCHEMA);
    other.ask("PUT first", json("{'table': 'fleet.history', 'parts': 1, " + plan + "}"));
    String key = jobs.keys("imports/" + kind + "/.*").getFirst();
    byte[] bytes = get(key).clone();
    bytes[bytes.length / 2] ^= 1;
    put(key, bytes);
    if (lost) {
      jobs.store.delete(List.of(key)).join();
    }

    jobs.node.ask("GET");
    assertThat(jobs.node.ask("POST first/abort").path("state").asText()).isEqualTo("aborted");
    jobs.load("second", plan, "mon");

    assertThat(jobs.rows()).isOne();
  }

  @Test
  void aLostRecordOfLoadedFilesIsNamed() {
    jobs.create("");
    jobs.load("night", "'inputs': ['/a']", "mon");

    assertNamedOnceLost(
        ".*/_loaded/.*json", "POST fleet.history/loaded-files", "{'files': ['/b']}");
  }

  @Test
  void aLostAmendmentIsNotTakenForNone() {
    jobs.create("");
    other.ask("PUT night", json("{'table': 'fleet.history', 'parts': 1, 'inputs': ['/wrong']}"));
    other.ask("POST night/amend", json("{'inputs': ['/right']}"));

    assertNamedOnceLost("imports/amendments/.*", "POST night/parts/0/attempts", "{}");
    refused(() -> other.ask("POST night/amend", json("{'max_bad_rows': 1}")), "is missing");
    assertThat(other.ask("POST night/abort").path("state").asText()).isEqualTo("aborted");
  }

  private void assertNamedOnceLost(String pattern, String call, String body) {
    String key = jobs.keys(pattern).getFirst();
    jobs.store.delete(List.of(key)).join();
    for (int i = 0; i < 2; i++) {
      jobs.loop.advance(1_000);
      refused(() -> other.ask(call, json(body)), key);
    }
    assertThat(other.storage.damage().findings()).extracting(Damage.Finding::key).contains(key);
  }

  private byte[] get(String key) {
    return jobs.store.get(key).join().orElseThrow().bytes();
  }

  private void put(String key, byte[] bytes) {
    jobs.store.put(key, Unpooled.wrappedBuffer(bytes)).join();
  }
}
