package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.tables.erasure.LiveTables;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.Unpooled;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An erasure takes the paths of a table's input files, and the table still knows those files. */
class ErasedInputsTest {
  private static final String SECRET = "'inputs': ['/landing/robot=secret/0.csv']";
  private static final String HEAD = "catalog/tables/fleet/history";

  private final Jobs jobs = new Jobs();
  private final TestNode node = jobs.node;

  @BeforeEach
  void create() {
    jobs.create("");
  }

  @Test
  void noObjectKeepsAPath() {
    jobs.prepare("done", SECRET, "mon");
    setARowAside("done");
    node.ask("POST done/commit");
    node.ask("PUT given-up", json("{'table': 'fleet.history', 'parts': 1, 'inputs': ['/secret']}"));
    node.ask("POST given-up/amend", json("{'inputs': ['/secret-mended']}"));
    node.ask("POST given-up/amend", json("{'inputs': ['/secret-mended-again']}"));
    node.ask("POST given-up/abort");
    node.ask("POST fleet.history/input-pages", json("{'inputs': ['/secret-without-a-plan']}"));
    jobs.loop.advance(3_700_000);
    assertThat(holders())
        .anyMatch(key -> key.contains("/bad-rows/"))
        .noneMatch(key -> key.contains("/_loaded/"));

    erase();

    assertThat(holders()).isEmpty();
    refused(() -> node.ask("GET done/inputs"), "An erasure has removed");
  }

  @ParameterizedTest
  @CsvSource({
    "/outcomes/done, true",
    "/outcomes/done, false",
    "/plans/done, true",
    "/plans/done, false",
    "/bad-rows/.*, false",
    "/_loaded/.*json, false",
    "/inputs/.*, false"
  })
  void aDamagedRecordNeitherStopsItNorHidesAValue(String pattern, boolean lost) {
    jobs.prepare("done", SECRET, "mon");
    setARowAside("done");
    node.ask("POST done/commit");
    jobs.loop.advance(3_700_000);
    String key = jobs.keys(".*" + pattern).getFirst();
    byte[] whole = jobs.store.get(key).join().orElseThrow().bytes();
    jobs.store.delete(List.of(key)).join();
    if (!lost) {
      jobs.store.put(key, Unpooled.wrappedBuffer(whole, 0, Math.max(30, whole.length - 30))).join();
    }

    erase();

    assertThat(holders()).isEmpty();
  }

  @Test
  void neitherDoesOneOfATableThatIsGoneWhateverItsNameWas() {
    jobs.prepare("earlier", SECRET, "mon");
    node.ask("POST earlier/commit");
    node.table("DELETE");
    jobs.create("");
    TableRef renamed = new TableRef(table().uuid(), TableName.parse("fleet.current"));
    assertThat(node.rename("history", "current")).isEmpty();
    assertThat(holders()).isNotEmpty();

    Storage storage = new Storage(jobs.loop, jobs.store);
    jobs.loop.await(
        new Redaction(
                jobs.loop, storage, renamed, () -> completedFuture(List.of()), this::liveTables)
            .run());

    assertThat(holders()).isEmpty();
  }

  @Test
  void neitherDoesOneOfAnImportUnderAFormerName() {
    jobs.prepare("done", SECRET, "mon");
    setARowAside("done");
    node.ask("POST done/commit");
    TableRef renamed = new TableRef(table().uuid(), TableName.parse("fleet.current"));
    assertThat(node.rename("history", "current")).isEmpty();
    jobs.create("");
    jobs.prepare("next", "'inputs': ['/tomorrow']", "tue");
    assertThat(holders()).isNotEmpty();

    jobs.loop.await(
        new Redaction(
                jobs.loop,
                new Storage(jobs.loop, jobs.store),
                renamed,
                () -> completedFuture(List.of()),
                this::liveTables)
            .run());

    assertThat(holders()).isEmpty();
    assertThat(node.ask("GET next/inputs").toString()).contains("/tomorrow");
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
    jobs.prepare("open", "'append': true, " + SECRET, "tue");
    setARowAside("open");
    JsonNode page = node.ask("POST fleet.history/input-pages", json("{'inputs': ['/new']}"));

    erase("open");

    assertThat(holders())
        .anyMatch(key -> key.contains("/bad-rows/"))
        .anyMatch(key -> key.contains("/failed-"));
    assertThat(node.ask("POST open/parts/0/attempts").path("input").asText()).contains("secret");
    node.ask("PUT planned", json("{" + append + "'input_pages': [" + page.get("page") + "]}"));
    assertThat(node.ask("POST planned/parts/0/attempts").path("input").asText()).isEqualTo("/new");
  }

  @Test
  void anImportThatIsPlannedMeanwhileKeepsAPageThatItShares() {
    jobs.load("first", SECRET, "mon");
    CompletableFuture<Void> pause = node.store.holdWrites("imports/erased-inputs/");
    CompletableFuture<Void> erasure = startErasing(node.store, "again");
    jobs.loop.advance(100);
    assertThat(erasure).isNotDone();

    jobs.prepare("again", "'append': true, " + SECRET, "tue");
    pause.complete(null);
    jobs.loop.await(erasure);

    assertThat(node.ask("GET again/inputs").toString()).contains("secret");
  }

