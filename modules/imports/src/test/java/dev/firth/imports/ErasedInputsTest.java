package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.store.Storage;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An erasure takes the paths of a table's input files, and the table still knows those files. */
class ErasedInputsTest {
  private static final String SECRET = "'inputs': ['/landing/robot=secret/0.csv']";

  private final Jobs jobs = new Jobs();
  private final TestNode node = jobs.node;

  @BeforeEach
  void create() {
    jobs.create("");
  }

  @Test
  void noObjectKeepsAPath() {
    jobs.prepare("done", SECRET, "mon");
    node.ask(
        "PUT done/parts/0/bad-rows",
        json(
            "{'attempt': '0123456789abcdef', 'rows': [{'file': '/secret', 'line': 1, 'reason': '', 'text': ''}]}"));
    node.ask("POST done/commit");
    node.ask("PUT given-up", json("{'table': 'fleet.history', 'parts': 1, 'inputs': ['/secret']}"));
    node.ask("POST given-up/amend", json("{'inputs': ['/secret-mended']}"));
    node.ask("POST given-up/amend", json("{'inputs': ['/secret-mended-again']}"));
    node.ask("POST given-up/abort");
    node.ask("POST fleet.history/input-pages", json("{'inputs': ['/secret-without-a-plan']}"));
    jobs.loop.advance(3_700_000);
    assertThat(holders())
        .anyMatch(key -> key.contains("/bad-rows/"))
        .anyMatch(key -> key.contains("/_loaded/"));

    erase();

    assertThat(holders()).isEmpty();
    refused(() -> node.ask("GET done/inputs"), "An erasure has removed");
  }

  @Test
  void theTableKnowsItsFilesAlsoAfterALaterRollback() {
    jobs.load("first", "'inputs': [{'uri': '/secret', 'size': 5, 'aliases': ['secret']}]", "mon");
    JsonNode good = node.table("GET").at("/metadata/current-snapshot-id");
    erase();
    erase();
    requireOnlyTheFirstFile();

    jobs.load("second", "'new_files': true, 'inputs': ['/later']", "tue");
    node.catalog(
        "POST",
        "/fleet/tables/history",
        json(
            "{'requirements': [], 'updates': [{'action': 'set-snapshot-ref', 'ref-name': 'main', 'type': 'branch', 'snapshot-id': %s}]}"
                .formatted(good)));

    requireOnlyTheFirstFile();
    assertThat(holders()).isEmpty();
  }

  @Test
  void anOpenImportAndOneThatIsBeingPlannedKeepTheirInputs() {
    jobs.load("first", SECRET, "mon");
    String append = "'table': 'fleet.history', 'parts': 1, 'append': true, ";
    node.ask("PUT open", json("{" + append + SECRET + "}"));
    JsonNode page = node.ask("POST fleet.history/input-pages", json("{'inputs': ['/new']}"));

    erase();

    assertThat(node.ask("POST open/parts/0/attempts").path("input").asText()).contains("secret");
    node.ask("PUT planned", json("{" + append + "'input_pages': [" + page.get("page") + "]}"));
    assertThat(node.ask("POST planned/parts/0/attempts").path("input").asText()).isEqualTo("/new");
  }

  @Test
  @ExpectedToFail(
      value = "The commit copies the bounds that it has read",
      withExceptions = AssertionError.class)
  void aCommitThatRacesItBringsNoPathBack() {
    jobs.load("first", SECRET, "mon");
    jobs.prepare("racing", "'new_files': true, 'inputs': ['/other']", "tue");
    CompletableFuture<Void> pause = node.store.holdWrites("records/");
    CompletableFuture<JsonNode> commit = node.start("POST racing/commit", "");

    erase();
    pause.complete(null);
    jobs.loop.await(commit);

    assertThat(holders()).isEmpty();
  }

  private void requireOnlyTheFirstFile() {
    JsonNode had =
        node.ask(
            "POST fleet.history/loaded-files",
            json(
                "{'files': ['/later', {'uri': '/secret', 'size': 5}, {'uri': '/secret', 'size': 6}]}"));
    assertThat(had.path("loaded")).hasToString("[1,2]");
    assertThat(had.path("changed")).hasToString("[2]");
    JsonNode copy = json("{'files': [{'uri': '/copy', 'aliases': ['secret']}]}");
    assertThat(node.ask("POST fleet.history/loaded-files", copy).path("loaded")).hasToString("[0]");
  }

  private void erase() {
    jobs.loop.advance(5_000);
    UUID table = UUID.fromString(node.table("GET").at("/metadata/table-uuid").asText());
    jobs.loop.await(
        new Redaction(jobs.loop, new Storage(jobs.loop, jobs.store))
            .run(new TableRef(table, TableName.parse("fleet.history"))));
  }

  private List<String> holders() {
    return jobs.keys(".*").stream()
        .filter(
            key ->
                new String(jobs.store.get(key).join().orElseThrow().bytes(), UTF_8)
                    .contains("secret"))
        .toList();
  }
}
