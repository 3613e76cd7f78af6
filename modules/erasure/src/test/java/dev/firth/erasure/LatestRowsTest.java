package dev.firth.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Futures;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.Timing;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.Listed;
import dev.firth.tables.latest.LatestTables;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The table of each key's latest row, beside all that can happen to its source. */
class LatestRowsTest {
  private static final long GRACE_MS = 120_000;
  private static final long ROUND_MS = 4_000;
  private static final String THROUGH = "firth.complete-through-ms";
  private static final String BY = "firth.latest-by";

  private final OneNode node = new OneNode(GRACE_MS);
  private Engine source;
  private Engine latest;

  @Test
  void theHighestValueWinsThenTheLaterWriteAndNullsDoNotCount() {
    begin("n");
    assertThat(notes()).isEmpty();
    write("{'robot': 1, 'n': 5, 'note': 'newest'}", "{'robot': 2, 'n': -1, 'note': 'first'}");
    write("{'robot': 1, 'n': 4, 'note': 'late'}", "{'robot': 2, 'n': -1, 'note': 'second'}");
    write("{'robot': 1, 'note': 'null'}", "{'robot': 3, 'note': 'only null'}");

    assertThat(notes()).containsExactly("newest", "second");
    assertThat(latest.table().currentSnapshot().summary())
        .containsEntry(
            "firth.source-snapshot-id", "" + source.table().currentSnapshot().snapshotId())
        .containsKey("firth.complete-through-ms");
    assertThat(node.count("latest_searches")).isZero();
  }

  @Test
  void floatsRankByValueAcrossAWideningAndNanDoesNotCount() {
    begin("n");
    source.table().updateSchema().addColumn("t", Types.FloatType.get()).commit();
    source.table().updateProperties().set(BY, "t").commit();
    write("{'robot': 1, 't': -1.5, 'note': 'a'}", "{'robot': 2, 't': 0.0, 'note': 'old'}");
    source.table().updateSchema().updateColumn("t", Types.DoubleType.get()).commit();
    write("{'robot': 1, 't': -2.5, 'note': 'old'}", "{'robot': 2, 't': -0.0, 'note': 'b'}");
    write("{'robot': 1, 't': 'NaN', 'note': 'nan'}");

    assertThat(notes()).containsExactly("a", "b");
  }

