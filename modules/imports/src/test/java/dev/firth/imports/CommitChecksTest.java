package dev.firth.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.Marks;
import dev.firth.store.MemoryStore;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What may happen to a table, a file or a record between an import's plan and its commit. */
class CommitChecksTest {
  private static final String N = "{'id': 1, 'name': 'n', 'required': false, 'type': 'int'}";
  private static final String PRICE =
      "{'id': 2, 'name': 'price', 'required': false, 'type': 'decimal(9,2)'}";
  private static final String COLUMNS = N + ", " + PRICE;
  private static final Map<String, Object> PLAN = Map.of("table", "fleet.history", "parts", 1);

  private final ManualLoop loop = new ManualLoop(0);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final TestNode node = new TestNode(loop, store);

  @BeforeEach
  void createTable() {
    node.catalog("POST", "", json("{'namespace': ['fleet']}"));
    node.catalog("POST", "/fleet/tables", Map.of("name", "history", "schema", schema(COLUMNS)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          (9,2)                 | (9,4)                | false
          (9,2)                 | (8,2)                | false
          'int'                 | 'string'             | false
          false, 'type': 'int'  | true, 'type': 'int'  | false
          'int'}                | 'int'}, {'id': 3, 'name': 'm', 'required': true, 'type': 'int'}  | false
          'int'}                | 'int'}, {'id': 3, 'name': 'm', 'required': false, 'type': 'int'} | true
          (9,2)                 | (20,2)               | true
          'int'                 | 'long'               | true
          'price'               | 'cost'               | true
          """)
  void partsAreCommittedOnlyIfTheyStillFitTheSchema(String old, String now, boolean fits) {
    node.ask("PUT night", PLAN);
    work("night", 1);
    setColumns(COLUMNS.replace(old, now));

    if (fits) {
      node.ask("POST night/commit");
    } else {
      refused(() -> node.ask("POST night/commit"), "has changed since its files were checked");
    }
    assertThat(rows()).isEqualTo(fits ? 1 : 0);
  }

  @Test
  void eachPartIsJudgedByTheSchemaThatItWasCheckedAgainst() {
    node.ask("PUT night", Map.of("table", "fleet.history", "parts", 2));
    node.ask("PUT night/parts/0", upload("night", 0, 1));
    setColumns(COLUMNS.replace("'int'", "'long'"));
    node.ask("PUT night/parts/1", upload("night", 1, 1));
    setColumns(COLUMNS);

    refused(() -> node.ask("POST night/commit"), "long cannot be promoted to int");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"'price'|'cost'|true", "(9,2)|(9,4)|false"})
  void aPartForAnEarlierSchemaIsJudgedByIt(String old, String now, boolean fits) {
    node.ask("PUT night", PLAN);
    setColumns(COLUMNS.replace(old, now));

    node.ask("PUT night/parts/0", upload("night", 0, 1).put("schema_id", 0));

    if (fits) {
      node.ask("POST night/commit");
    } else {
      refused(() -> node.ask("POST night/commit"), "has changed since its files were checked");
    }
    assertThat(rows()).isEqualTo(fits ? 1 : 0);
  }

  @Test
  void aSpecThatHasTakenTheIdOfTheImportsIsNotMistakenForIt() {
    setSpec("identity");
    node.ask("PUT night", PLAN);
    work("night", 1);
    update("{'action': 'set-default-spec', 'spec-id': 0}");
    update("{'action': 'remove-partition-specs', 'spec-ids': [1]}");
    setSpec("bucket[4]");

    assertThat(node.table("GET").at("/metadata/default-spec-id").asInt()).isEqualTo(1);
    refused(() -> node.ask("POST night/commit"), "partition spec has been removed");
  }

  @Test
  void ofTwoFirstLoadsOnlyOneCommitsUnlessToldToAppend() {
    List<String> ids = List.of("one", "two");
    for (String id : ids) {
      node.ask("PUT " + id, Map.of("table", "fleet.history", "parts", 1, "append", false));
      work(id, 1);
    }
    List<CompletableFuture<JsonNode>> commits =
        ids.stream().map(id -> node.start("POST " + id + "/commit", "")).toList();
    loop.advance(30_000);

    assertThat(commits).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    String loser = commits.getFirst().isCompletedExceptionally() ? "one" : "two";
    refused(() -> node.ask("POST " + loser + "/commit"), "has been loaded before");
    assertThat(rows()).isEqualTo(1);
    node.ask("POST " + loser + "/commit?append=true");
    assertThat(rows()).isEqualTo(2);
  }

  @Test
  void aCommitMayForbidAppendingWhereThePlanIsSilent() {
    for (String id : List.of("one", "two")) {
      node.ask("PUT " + id, PLAN);
      work(id, 1);
    }
    node.ask("POST one/commit?append=false");

    refused(() -> node.ask("POST two/commit?append=false"), "has been loaded before");
    assertThat(rows()).isEqualTo(1);
  }

  @Test
  void aPartThatIsCutShortIsLeftToALaterAttempt() {
    node.ask("PUT night", PLAN);

    refused(
        () -> node.ask("PUT night/parts/0", upload("night", 0, 2).put("expected_rows", 3)),
        "should have 3 rows, and these files have 2");

    node.ask("PUT night/parts/0", upload("night", 0, 3).put("expected_rows", 3));
    node.ask("POST night/commit");
    assertThat(rows()).isEqualTo(3);
  }

  @Test
  void aFileThatIsWrittenAgainIsNotCommitted() {
    node.ask("PUT night", PLAN);
    String key = work("night", 1);
    ByteBuf reported = parquet(1, "7");

    store.put(key, parquet(1, "8")).join();
    refused(() -> node.ask("POST night/commit"), key + " of part 0 has been written again");

    store.put(key, reported).join();
    node.ask("POST night/commit");
    assertThat(rows()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartIsCommittedThoughARestoreHasChangedItsETags(boolean ofContent) {
    node.ask("PUT night", PLAN);
    work("night", 1);

    node.store.listedEtag = file -> "restored-" + (ofContent ? file.etag() : file.key());
    node.ask("POST night/commit");

    assertThat(rows()).isEqualTo(1);
  }

  @Test
  void aFileWithOtherPagesUnderTheSameFooterIsNotCommitted() {
    node.ask("PUT night", PLAN);
    String key = work("night", 1);
    ByteBuf other = Unpooled.copiedBuffer(parquet(1, "7"));

    store.put(key, other.setByte(25, other.getByte(25) ^ 1)).join();

    refused(() -> node.ask("POST night/commit"), key + " of part 0 has been written again");
  }

  @Test
  void aLostOutcomeDoesNotReopenItsImport() {
    node.ask("PUT night", PLAN);
    work("night", 1);
    node.ask("POST night/commit");
    loop.advance(5_000);
    List<Listed> outcomes = store.list("imports/outcomes/", "").join();
    store.delete(List.of(outcomes.getFirst().key())).join();

    TestNode restarted = new TestNode(loop, store);
    for (String call : List.of("PUT night", "GET night", "POST night/commit")) {
      refused(() -> restarted.ask(call, PLAN), "imports/outcomes/night is missing");
    }
    assertThat(rows()).isEqualTo(1);
  }

  @Test
  void aDamagedHeadHidesNoOtherTablesImports() {
    node.ask("PUT night", PLAN);
    node.catalog("POST", "/fleet/tables", Map.of("name", "other", "schema", schema(COLUMNS)));
    node.ask("PUT day", Map.of("table", "fleet.other", "parts", 1));
    store.delete(List.of("catalog/tables/fleet/history")).join();

    assertThat(node.ask("GET").path("imports").toString()).contains("day").doesNotContain("night");
  }

  @Test
  void anOutcomeThatARestoredHeadHasUndoneDeletesNothing() {
    node.ask("PUT night", PLAN);
    work("night", 1);
    String file = copies().getFirst();
    String head = "catalog/tables/fleet/history";
    byte[] backup = store.get(head).join().orElseThrow().bytes();
    node.ask("POST night/abort");
    loop.advance(5_000);
    node.stop();
    store.put(head, Unpooled.wrappedBuffer(backup)).join();
    store.delete(List.of(Marks.PREFIX + head)).join();

    TestNode restarted = new TestNode(loop, store);
    assertThat(restarted.ask("GET").findValuesAsText("state")).containsExactly("open");
    restarted.ask("POST night/commit");
    loop.advance(3 * TestNode.GRACE_MS);

    assertThat(store.get(file).join()).isPresent();
    assertThat(restarted.ask("GET night").path("state").asText()).isEqualTo("committed");
  }

  @Test
  void aPlanIsNotAnsweredWithSuccessOnceItsTableIsDropped() {
    node.ask("PUT night", PLAN);
    work("night", 1);
    node.ask("POST night/commit");
    node.table("DELETE");

    refused(() -> node.ask("PUT night", PLAN), "has since been dropped");
  }

  @Test
  void aListHasTheCallersImportsHoweverManyOthersAreNewer() {
    node.ask("PUT mine", PLAN);
    for (int i = 0; i < 70; i++) {
      node.ask("PUT other" + i, Map.of("table", "fleet.t" + i, "parts", 1, "schema", schema(N)));
    }
    node.access = (_, table) -> table.name().equals("history");

    JsonNode list = node.ask("GET?limit=1");

    assertThat(list.path("imports").findValuesAsText("id")).containsExactly("mine");
    assertThat(list.path("more").asBoolean()).isFalse();
  }

  @Test
  void readsOfLargeInputsAreRefusedOnceTheyFillTheirRoom() {
    List<String> inputs = Collections.nCopies(12, "x".repeat(1 << 20));
    node.ask("PUT night", Map.of("table", "fleet.history", "parts", 12, "inputs", inputs));

    // Slow reads overlap, however far apart the calls reach them.
    node.store.forwardReadMs = 5_000;
    var reads = Stream.generate(() -> node.start("GET night/inputs", "")).limit(4).toList();
    loop.advance(30_000);

    assertThat(reads)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .extracting(read -> ((FirthException) read.exceptionNow()).code())
        .containsExactly(ErrorCode.OVERLOADED, ErrorCode.OVERLOADED);
    assertThat(node.ask("GET night/inputs").path("inputs")).hasSize(12);
  }

  @Test
  void committedRowsOutlastAWorkerThatWritesItsFileAgain() {
    node.ask("PUT night", PLAN);
    String key = work("night", 1);
    byte[] committed = store.get(key).join().orElseThrow().bytes();
    node.ask("POST night/commit");

    store.put(key, parquet(1, "8")).join();

    assertThat(store.list("tables/", "").join())
        .as("an object with the committed rows")
        .anyMatch(o -> Arrays.equals(store.get(o.key()).join().orElseThrow().bytes(), committed));
  }

  @Test
  void aWorkerCanWriteNothingThatTheTableNames() {
    node.ask("PUT night", PLAN);
    byte[] written = bytes(work("night", 1));
    node.ask("POST night/commit");

    store.list("tables/", "").join().stream()
        .filter(object -> object.key().matches("tables/.*/_imports/.*"))
        .forEach(object -> store.put(object.key(), parquet(1, "8")).join());

    List<Manifest> manifests =
        ManifestList.read(bytes(node.table("GET").findValue("manifest-list").asText()));
    assertThat(manifests)
        .flatMap(manifest -> EntryFormat.liveUris(bytes(manifest.uri())))
        .map(uri -> bytes((String) uri))
        .containsExactly(written);
  }

  @Test
  void aFileThatChangesBetweenItsCheckAndItsCopyIsRefused() {
    node.ask("PUT night", PLAN);
    ObjectNode report = upload("night", 0, 1);
    String key = report.at("/files/0").asText().substring(store.root().length());
    String copies = key.replace("/_imports/", "/_imported/").replaceFirst("[^/]*$", "");
    CompletableFuture<Void> pause = node.store.holdWrites(copies);
    CompletableFuture<JsonNode> answer = node.start("PUT night/parts/0", report);
    loop.advance(5_000);

    store.put(key, parquet(1, "8")).join();
    pause.complete(null);

    refused(() -> loop.await(answer), "changed while it was being checked");
    assertThat(node.ask("GET night").path("missing")).hasSize(1);
  }

  @Test
  void aCopyThatIsGoneIsNotCommitted() {
    node.ask("PUT night", PLAN);
    work("night", 1);
    store.delete(copies()).join();

    refused(() -> node.ask("POST night/commit"), "is no longer on the store");
  }

  @Test
  void aJobThatIsRunAgainUnderANewIdDoesNotAddItsRowsUnasked() {
    BiConsumer<String, String> job =
        (id, input) -> {
          node.ask(
              "PUT " + id, Map.of("table", "fleet.history", "parts", 1, "inputs", List.of(input)));
          work(id, 1);
        };
    job.accept("given-up", "monday");
    node.ask("POST given-up/abort");
    job.accept("first", "monday");
    job.accept("again", "monday");
    job.accept("next", "tuesday");
    node.ask("POST first/commit");

    refused(() -> node.ask("POST again/commit"), "has already had an import with the same inputs");
    node.ask("POST next/commit");
    assertThat(rows()).isEqualTo(2);
    node.ask("POST again/commit?append=true");
    assertThat(rows()).isEqualTo(3);
  }

  @Test
  void anAbortStopsACommitThatIsStillOnItsWay() {
    TestNode other = new TestNode(loop, store);
    node.ask("PUT night", PLAN);
    work("night", 1);
    CompletableFuture<Void> pause = node.store.holdWrites("");
    CompletableFuture<JsonNode> late = node.start("POST night/commit", "");
    loop.advance(5_000);
    assertThat(late).isNotDone();

    other.ask("POST night/abort");
    pause.complete(null);

    refused(() -> loop.await(late), "has been aborted");
    assertThat(rows()).isZero();
  }

  @Test
  void aPartThatIsCutShortDoesNotWinByLeavingOutItsCount() {
    node.ask("PUT night", PLAN);
    ObjectNode cutShort = upload("night", 0, 2);
    cutShort.remove("uncounted");
    refused(() -> node.ask("PUT night/parts/0", cutShort), "expected_rows");

    assertThat(node.ask("GET night").path("missing")).hasSize(1);
  }

  @Test
  void aWorkerThatKnowsTheCountIsToldThatAShortPartHasWon() {
    node.ask("PUT night", PLAN);
    work("night", 2);
    ObjectNode whole = upload("night", 0, 3);

    assertThat(node.ask("PUT night/parts/0", whole).path("accepted").asBoolean()).isFalse();
    refused(() -> node.ask("PUT night/parts/0", whole.put("expected_rows", 3)), "won it has 2");
  }

  private void setColumns(String columns) {
    update(
        "{'action': 'add-schema', 'schema': %s}, {'action': 'set-current-schema', 'schema-id': %d}"
            .formatted(schema(columns), columns.equals(COLUMNS) ? 0 : -1));
  }

  private void setSpec(String transform) {
    String field = "{'name': 'p', 'transform': '%s', 'source-id': 1}".formatted(transform);
    update(
        "{'action': 'add-spec', 'spec': {'spec-id': 1, 'fields': [%s]}},".formatted(field)
            + "{'action': 'set-default-spec', 'spec-id': -1}");
  }

  private void update(String updates) {
    JsonNode body = json("{'requirements': [], 'updates': [" + updates + "]}");
    assertThat(node.catalog("POST", "/fleet/tables/history", body).get("error")).isNull();
  }

  /** Does part 0, and gives the key of its file. */
  private String work(String id, int rows) {
    ObjectNode report = upload(id, 0, rows);
    assertThat(node.ask("PUT " + id + "/parts/0", report).path("accepted").asBoolean()).isTrue();
    return report.at("/files/0").asText().substring(store.root().length());
  }

  private ObjectNode upload(String id, int part, int rows) {
    JsonNode attempt = node.ask("POST " + id + "/parts/" + part + "/attempts");
    String uri = attempt.path("location").asText() + "/0.parquet";
    store.put(uri.substring(store.root().length()), parquet(rows, "7")).join();
    return Json.MAPPER.valueToTree(
        Map.of("attempt", attempt.path("attempt"), "files", List.of(uri), "uncounted", true));
  }

  private static ByteBuf parquet(int count, String n) {
    Schema schema = SchemaParser.fromJson(schema(COLUMNS));
    TextRows rows = new TextRows(RowSchema.unkeyed(schema, PartitionSpec.unpartitioned()));
    for (int i = 0; i < count; i++) {
      rows.addCells(List.of("n", "price"), List.of(n, "12.34"), 1);
    }
    return rows.encode(UnpooledByteBufAllocator.DEFAULT).getFirst().bytes();
  }

  private List<String> copies() {
    return store.list("tables/", "").join().stream()
        .map(object -> object.key())
        .filter(key -> key.matches(".*/_imported/.*parquet"))
        .toList();
  }

  private byte[] bytes(String keyOrUri) {
    return store.get(keyOrUri.replace(store.root(), "")).join().orElseThrow().bytes();
  }

  private long rows() {
    return node.table("GET").findValuesAsText("total-records").stream()
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  private static JsonNode schema(String columns) {
    return json("{'type': 'struct', 'fields': [" + columns + "]}");
  }

  private static JsonNode json(String text) {
    return Json.read(text.replace('\'', '"').getBytes(UTF_8), JsonNode.class);
  }

  private static void refused(ThrowingCallable call, String reason) {
    assertThatThrownBy(call)
        .satisfies(error -> assertThat(Futures.cause(error)).hasMessageContaining(reason));
  }
}
