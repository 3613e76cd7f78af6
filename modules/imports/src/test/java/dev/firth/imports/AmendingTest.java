package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.wire.BadRow;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An open import takes other inputs for its missing parts, and a number of bad rows. */
class AmendingTest {
  private static final String MENDED =
      "{'inputs': [{'uri': '/a', 'size': 1}, {'uri': '/b', 'size': 2}]}";

  private final Jobs jobs = new Jobs();
  private final TestNode node = jobs.node;

  @BeforeEach
  void plan() {
    jobs.create("");
    node.ask(
        "PUT night",
        json(
            "{'table': 'fleet.history', 'parts': 2, 'inputs': [{'uri': '/a', 'size': 1}, {'uri': '/b', 'size': 1}]}"));
    jobs.work("night", 0, "a");
  }

  @Test
  void theTableRemembersTheMendedFile() {
    node.ask("POST night/amend", json(MENDED));
    JsonNode attempt = node.ask("POST night/parts/1/attempts");
    assertThat(attempt.at("/input/size").asInt()).isEqualTo(2);
    report(attempt, 0);
    node.ask("POST night/commit");

    JsonNode had =
        node.ask("POST fleet.history/loaded-files", json(MENDED.replace("inputs", "files")));
    assertThat(had.path("loaded")).hasSize(2);
    assertThat(had.path("changed")).isEmpty();
    refused(() -> node.ask("POST night/amend", json(MENDED)), "has been committed");
  }

  @Test
  void aWonPartKeepsItsInput() {
    refused(() -> node.ask("POST night/amend", json(MENDED.replace("/a", "/c"))), "Part 0");
    refused(() -> node.ask("POST night/amend", json("{'max_bad_row': 1}")), "max_bad_row");
  }

  @Test
  void aLateReportFromTheFormerInputIsNotCommitted() {
    JsonNode slow = node.ask("POST night/parts/1/attempts");
    node.ask("POST night/amend", json(MENDED));
    report(slow, 0);

    refused(() -> node.ask("POST night/commit"), "part 1 was done from an input");
  }

  @Test
  void onlyTheWinnersBadRowsCountAndTheyOutliveTheCleanUp() {
    JsonNode loser = node.ask("POST night/parts/1/attempts");
    JsonNode winner = node.ask("POST night/parts/1/attempts");
    refused(() -> report(winner, 2), "has not put a list");
    setAside(loser, "x");
    setAside(winner, "y", "z");
    report(winner, 2);
    report(loser, 1);

    node.ask("POST night/amend", json("{'max_bad_rows': 1}"));
    refused(() -> node.ask("POST night/commit"), "--max-bad-rows 2");
    node.ask("POST night/amend", json("{'max_bad_rows': 2}"));
    assertThat(node.ask("POST night/commit").path("bad_rows").asInt()).isEqualTo(2);

    jobs.loop.advance(2 * 24 * 3_600_000L);
    assertThat(jobs.keys(".*/_imports/.*")).isEmpty();
    assertThat(node.ask("GET night/parts/1/bad-rows").findValuesAsText("text"))
        .containsExactly("y", "z");
  }

  @Test
  void manyReadsOfBadRowsTakeTurnsAndAreAllAnswered() {
    JsonNode attempt = node.ask("POST night/parts/1/attempts");
    setAside(attempt, "x");
    report(attempt, 1);
    var stall = node.store.holdReads(jobs.keys(".*/bad-rows/.*").getFirst());

    var reads =
        Stream.generate(() -> node.start("GET night/parts/1/bad-rows", "")).limit(50).toList();
    jobs.loop.advance(5_000);
    assertThat(node.store.heldReads)
        .as("requests, hedges included")
        .isPositive()
        .isLessThan(reads.size());

    stall.complete(null);
    for (var read : reads) {
      assertThat(jobs.loop.await(read).findValuesAsText("text")).containsExactly("x");
    }
  }

  @Test
  void badRowsGoWithAnAbort() {
    setAside(node.ask("POST night/parts/1/attempts"), "x");
    assertThat(jobs.keys(".*/bad-rows/.*")).hasSize(1);
    node.ask("POST night/abort");
    jobs.loop.advance(2 * 24 * 3_600_000L);
    assertThat(jobs.keys(".*/bad-rows/.*")).isEmpty();
  }

  private void setAside(JsonNode attempt, String... texts) {
    List<BadRow> rows = Stream.of(texts).map(text -> new BadRow("/b", 7, "torn", text)).toList();
    node.ask(
        "PUT night/parts/1/bad-rows", Map.of("attempt", attempt.path("attempt"), "rows", rows));
  }

  private void report(JsonNode attempt, int badRows) {
    ObjectNode report =
        attempt.<ObjectNode>deepCopy().retain("attempt", "input_checksum").put("uncounted", true);
    report.put("bad_rows", badRows).putArray("files");
    node.ask("PUT night/parts/1", report);
  }
}