  @Test
  void rowsCanBeOrderedByTheirOffsets() {
    begin("_offset");
    write("{'robot': 1, 'n': 9, 'note': 'old'}", "{'robot': 1, 'n': 1, 'note': 'new'}");

    assertThat(notes()).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theyEqualAQueryOfTheSourceAfterEveryChange(long seed) throws IOException {
    begin("n", "firth.compaction.files", "4");
    Random random = new Random(seed);
    for (int step = 0; step < 50; step++) {
      List<DataFile> files = source.files().stream().map(DataFile::copy).toList();
      DataFile any = files.isEmpty() ? null : files.get(random.nextInt(files.size()));
      switch (any == null ? 9 : random.nextInt(10)) {
        case 0 -> source.load().table().newDelete().deleteFile(any).commit();
        case 1, 2 -> deleteOnce(any, random.nextLong(any.recordCount()));
        // An engine's rows have no offsets, so they get values that no other row has.
        case 3 -> append("by-engine-" + step, random.nextInt(8), 2 * step + 1, "engine " + step);
        case 4 ->
            source.table().updateSchema().addColumn("c" + step, Types.LongType.get()).commit();
        default ->
            node.write(
                OneNode.SELF,
                String.join(
                    "\n",
                    IntStream.range(0, 4)
                        .mapToObj(
                            _ ->
                                "{'robot': %d, 'n': %d, 'note': '%d'}"
                                    .formatted(
                                        random.nextInt(8),
                                        2 * random.nextInt(40),
                                        random.nextInt()))
                        .toList()));
      }
      if (random.nextInt(3) > 0) {
        node.loop.advance(ROUND_MS + random.nextInt(10_000));
        assertEqualsQuery();
      }
    }

    assertThat(node.count("compactions")).isPositive();
    assertThat(node.count("latest_searches")).isPositive();
    assertThat(node.count("latest_rebuilds")).as("until the first row").isLessThanOrEqualTo(2);
  }

  @Test
  void compactionAndAnUpdateInPlaceNeedNoSearch() throws IOException {
    begin("n", "firth.compaction.files", "4");
    append("before", 9, 1, "before");
    for (int robot = 0; robot < 8; robot++) {
      write("{'robot': %d, 'n': 1, 'note': 'parked'}".formatted(robot));
    }
    node.loop.advance(2 * GRACE_MS);
    DataFile before =
        source.files().stream()
            .filter(f -> f.location().contains("before"))
            .findAny()
            .orElseThrow();
    DataFile after = source.upload("after", List.of(row(9, 1, "after")));
    source.table().newRowDelta().addDeletes(source.uploadDelete(before, 0)).addRows(after).commit();
    node.loop.advance(ROUND_MS);

    assertThat(notes()).hasSize(9).contains("after");
    assertThat(node.count("compactions")).isPositive();
    assertThat(node.count("latest_searches")).isZero();
  }

  @Test
  void aFileOfManyRowsIsSearchedInSlices() throws IOException {
    begin("n");
    List<Record> rows =
        IntStream.range(0, 140_000).mapToObj(n -> row(n / 50_000, n, "" + n)).toList();
    DataFile file = source.upload("large", rows);
    source.table().newAppend().appendFile(file).commit();
    source.deletePosition(file, 139_999);
    node.loop.advance(ROUND_MS);

    assertThat(notes()).containsExactly("139998", "49999", "99999");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileThatLeavesAColumnToItsPartitionIsAnObstacle(boolean copied) throws IOException {
    begin("n");
    DataFile bare = source.upload("bare", List.of(row(1, 1, "a"), row(2, 1, "b")));
    source.table().updateSchema().addColumn("depot", Types.StringType.get()).commit();
    source.table().updateSpec().addField("depot").commit();
    DataFile placed =
        DataFiles.builder(source.table().spec())
            .withPath(bare.location())
            .withFileSizeInBytes(bare.fileSizeInBytes())
            .withRecordCount(2)
            .withPartitionPath("depot=north")
            .build();
    source.table().newAppend().appendFile(placed).commit();
    if (copied) {
      ErasureTest.call(node, "PUT", "e", "{'where': ['robot=2']}");
      ErasureTest.awaitState(node, "e", "erased");
    }
    node.loop.advance(ROUND_MS);

    assertThatThrownBy(latest::rows)
        .hasMessageContaining("lacks a column that it is partitioned by");
  }

  @Test
  void theyAreGatheredAfreshIfTheirVersionOfTheSourceHasBeenCollected() {
    begin("n", "firth.recent-snapshots", "1", "history.expire.max-snapshot-age-ms", "1");
    write("{'robot': 1, 'n': 1, 'note': 'a'}");
    String list = source.table().currentSnapshot().manifestListLocation();
    node.failsLatestRows = true;
    while (node.store.get(node.storage.key(list).orElseThrow()).join().isPresent()) {
      write("{'robot': 2, 'n': 1, 'note': 'b'}");
      node.loop.advance(GRACE_MS);
    }
    assertThat(notes()).containsExactly("a");

    node.failsLatestRows = false;
    node.loop.advance(GRACE_MS);

    assertThat(notes()).containsExactly("a", "b");
  }

  @Test
  void retentionTakesAKeyAwayOrLeavesItAnOlderRow() {
    begin("ts", "firth.retention.column", "ts", "firth.retention.ms", "3600000");
    String row = "{'robot': %d, 'ts': '%s', 'note': '%s'}";
    Instant now = Instant.ofEpochMilli(node.loop.wallMs());
    write(row.formatted(1, now.minusSeconds(3_500), "gone"));
    write(row.formatted(2, now.minusSeconds(3_500), "gone too"));
    write(
        row.formatted(2, now.minusSeconds(3_550), "older"),
        row.formatted(2, now.minusSeconds(3_560), "oldest"),
        row.formatted(3, now, "young"));
    assertThat(notes()).containsExactly("gone", "gone too", "young");

    node.loop.advance(2 * GRACE_MS);

    assertThat(node.count("aged_out_files")).isPositive();
    assertThat(notes()).containsExactly("older", "young");
    assertEqualsQuery();
  }

  @Test
  void theyFollowTheSourcesSchemaNestedColumnsToo() {
    begin("n");
    Types.StructType stop =
        Types.StructType.of(Types.NestedField.optional(2, "x", Types.IntegerType.get()));
    source.table().updateSchema().addColumn("stops", Types.ListType.ofOptional(1, stop)).commit();
    write(
        "{'robot': 1, 'n': 1, 'note': 'a', 'stops': [{'x': 1}, null, {}]}",
        "{'robot': 2, 'n': 1, 'stops': []}");
    source
        .table()
        .updateSchema()
        .addColumn("stops", "y", Types.StringType.get())
        .updateColumn("stops.element.x", Types.LongType.get())
        .updateColumn("n", Types.LongType.get())
        .updateColumn("robot", Types.LongType.get())
        .deleteColumn("note")
        .commit();
    source
        .table()
        .updateSchema()
        .renameColumn("robot", "id")
        .addColumn("note", Types.LongType.get())
        .commit();
    write("{'id': 2, 'n': 0}", "{'id': 3, 'n': 1, 'note': 7, 'stops': [{'y': 'b'}, {'x': 2}]}");

    assertThat(latest.table().schema().asStruct()).isEqualTo(source.table().schema().asStruct());
    assertThat(latest.rows()).hasSize(3);
    assertEqualsQuery();
    assertThatThrownBy(() -> source.table().updateSchema().deleteColumn("n").commit())
        .hasMessageContaining(BY);
  }

  @Test
  void aListKeepsItsLengthWhenAllItsOldFieldsAreDropped() {
    begin("n");
    Types.StructType stop =
        Types.StructType.of(Types.NestedField.optional(2, "x", Types.IntegerType.get()));
    source.table().updateSchema().addColumn("stops", Types.ListType.ofOptional(1, stop)).commit();
    write("{'robot': 1, 'n': 1, 'stops': [{'x': 1}, {'x': 2}]}");
    source.table().updateSchema().addColumn("stops", "y", Types.StringType.get()).commit();
    source.table().updateSchema().deleteColumn("stops.x").commit();
    write("{'robot': 2, 'n': 1}");

    assertEqualsQuery();
    assertThat(latest.rows())
        .filteredOn(row -> row.getField("stops") instanceof List<?> stops && stops.size() == 2)
        .hasSize(1);
  }

  @Test
  void aColumnMayHaveTheNameOfTheirOwnLastOne() {
    begin("n");
    write("{'robot': 1, 'n': 1}");
    source.table().updateSchema().addColumn("_firth_origin", Types.StringType.get()).commit();
    write("{'robot': 2, 'n': 1, '_firth_origin': 'north'}");
    assertEqualsQuery();

    source.table().updateSchema().renameColumn("_firth_origin", "depot").commit();
    write("{'robot': 3, 'n': 1, 'depot': 'south'}");

    assertEqualsQuery();
  }

  @Test
  void aRoundThatFailsByItselfWithdrawsThem() {
    begin("n");
    write("{'robot': 1, 'n': 1, 'note': 'old'}");
    // The round's own column has this ID.
    Schema clashing = new Schema(optional(2_000_000_000, "odd", Types.IntegerType.get()));
    TableMetadata base = source.refresh();
    source.commit(base, base.updateSchema(TypeUtil.join(base.schema(), clashing)));
    write("{'robot': 1, 'n': 2, 'note': 'new'}");
    assertThatThrownBy(latest::rows).hasMessageContaining("not being kept");

    source.table().updateSchema().deleteColumn("odd").commit();
    node.loop.advance(ROUND_MS);

    assertThat(notes()).containsExactly("new");
  }

  @Test
  void theyAreUnder15SecondsOldWhenEachVersionHas64Files() {
    assertThat(greatestAgeMs(64)).isLessThan(15_000);
  }

  /** As when each of 64 owners flushes into four partitions. */
  @Test
  @ExpectedToFail("Latest rows can be over 15 s old under a busy source")
  void theyAreUnder15SecondsOldWhenEachVersionHas256Files() {
    assertThat(greatestAgeMs(256)).isLessThan(15_000);
  }

  /** Only reads of data files take time here, and each takes as long as the slowest trips. */
  private long greatestAgeMs(int filesInVersion) {
    begin("n", "firth.compaction.enabled", "false");
    source.table().updateSpec().addField("robot").commit();
    node.slowFolder = "/rows/";
    node.dataReads = () -> node.loop.sleep(200);
    long greatest = 0;
    for (int n = 0; n < 30; n++) {
      String row = "{'robot': %d, 'n': " + n + "}";
      node.write(
          OneNode.SELF,
          String.join("\n", IntStream.range(0, filesInVersion).mapToObj(row::formatted).toList()));
      node.loop.advance(Timing.TICK_MS);
      if (n > 0) {
        String through = latest.table().currentSnapshot().summary().get(THROUGH);
        greatest =
            Math.max(greatest, through == null ? 0 : node.loop.wallMs() - Long.parseLong(through));
      }
    }
    return greatest;
  }

  @Test
  void anErasedRowIsNeverServedOnceItsErasureIsSealedAndLeavesTheStore() {
    begin("n");
    write("{'robot': 1, 'n': 1, 'note': 'older'}", "{'robot': 1, 'n': 2, 'note': 'secret'}");
    assertThat(notes()).containsExactly("secret");
    List<String> before = storedVersions();
    LatestTables.Source stale = readSource();

    ErasureTest.call(node, "PUT", "e", "{'where': ['note=secret']}");
    while (!ErasureTest.call(node, "GET", "e", "").path("state").asText().equals("expiring")) {
      node.loop.advance(100);
    }
    assertThat(notes()).containsExactly("older");
    ErasureTest.awaitState(node, "e", "erased");

    List<String> after = storedVersions();
    assertThat(after).doesNotContainAnyElementsOf(before);
    node.loop.await(node.tables.latest().publish(stale, List.of()));
    assertThat(storedVersions()).as("a paused node uploads nothing").isEqualTo(after);
    assertThat(notes()).containsExactly("older");
  }

  @Test
  void anErasureDoesNotWaitForRowsThatCannotBeReplaced() {
    begin("n");
    write("{'robot': 1, 'n': 2, 'note': 'secret'}");
    node.failsLatestRows = true;
    write("{'robot': 2, 'n': 1, 'note': 'other'}");
    List<String> before = storedVersions();

    ErasureTest.call(node, "PUT", "e", "{'where': ['note=secret']}");
    ErasureTest.awaitState(node, "e", "erased");
    assertThat(before).isNotEmpty();
    assertThat(storedVersions()).isEmpty();
    assertThatThrownBy(latest::rows).hasMessageContaining("being gathered");

    node.failsLatestRows = false;
    assertThat(notes()).containsExactly("other");
  }

  @Test
  void equalityDeletesWithdrawThemUntilTheFilesAreRewritten() throws IOException {
    begin("n");
    write("{'robot': 1, 'n': 1, 'note': 'old'}");
    DataFile file = source.files().getFirst();
    source.deleteOnRead(1);
    node.loop.advance(ROUND_MS);
    assertThatThrownBy(latest::rows).hasMessageContaining("not being kept: Equality deletes");

    source
        .load()
        .table()
        .newOverwrite()
        .deleteFile(file)
        .addFile(source.upload("new", List.of(row(1, 2, "new"))))
        .commit();
    node.loop.advance(GRACE_MS / 4 + ROUND_MS);

    assertThat(notes()).containsExactly("new");
  }

  @Test
  void rowsPastTheLimitAreWithdrawnUntilTheyFitAgain() throws IOException {
    begin("n");
    String large = "x".repeat(500_000);
    List<Record> rows = IntStream.range(0, 1_100).mapToObj(robot -> row(robot, 1, large)).toList();
    source.table().newAppend().appendFile(source.upload("large", rows)).commit();
    node.loop.advance(ROUND_MS);
    assertThatThrownBy(latest::rows).hasMessageContaining("not being kept: They take over");
    write("{'robot': 2000, 'n': 1}");

    source.table().updateSchema().deleteColumn("note").commit();
    node.loop.advance(ROUND_MS);

    assertThat(latest.rows()).hasSize(1_101);
  }

  @Test
  void oldVersionsAreCollectedAndAnIdleSourceGetsNoNewOnes() {
    begin("n");
    for (int n = 0; n < 5; n++) {
      write("{'robot': 1, 'n': %d, 'note': '%1$d'}".formatted(n));
    }
    List<String> all = storedVersions();
    long rounds = node.count("latest_rounds");
    node.loop.advance(GRACE_MS - 30_000);
    assertThat(storedVersions()).containsAll(all);

    node.loop.advance(3 * GRACE_MS);

    assertThat(storedVersions()).as("metadata, list, manifest and data").hasSize(4);
    assertThat(node.count("latest_rounds")).isLessThanOrEqualTo(rounds + 1);
    assertThat(notes()).containsExactly("4");
  }

  @ParameterizedTest
  @CsvSource({".latest, false", ".latest-0.parquet, true"})
  void filesThatAnEngineDeletedAsOrphansAreMadeAgain(String part, boolean writesAgain) {
    begin("n");
    write("{'robot': 1, 'n': 1, 'note': 'kept'}");
    node.loop.await(
        node.storage.delete(storedVersions().stream().filter(key -> key.contains(part)).toList()));
    if (writesAgain) {
      write("{'robot': 1, 'n': 0}");
    }

    assertThat(notes()).containsExactly("kept");
  }

  @Test
  void readingThemNeedsTheRightToReadTheSource() {
    begin("n");
    write("{'robot': 1, 'n': 1, 'note': 'private'}");

    latest.access = (_, table) -> new TableName("fleet", "events__latest").equals(table);
    assertThatThrownBy(latest::rows).hasMessageContaining("404");
    latest.access = (scope, _) -> scope.name().equals("WRITE");
    assertThatThrownBy(latest::rows).hasMessageContaining("403");
    latest.access = (scope, table) -> scope.name().equals("READ") && OneNode.EVENTS.equals(table);
    assertThat(notes()).containsExactly("private");
  }

  @Test
  void theyCannotBeChangedAndHideNoTableOfTheirName() {
    begin("n");
    write("{'robot': 1, 'n': 1, 'note': 'kept'}");
    Table table = latest.table();
    assertThatThrownBy(() -> table.updateProperties().set("a", "b").commit())
        .hasMessageContaining("can only be loaded");
    assertThatThrownBy(() -> source.call("DELETE", Engine.TABLES + "/events__latest", new byte[0]))
        .hasMessageContaining("can only be loaded");

    String own =
        """
        {"name": "events__latest", "schema": {"type": "struct", "fields": [
          {"id": 1, "name": "own", "type": "int", "required": false}]}}""";
    source.call("POST", Engine.TABLES, own.getBytes(UTF_8));
    write("{'robot': 1, 'n': 2}");

    assertThat(latest.table().schema().findField("own")).isNotNull();
    assertThat(latest.rows()).isEmpty();
  }

  @Test
  void theyGoWithThePropertyOrTheSource() {
    begin("n");
    write("{'robot': 1, 'n': 1, 'note': 'kept'}");
    LatestTables.Source stale = readSource();
    source.table().updateProperties().remove(BY).commit();
    assertThatThrownBy(latest::rows).hasMessageContaining("404");
    node.loop.advance(3 * GRACE_MS);
    assertThat(storedVersions()).isEmpty();

    source.table().updateProperties().set(BY, "n").commit();
    node.loop.await(node.tables.latest().publish(stale, List.of()));
    assertThat(notes()).containsExactly("kept");
  }

  @ParameterizedTest
  @CsvSource({
    "firth.latest-by, note, must name",
    "firth.latest-by, missing, must name",
    "gc.enabled, false, gc.enabled"
  })
  void aSettingThatCannotWorkIsRefused(String property, String value, String message) {
    begin("n");

    assertThatThrownBy(() -> source.table().updateProperties().set(property, value).commit())
        .hasMessageContaining(message);
  }

  @Test
  void aTableWithoutAKeyIsRefused() {
    assertThatThrownBy(() -> new Engine(node, Map.of(BY, "n"))).hasMessageContaining("needs a key");
  }

  @Test
  void aRoundClaimsTheMemoryOfItsKeysHoweverWellTheyCompress() {
    int keys = 60_000;
    begin("n");
    List<Long> claims = new ArrayList<>();
    node.calls =
        (method, key) -> {
          if (method.startsWith("put") && key.endsWith(".latest-0.parquet")) {
            claims.add(node.heap.used(MemoryUse.LATEST_ROWS));
          }
        };

    write(
        IntStream.range(0, keys)
            .mapToObj("{'robot': %d, 'n': 1}"::formatted)
            .toArray(String[]::new));

    assertThat(claims).isNotEmpty().allMatch(bytes -> bytes >= 160L * keys);
    assertThat(latest.rows()).hasSize(keys);
  }

  @Test
  void loadsThatComeTogetherShareOneAnswer() {
    begin("n");
    write("{'robot': 1, 'n': 1}");
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "events__latest");
    ApiRequest load = new ApiRequest("GET", path, Map.of(), Map.of(), new byte[0], Access.OPEN);

    List<ApiResponse> answers =
        node.loop.await(Futures.map(Collections.nCopies(100, load), node.tables.catalog()::handle));

    assertThat(answers).allMatch(answer -> answer.status() == 200);
    // Arrays are equal only to themselves.
    assertThat(answers.stream().map(one -> one.parts().getFirst().array()).distinct().count())
        .isLessThan(3);
  }

  private void begin(String column, String... properties) {
    List<String> all = new ArrayList<>(List.of(BY, column));
    all.addAll(List.of(properties));
    source = new Engine(node, all.toArray(String[]::new));
    latest = source.on("events__latest");
    latest.refresh();
    source.refresh();
  }

  private void write(String... rows) {
    node.write(OneNode.SELF, String.join("\n", rows));
    node.loop.advance(ROUND_MS);
  }

  private Record row(int robot, int n, String note) {
    return GenericRecord.create(source.current().schema())
        .copy("robot", robot, "n", n, "note", note);
  }

  private void append(String name, int robot, int n, String note) throws IOException {
    source
        .table()
        .newAppend()
        .appendFile(source.upload(name, List.of(row(robot, n, note))))
        .commit();
  }

  private void deleteOnce(DataFile file, long position) throws IOException {
    String key = node.storage.key(file.location()).orElseThrow() + "-at-" + position + ".parquet";
    if (node.store.get(key).join().isEmpty()) {
      source.deletePosition(file, position);
    }
  }

  private LatestTables.Source readSource() {
    return node.loop.await(node.tables.latest().read(OneNode.EVENTS)).orElseThrow();
  }

  private List<String> notes() {
    return latest.rows().stream().map(row -> (String) row.getField("note")).sorted().toList();
  }

  private List<String> storedVersions() {
    return node.loop.await(node.storage.list("tables/")).stream()
        .map(Listed::key)
        .filter(key -> key.contains(".latest"))
        .toList();
  }

  @SuppressWarnings("unchecked")
  private void assertEqualsQuery() {
    Map<String, String> properties = source.table().properties();
    String by = properties.get(BY);
    Comparator<Record> rank =
        comparing((Record row) -> (Comparable<Object>) row.getField(by))
            .thenComparing(row -> (Long) row.getField("_offset"), nullsFirst(naturalOrder()));
    Map<Object, Record> expected = new HashMap<>();
    source.rows().stream()
        .filter(row -> row.getField(by) != null)
        .forEach(
            row ->
                expected.merge(
                    row.getField(properties.get("firth.bucket-key")),
                    row,
                    BinaryOperator.maxBy(rank)));
    assertThat(latest.rows().stream().map(this::values))
        .containsExactlyInAnyOrderElementsOf(expected.values().stream().map(this::values).toList());
  }

  /** Without the position, which Iceberg's reader adds where there are deletes. */
  private List<Object> values(Record row) {
    return source.current().schema().columns().stream().map(c -> row.getField(c.name())).toList();
  }
}
