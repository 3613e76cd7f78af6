package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.api.Access;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports that take the place of a table's rows, or of some partitions'. */
class ReplacingTest {
  private static final String BY_DAY =
      ", 'partition-spec': {'spec-id': 0, 'fields': [{'source-id': 1, 'field-id': 1000, 'name': 'day', 'transform': 'identity'}]}";
  private static final String TABLE = "'replace': 'table'";
  private static final String PARTITIONS = "'replace': 'partitions'";

  private final Jobs jobs = new Jobs();
  private final TestNode node = jobs.node;

  @Test
  void theTablesRowsAndItsRecordOfFilesAreReplacedInOneVersion() {
    jobs.create("");
    jobs.load("first", "'inputs': [['/a', '/b']]", "mon", "tue");
    jobs.load("second", "'append': true", "wed");

    JsonNode done = jobs.load("night", TABLE + ", 'inputs': ['/b']", "thu");

    assertThat(done.path("version").asLong()).isEqualTo(3);
    assertThat(done.path("replaced_rows").asLong()).isEqualTo(3);
    assertThat(jobs.summary().path("operation").asText()).isEqualTo("overwrite");
    assertThat(jobs.summary().path("total-files-size").asLong())
        .isEqualTo(done.path("bytes").asLong());
    assertThat(jobs.rows()).isOne();
    JsonNode had = node.ask("POST fleet.history/loaded-files", json("{'files': ['/a', '/b']}"));
    assertThat(had.path("loaded")).hasToString("[1]");
  }

  @Test
  void aRollbackBringsBackTheFilesThatAReplaceForgot() {
    jobs.create("");
    jobs.load("first", "'inputs': ['/a']", "mon");
    JsonNode good = node.table("GET").at("/metadata/current-snapshot-id");
    for (int night = 0; night < 12; night++) {
      jobs.load("night" + night, TABLE + ", 'inputs': ['/night%d']".formatted(night), "tue");
    }
    jobs.loop.advance(5_000);
    assertThat(jobs.keys(".*/_loaded/.*")).hasSizeLessThan(7);
    String rollback =
        "{'action': 'set-snapshot-ref', 'ref-name': 'main', 'type': 'branch', 'snapshot-id': "
            + good
            + "}";
    node.catalog(
        "POST",
        "/fleet/tables/history",
        json("{'requirements': [], 'updates': [" + rollback + "]}"));

    refused(() -> jobs.load("again", "'new_files': true, 'inputs': ['/a']", "mon"), "/a");
    jobs.load("next", "'new_files': true, 'inputs': ['/b']", "wed");
    refused(() -> node.ask("POST again/commit"), "/a");
    assertThat(jobs.rows()).isEqualTo(2);
  }

  @Test
  void onlyThePartitionsWithNewRowsAreReplaced() {
    jobs.create(BY_DAY);
    jobs.load("first", "", "a", "b", "b", "c", "e");
    jobs.load("second", "'append': true", "x", "y");

    JsonNode done = jobs.load("night", PARTITIONS, "b", "d", "e");

    assertThat(done.path("replaced_rows").asLong()).isEqualTo(3);
    assertThat(jobs.rows()).isEqualTo(7);
    assertThat(jobs.summary().path("manifests-replaced").asInt()).isOne();
    assertThat(jobs.load("none", PARTITIONS).path("replaced_rows").asLong()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"table, false", "table, true", "partitions, false", "partitions, true"})
  void anImportThatCommitsMeanwhileIsReplacedToo(String what, boolean hadRows) {
    jobs.create(BY_DAY);
    TestNode other = new TestNode(jobs.loop, jobs.store);
    if (hadRows) {
      jobs.load("first", "", "a");
    }
    jobs.prepare("night", "'replace': '" + what + "'", "a");
    jobs.prepare("other", "'append': true", "a", "a");
    CompletableFuture<Void> pause = node.store.holdWrites("catalog/");
    CompletableFuture<JsonNode> slow = node.start("POST night/commit", "");
    jobs.loop.advance(5_000);

    other.ask("POST other/commit");
    pause.complete(null);

    assertThat(jobs.loop.await(slow).path("replaced_rows").asLong()).isEqualTo(hadRows ? 3 : 2);
    assertThat(jobs.rows()).isOne();
  }

  @Test
  void filesOfAnotherSpecCannotBeReplacedByPartition() {
    jobs.create("");
    refused(() -> jobs.prepare("early", PARTITIONS, "a"), "has no partitions");
    jobs.load("first", "", "a");
    node.catalog(
        "POST",
        "/fleet/tables/history",
        json(
            "{'requirements': [], 'updates': [{'action': 'add-spec', 'spec': %s}, {'action': 'set-default-spec', 'spec-id': -1}]}"
                .formatted(
                    BY_DAY
                        .substring(BY_DAY.indexOf('{'))
                        .replace("'spec-id': 0", "'spec-id': 1"))));

    refused(() -> jobs.load("night", PARTITIONS, "a"), "another partition spec");
    assertThat(jobs.load("whole", TABLE, "a").path("replaced_rows").asLong()).isOne();
  }

  @Test
  void aPlansPartitionsDoNotGrowWithTheSpec() {
    jobs.create(BY_DAY);
    node.ask("PUT night", json("{'table': 'fleet.history', 'parts': 1, " + PARTITIONS + "}"));
    String coarser =
        "{'spec-id': 1, 'fields': [{'source-id': 1, 'field-id': 1001, 'name': 'd', 'transform': 'truncate[1]'}]}";
    node.catalog(
        "POST",
        "/fleet/tables/history",
        json(
            "{'requirements': [], 'updates': [{'action': 'add-spec', 'spec': %s}, {'action': 'set-default-spec', 'spec-id': -1}]}"
                .formatted(coarser)));
    jobs.load("first", "", "tue", "thu");
    jobs.work("night", 0, "tue");

    refused(() -> node.ask("POST night/commit"), "has changed since the plan");
    assertThat(jobs.rows()).isEqualTo(2);
  }

  @Test
  void anImportWithoutRowsEmptiesATableOnlyIfItExpectsNone() {
    jobs.create("");
    jobs.load("first", "", "a");

    refused(() -> jobs.load("failed-export", TABLE), "would leave the table empty");
    assertThat(jobs.rows()).isOne();
    jobs.load("meant", TABLE + ", 'expected_rows': 0");
    assertThat(jobs.rows()).isZero();
  }

  @Test
  void aTokenThatMayOnlyImportCannotTakeRowsAway() {
    jobs.create("");
    node.access = (scope, _) -> scope == Access.Scope.IMPORT;

    refused(() -> jobs.prepare("night", TABLE, "a"), "lacks the scope 'admin'");
  }

  @Test
  void aPlanSaysInOneWayWhatItDoes() {
    jobs.create("");

    refused(() -> jobs.prepare("night", TABLE + ", 'append': true", "a"), "only one of");
    refused(() -> jobs.prepare("night", "'replace': true", "a"), "not valid");
  }
}