  @Test
  @ExpectedToFail(
      value = "The store cannot delete a page only if no plan names it",
      withExceptions = AssertionError.class)
  void soDoesOneThatIsPlannedWhileThatPageIsBeingDeleted() {
    jobs.load("first", SECRET, "mon");
    CompletableFuture<Void> pause = new CompletableFuture<>();
    InvocationHandler slowDeletes =
        (_, method, arguments) ->
            method.getName().equals("delete")
                ? pause.thenCompose(_ -> jobs.store.delete(keysIn(arguments[0])))
                : method.invoke(jobs.store, arguments);
    Class<?>[] type = {Store.class};
    Store store = (Store) Proxy.newProxyInstance(getClass().getClassLoader(), type, slowDeletes);
    CompletableFuture<Void> erasure = startErasing(store, "again");
    jobs.loop.advance(100);

    jobs.prepare("again", "'append': true, " + SECRET, "tue");
    pause.complete(null);
    jobs.loop.await(erasure);

    assertThat(jobs.keys("imports/inputs/.*")).hasSize(1);
  }

  private static List<String> keysIn(Object list) {
    return ((List<?>) list).stream().map(String.class::cast).toList();
  }

  @Test
  void anotherTableKeepsItsInputsThoughItIsRenamedMeanwhile() {
    jobs.load("first", SECRET, "mon");
    jobs.loop.advance(5_000);
    TestNode eraser = new TestNode(jobs.loop, jobs.store);
    CompletableFuture<Void> pause = eraser.store.holdReads(HEAD);
    CompletableFuture<Void> erasure = startErasingAnotherTable(eraser);
    jobs.loop.advance(1_000);
    assertThat(erasure).isNotDone();

    assertThat(node.rename("history", "current")).isEmpty();
    pause.complete(null);
    jobs.loop.await(erasure);

    assertThat(holders()).isNotEmpty();
  }

  @Test
  void soDoesOneWhoseHeadIsDamaged() {
    jobs.load("first", SECRET, "mon");
    jobs.loop.advance(5_000);
    damageTheHead();

    jobs.loop.await(startErasingAnotherTable(new TestNode(jobs.loop, jobs.store)));

    assertThat(holders()).isNotEmpty();
  }

  @Test
  void aDamagedHeadSparesNoImportThatNeverMadeItsTable() {
    jobs.load("first", "'inputs': ['/other']", "mon");
    String columns = node.table("GET").at("/metadata/schemas/0").toString();
    node.ask(
        "PUT given-up",
        json("{'table': 'fleet.never', 'parts': 1, " + SECRET + ", 'schema': " + columns + "}"));
    node.ask("POST given-up/abort");
    jobs.loop.advance(5_000);
    assertThat(holders()).isNotEmpty();
    damageTheHead();

    jobs.loop.await(startErasingAnotherTable(new TestNode(jobs.loop, jobs.store)));

    assertThat(holders()).isEmpty();
  }

  private void damageTheHead() {
    byte[] whole = jobs.store.get(HEAD).join().orElseThrow().bytes();
    jobs.store.put(HEAD, Unpooled.wrappedBuffer(whole, 0, whole.length - 20)).join();
  }

  private CompletableFuture<Void> startErasingAnotherTable(TestNode eraser) {
    TableRef other = new TableRef(new UUID(1, 1), TableName.parse("fleet.other"));
    Storage storage = new Storage(jobs.loop, jobs.store);
    return new Redaction(
            jobs.loop,
            storage,
            other,
            () -> completedFuture(List.of()),
            eraser.tables.erasures()::liveTables)
        .run();
  }

  @Test
  void aCommitThatRacesItBringsNoPathBack() {
    jobs.load("first", SECRET, "mon");
    jobs.prepare("racing", "'new_files': true, 'inputs': ['/other']", "tue");
    jobs.loop.await(node.tables.erasures().open(table(), "erasure"));
    CompletableFuture<Void> pause = node.store.holdWrites("records/");
    CompletableFuture<JsonNode> commit = node.start("POST racing/commit", "");

    erase();
    pause.complete(null);
    jobs.loop.await(commit);

    assertThat(holders()).isEmpty();
  }

  @Test
  void norDoesOneThatBeganBeforeIt() {
    jobs.load("first", SECRET, "mon");
    jobs.prepare("slow", "'new_files': true, 'inputs': ['/other']", "tue");
    CompletableFuture<Void> pause = node.store.holdWrites("records/");
    CompletableFuture<JsonNode> commit = node.start("POST slow/commit", "");
    jobs.loop.advance(1_000);
    jobs.loop.await(new TestNode(jobs.loop, jobs.store).tables.erasures().open(table(), "erasure"));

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

  private void erase(String... open) {
    jobs.loop.advance(5_000);
    jobs.loop.await(startErasing(jobs.store, open));
  }

  private CompletableFuture<Void> startErasing(Store store, String... open) {
    Storage storage = new Storage(jobs.loop, store);
    return new Redaction(
            jobs.loop, storage, table(), () -> completedFuture(List.of(open)), this::liveTables)
        .run();
  }

  private CompletableFuture<LiveTables> liveTables() {
    return node.tables.erasures().liveTables();
  }

  private TableRef table() {
    UUID uuid = UUID.fromString(node.table("GET").at("/metadata/table-uuid").asText());
    return new TableRef(uuid, TableName.parse("fleet.history"));
  }

  private void setARowAside(String id) {
    String row = "{'file': '/secret', 'line': 1, 'reason': 'secret', 'text': 'secret'}";
    node.ask(
        "PUT " + id + "/parts/0/bad-rows",
        json("{'attempt': '0123456789abcdef', 'rows': [" + row + "]}"));
    node.ask("PUT " + id + "/parts/0/failure", json("{'message': 'secret is no number'}"));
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
