package dev.firth.imports;

import static dev.firth.imports.TestNode.GRACE_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportsTest {
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.optional(1, "n", Types.LongType.get()));
  private static final ByteBuf ONE_ROW = oneRow();
  private static final long DAY_MS = 86_400_000;

  private ManualLoop loop;
  private MemoryStore store;
  private TestNode a;
  private TestNode b;

  @BeforeEach
  void start() {
    start(0);
  }

  private void start(long seed) {
    loop = new ManualLoop(seed);
    store = new MemoryStore(loop::wallMs);
    a = new TestNode(loop, store);
    b = new TestNode(loop, store);
  }

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @Test
  void aCommitNeedsEveryPartAndTakesTheFirstAttemptAtEach() {
    a.ask("PUT night", creating(3));
    Report first = upload("night", 0, 2);
    Report second = upload("night", 0, 5);
    assertThat(accepted(a, "night", 0, first)).isTrue();
    assertThat(accepted(b, "night", 0, second)).isFalse();
    assertThat(accepted(b, "night", 1, upload("night", 1, 0))).isTrue();
    refused(() -> b.ask("POST night/commit"), ErrorCode.CONFLICT, "missing: [2]");
    assertThat(b.table("GET").has("error")).isTrue();

    work("night", 2, 1);
    JsonNode committed = a.ask("POST night/commit");

    assertThat(committed.path("rows").asInt()).isEqualTo(3);
    assertThat(totals()).containsExactly(3L);
    assertThat(b.ask("POST night/commit")).isEqualTo(committed);
    assertThat(b.ask("PUT night", creating(3))).isEqualTo(committed);
    assertThat(accepted(b, "night", 0, first)).isTrue();
    assertThat(accepted(a, "night", 0, second)).isFalse();
    Report shorter =
        new Report(first.attempt(), first.files().subList(0, 1), Map.of(), null, null, null);
    refused(() -> accepted(a, "night", 0, shorter), ErrorCode.CONFLICT, "other files");
    refused(() -> a.ask("POST night/abort"), ErrorCode.CONFLICT, "has been committed");
  }

  @ParameterizedTest
  @ValueSource(strings = {".avro", "1.parquet"})
  void aCommitIsRefusedIfAnObjectOfAPartIsGone(String ending) {
    a.ask("PUT night", creating(1));
    Report report = upload("night", 0, 2);
    assertThat(accepted(a, "night", 0, report)).isTrue();
    put(report.files().getFirst() + ".stray");
    String gone = keys("tables/").stream().filter(k -> k.endsWith(ending)).findAny().orElseThrow();
    store.delete(List.of(gone)).join();

    refused(() -> b.ask("POST night/commit"), ErrorCode.CONFLICT, gone + " of part 0");
    assertThat(b.table("GET").has("error")).isTrue();
    assertThat(b.ask("POST night/abort").path("state").asText()).isEqualTo("aborted");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void racingCallsWithLostRepliesEndInOneOutcome(long seed) {
    start(seed);
    a.store.lostReplies = 0.2;
    b.store.lostReplies = 0.2;
    loop.await(Futures.map(List.of(a, b), node -> node.start("PUT night", creating(1))));
    Report one = upload("night", 0, 1);
    Report two = upload("night", 0, 2);
    CompletableFuture<JsonNode> rival = b.start("PUT night/parts/0", two);
    boolean oneWon = accepted(a, "night", 0, one);
    assertThat(loop.await(rival).path("accepted").asBoolean()).isNotEqualTo(oneWon);

    List<CompletableFuture<JsonNode>> commits =
        List.of(a.start("POST night/commit", ""), b.start("POST night/commit", ""));
    loop.advance(loop.random().nextLong(1_200));
    CompletableFuture<JsonNode> abort = b.start("POST night/abort", "");
    loop.advance(120_000);

    boolean aborted = !abort.isCompletedExceptionally();
    assertThat(abort).isDone();
    assertThat(commits).allMatch(c -> c.isDone() && c.isCompletedExceptionally() == aborted);
    assertThat(a.ask("GET night").path("state").asText())
        .isEqualTo(aborted ? "aborted" : "committed");
    assertThat(totals()).isEqualTo(aborted ? List.of() : List.of(oneWon ? 1L : 2L));
  }

  @Test
  void aSlowOpenDoesNotReopenASettledImport() {
    a.ask("PUT first", creating(1));
    work("first", 0, 1);
    a.ask("POST first/commit");
    loop.advance(5_000);
    Map<String, Object> plan = Map.of("table", "fleet.history", "parts", 1, "append", true);

    // It has seen a head without the mark, and then no outcome.
    CompletableFuture<Void> hold = b.store.holdWrites("imports/pending/");
    CompletableFuture<JsonNode> slow = b.start("PUT night", plan);
    loop.advance(2_000);
    a.ask("PUT night", plan);
    work("night", 0, 10);
    a.ask("POST night/commit");
    loop.advance(5_000);
    hold.complete(null);

    assertThat(loop.await(slow).path("state").asText()).isEqualTo("committed");
    b.ask("POST night/commit");
    assertThat(totals()).containsExactly(1L, 11L);
  }

  @Test
  void aCommitsCostDoesNotGrowWithFiles() {
    List<Long> few = commitCost(1);
    start();
    List<Long> many = commitCost(100);

    assertThat(many.get(0)).as("requests").isEqualTo(few.get(0));
    assertThat(many.get(1)).as("bytes read").isLessThan(few.get(1) * 11 / 10);
    assertThat(a.store.mostInFlight).isBetween(256, 256 + 3 * 200);
  }

  private List<Long> commitCost(int filesPerPart) {
    a.ask("PUT night", creating(200));
    List<Report> reports =
        IntStream.range(0, 200).mapToObj(n -> upload("night", n, filesPerPart)).toList();
    loop.await(
        Futures.each(
            IntStream.range(0, 200).boxed().toList(),
            part -> a.start("PUT night/parts/" + part, reports.get(part))));
    TestNode cold = new TestNode(loop, store);
    assertThat(cold.ask("POST night/commit").path("files").asInt()).isEqualTo(200 * filesPerPart);
    return List.of((long) cold.store.requests, cold.store.bytesRead);
  }

  @Test
  void onlyWhatAClosedImportDoesNotNeedIsCollected() {
    a.ask("PUT night", creating(2));
    Report loser = upload("night", 0, 2);
    Report written = upload("night", 0, 3);
    Report winner =
        new Report(written.attempt(), written.files().subList(0, 2), Map.of(), null, null, null);
    accepted(a, "night", 0, winner);
    loop.advance(3 * DAY_MS);
    assertThat(dataFiles()).containsAll(loser.files()).containsAll(written.files());

    List<String> kept = dataFiles().stream().filter(uri -> uri.contains("/_imported/")).toList();
    assertThat(kept).hasSize(2).allMatch(uri -> uri.contains(winner.attempt()));
    put(kept.getFirst().replaceFirst("\\w{16}\\.parquet$", "0123456789abcdef.parquet"));

    work("night", 1, 0);
    List<String> before = dataFiles();
    a.ask("POST night/commit");
    loop.advance(GRACE_MS - 60_000);
    assertThat(dataFiles()).hasSize(10).containsAll(before);
    List<String> copies = dataFiles().stream().filter(uri -> !before.contains(uri)).toList();
    assertThat(copies).as("the commit's copies of the old files").hasSize(2);
    loop.advance(GRACE_MS);
    assertThat(dataFiles()).isEqualTo(copies);

    put(loser.files().getFirst());
    loop.advance(2 * DAY_MS);
    assertThat(dataFiles()).isEqualTo(copies);
    assertThat(keys("tables/")).filteredOn(key -> key.contains("/_import")).hasSize(3);
    assertThat(keys("imports/pending/")).isEmpty();

    put(loser.files().getFirst());
    assertThat(accepted(b, "night", 0, loser)).isFalse();
    loop.advance(2 * GRACE_MS);
    assertThat(dataFiles()).isEqualTo(copies);
  }

  @Test
  void anAbortFreesTheNameAndLeavesNoFiles() {
    a.ask("PUT night", creating(2));
    work("night", 0, 2);
    Report late = upload("night", 1, 1);
    refused(() -> b.ask("PUT other", creating(1)), ErrorCode.CONFLICT, "[night]");

    b.ask("POST night/abort");

    refused(() -> accepted(a, "night", 1, late), ErrorCode.CONFLICT, "aborted");
    refused(() -> a.ask("POST night/parts/1/attempts"), ErrorCode.CONFLICT, "aborted");
    assertThat(b.ask("PUT other", creating(1)).path("state").asText()).isEqualTo("open");
    assertThat(a.ask("PUT night", creating(2)).path("state").asText()).isEqualTo("aborted");
    loop.advance(2 * GRACE_MS);
    assertThat(keys("tables/")).noneMatch(key -> key.contains("/_import"));
  }

  @Test
  void droppingTheTableAbortsItsImports() {
    a.ask("PUT first", creating(1));
    work("first", 0, 1);
    a.ask("POST first/commit");
    a.ask("PUT night", Map.of("table", "fleet.history", "parts", 1));
    work("night", 0, 1);

    b.table("DELETE");
    b.ask("PUT again", creating(1));

    refused(() -> a.ask("POST night/commit"), ErrorCode.CONFLICT, "aborted");
    assertThat(a.ask("GET").path("imports").findValuesAsText("state"))
        .containsExactly("open", "aborted", "committed");
  }

  @Test
  void aPlanThatIsRefusedDoesNotUseUpItsId() {
    Map.of(
            "has no field 'expected_row'", creating(1, "expected_row", 5),
            "from 1 to 10000", creating(0),
            "nowhere", creating(1, "properties", Map.of("firth.bucket-key", "nowhere")),
            "one value for each part", creating(2, "inputs", List.of("a")),
            "schema", creating(1, "schema", Map.of("type", "struct")))
        .forEach((why, plan) -> refused(() -> a.ask("PUT night", plan), ErrorCode.INVALID, why));
    refused(
        () -> a.ask("PUT night", Map.of("table", "fleet.history", "parts", 1)),
        ErrorCode.NOT_FOUND,
        "Give a schema");

    a.ask("PUT night", creating(1));
    refused(() -> b.ask("PUT night", creating(2)), ErrorCode.CONFLICT, "other settings");
  }

  @Test
  void inputsAndExpectedRowsArePinned() {
    Map<String, Object> plan = creating(2, "inputs", List.of(List.of("é"), Map.of("day", 2)));
    plan.put("expected_rows", 3);
    a.ask("PUT night", plan);

    assertThat(b.ask("POST night/parts/1/attempts").path("input")).hasToString("{\"day\":2}");
    assertThat(b.ask("GET night/inputs").path("inputs")).hasToString("[[\"é\"],{\"day\":2}]");
    plan.put("inputs", List.of(1, 2));
    refused(() -> b.ask("PUT night", plan), ErrorCode.CONFLICT, "other inputs");
    work("night", 0, 1);
    work("night", 1, 1);
    refused(() -> b.ask("POST night/commit"), ErrorCode.CONFLICT, "expects 3 rows");
  }

  @Test
  void everyCallNeedsItsScopeOnTheTable() {
    a.ask("PUT night", creating(1));
    Report report = upload("night", 0, 1);

    b.access =
        (scope, table) -> scope == Scope.READ || table == null || !table.name().equals("history");
    assertThat(b.ask("GET night").path("missing")).hasSize(1);
    refused(() -> b.ask("PUT night", creating(1)), ErrorCode.FORBIDDEN, "import");
    refused(() -> accepted(b, "night", 0, report), ErrorCode.FORBIDDEN, "import");
    for (String call :
        List.of(
            "POST night/commit",
            "POST night/abort",
            "POST night/parts/0/attempts",
            "GET night/inputs")) {
      refused(() -> b.ask(call), ErrorCode.FORBIDDEN, "'import' on fleet.history");
    }

    b.access =
        (scope, table) -> scope == Scope.WRITE || table == null || !table.name().equals("history");
    for (String call : List.of("GET night", "GET night/inputs", "POST night/abort")) {
      refused(() -> b.ask(call), ErrorCode.NOT_FOUND, "There is no import night");
    }
    assertThat(b.ask("GET").path("imports")).isEmpty();
  }

  @Test
  void onlyATokenForAWholeNamespaceMakesIt() {
    b.access = (_, table) -> table == null || table.name().equals("history");
    refused(() -> b.ask("PUT night", creating(1)), ErrorCode.FORBIDDEN, "no namespace fleet");
    assertThat(a.catalog("GET", "", "").path("namespaces")).isEmpty();

    a.catalog("POST", "", Map.of("namespace", List.of("fleet")));
    assertThat(b.ask("PUT night", creating(1)).path("state").asText()).isEqualTo("open");
  }

  static Map<String, Object> creating(int parts) {
    JsonNode schema = Json.read(SchemaParser.toJson(SCHEMA).getBytes(UTF_8), JsonNode.class);
    return new HashMap<>(Map.of("table", "fleet.history", "parts", parts, "schema", schema));
  }

  private static Map<String, Object> creating(int parts, String field, Object value) {
    Map<String, Object> plan = creating(parts);
    plan.put(field, value);
    return plan;
  }

  private Report upload(String id, int part, int files) {
    JsonNode attempt = a.ask("POST " + id + "/parts/" + part + "/attempts");
    List<String> uris =
        IntStream.range(0, files)
            .mapToObj(n -> attempt.path("location").asText() + "/" + n + ".parquet")
            .toList();
    uris.forEach(this::put);
    return new Report(attempt.path("attempt").asText(), uris, Map.of(), null, null, null);
  }

  private void put(String uri) {
    store.put(uri.substring(store.root().length()), ONE_ROW).join();
  }

  private void work(String id, int part, int files) {
    assertThat(accepted(a, id, part, upload(id, part, files))).isTrue();
  }

  private static boolean accepted(TestNode node, String id, int part, Report report) {
    return node.ask("PUT " + id + "/parts/" + part, report).path("accepted").asBoolean();
  }

  /** The table's rows at each of its versions. */
  private List<Long> totals() {
    List<Long> totals = new ArrayList<>();
    for (JsonNode snapshot : b.table("GET").path("metadata").path("snapshots")) {
      totals.add(snapshot.path("summary").path("total-records").asLong());
    }
    return totals;
  }

  private List<String> keys(String prefix) {
    return store.list(prefix, "").join().stream().map(Listed::key).toList();
  }

  private List<String> dataFiles() {
    return keys("tables/").stream()
        .filter(k -> k.endsWith(".parquet"))
        .map(store.root()::concat)
        .toList();
  }

  private static void refused(ThrowingCallable call, ErrorCode code, String reason) {
    assertThatThrownBy(call)
        .satisfies(
            error ->
                assertThat(Futures.cause(error))
                    .hasMessageContaining(reason)
                    .isInstanceOfSatisfying(
                        FirthException.class, e -> assertThat(e.code()).isEqualTo(code)));
  }

  private static ByteBuf oneRow() {
    TextRows rows = new TextRows(RowSchema.unkeyed(SCHEMA, PartitionSpec.unpartitioned()));
    rows.addCells(List.of("n"), List.of("7"), 1);
    return rows.encode(UnpooledByteBufAllocator.DEFAULT).getFirst().bytes();
  }
}
