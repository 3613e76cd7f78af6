package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a status, and an entry in a list, say of an import that has not committed. */
class ActivityTest {
  private final Jobs jobs = new Jobs();
  private final TestNode node = jobs.node;

  @BeforeEach
  void plan() {
    jobs.create("");
    node.ask("PUT night", json("{'table': 'fleet.history', 'parts': 4, 'expected_rows': 5}"));
  }

  @Test
  void workersThatSayNothingAreJudgedByTheirParts() {
    jobs.loop.advance(100_000);
    jobs.work("night", 0, "a");

    assertThat(shown("activity").asText()).isEqualTo("running");
    assertThat(shown("progress").asDouble()).isEqualTo(0.25);
    assertThat(node.ask("GET night").path("seconds_left").asLong()).isBetween(300L, 330L);
    jobs.loop.advance(600_000);
    assertThat(shown("activity").asText()).isEqualTo("idle");
    assertThat(shown("seconds_left").isNull()).isTrue();
  }

  @Test
  void heartbeatsShowPartsUnderWayUntilTheyStop() {
    for (String worker : List.of("a", "b")) {
      node.ask(
          "PUT night/workers/" + worker,
          json("{'parts_under_way': 0.5, 'parts_per_second': 0.25}"));
    }
    assertThat(shown("progress").asDouble()).isEqualTo(0.25);
    assertThat(shown("seconds_left").asLong()).isEqualTo(6);

    node.ask("PUT night/workers/a", json("{'stopped': true}"));
    assertThat(shown("workers").asInt()).isOne();
    jobs.loop.advance(Notes.SILENT_MS);
    assertThat(shown("activity").asText()).isEqualTo("idle");
    assertThat(shown("progress").asDouble()).isZero();
  }

  @Test
  void aFailureIsShownUntilItsPartIsDone() {
    node.ask("PUT night/parts/2/failure", Map.of("message", "a.csv, line 9: not a number"));
    assertThat(shown("activity").asText()).isEqualTo("failed");
    assertThat(shown("error").path("message").asText()).contains("line 9");

    jobs.work("night", 2, "a");
    assertThat(shown("error").isNull()).isTrue();
  }

  @Test
  void aNodeNotesWhatItRefuses() {
    refused(() -> node.ask("POST night/commit"), "parts are missing");
    assertThat(shown("error").isNull()).isTrue();
    refused(() -> node.ask("PUT night/parts/1", json("{'attempt': 'x', 'files': []}")), "attempt");
    assertThat(shown("error").path("part").asInt()).isOne();
    IntStream.range(0, 4).forEach(part -> jobs.work("night", part, "a"));
    assertThat(shown("activity").asText()).isEqualTo("ready");

    refused(() -> node.ask("POST night/commit"), "expects 5 rows");

    assertThat(shown("activity").asText()).isEqualTo("failed");
    assertThat(shown("error").path("message").asText()).contains("expects 5 rows");
  }

  @Test
  void anAbortedImportShowsHowFarItCame() {
    jobs.work("night", 0, "a");
    node.ask("PUT night/parts/1/failure", Map.of("message", "no room"));
    node.ask("POST night/abort");

    assertThat(shown("missing")).hasSize(3);
    assertThat(shown("progress").asDouble()).isEqualTo(0.25);
    assertThat(shown("error").path("message").asText()).isEqualTo("no room");
  }

  @Test
  void anErasureTakesTheFailuresOfImportsThatNeverMadeItsTable() {
    node.ask("PUT night/parts/1/failure", Map.of("message", "'Quay Street' is not a number"));
    node.ask("POST night/abort");

    erase("another.table", UUID.fromString(node.table("GET").at("/metadata/table-uuid").asText()));
    assertThat(shown("error").toString()).contains("Quay Street");

    erase(shown("table").asText());
    assertThat(shown("error").isNull()).isTrue();
  }

  private void erase(String table, UUID... live) {
    TableRef later = new TableRef(new UUID(1, 1), TableName.parse(table));
    jobs.loop.await(
        new Redaction(
                jobs.loop,
                node.storage,
                later,
                () -> completedFuture(List.of()),
                () -> completedFuture((uuid, _) -> completedFuture(Set.of(live).contains(uuid))))
            .run());
  }

  private JsonNode shown(String field) {
    JsonNode value = node.ask("GET night").required(field);
    assertThat(node.ask("GET").at("/imports/0").path(field)).isEqualTo(value);
    return value;
  }
}
