package dev.firth.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.Listed;
import dev.firth.tables.Flush;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.ImmutableGenericPartitionStatisticsFile;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest {
  private static final long GRACE_MS = 600_000;

  /** It sorts before every other note, so it is a bound of each file that has it. */
  private static final String SECRET = "a-secret";

  private final OneNode node = new OneNode(GRACE_MS);
  private int next;

  @Test
  void rowsLeaveEveryObjectButAQueryKeepsItsGracePeriod() throws IOException {
    Engine engine = new Engine(node, "firth.compaction.files", "4");
    for (int i = 0; i < 12; i++) {
      writePair(SECRET);
      node.loop.advance(20_000);
    }
    assertThat(node.count("compactions")).isPositive();
    assertThat(holders(engine))
        .anyMatch(key -> key.endsWith(".avro"))
        .anyMatch(key -> key.endsWith(".parquet"));

    call("PUT", "e", "{'where': ['note=" + SECRET + "']}");
    awaitState("e", "expiring");
    long oldest = engine.table().snapshots().iterator().next().snapshotId();
    List<String> before = holders(engine).stream().filter(key -> key.endsWith(".parquet")).toList();
    awaitState("e", "deleting");
    node.loop.advance(GRACE_MS - 10_000);
    assertThat(engine.table().snapshot(oldest)).isNull();
    assertThat(holders(engine)).containsAll(before);

    assertThat(awaitState("e", "erased").path("rows").asLong()).isEqualTo(12);
    assertThat(holders(engine)).isEmpty();
    assertThat(engine.numbers()).isEqualTo(numbers(24, n -> n % 2 == 1));
  }

  @Test
  void aMalformedRowThatMayMatchIsNamedUntilItIsGone() throws IOException {
    Engine engine = new Engine(node, "firth.bad-rows", "rescue");
    node.write(OneNode.SELF, "{'n': 0,, 'robot': 1, 'note': '" + SECRET + "'}");
    node.write(OneNode.SELF, "{'n': 1, 'robot': 0}");

    call("PUT", "e", "{'where': ['robot=1']}");
    node.loop.advance(5 * GRACE_MS);
    assertThat(call("GET", "e", "").path("obstacles").toString()).contains("1 rescued row");
    assertThat(holders(engine)).isNotEmpty();

    call("PUT", "bad", "{'where': ['_bad_reason is not null']}");
    awaitState("e", "erased");
    assertThat(holders(engine)).isEmpty();
    assertThat(engine.numbers()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'n': 9,, 'robot': 1, 'note': '%s'}       | false
          {'n': 9,, 'robot': 1, 'note': '%s'}       | true
          {'robot': 9, 'n{'robot': 1, 'note': '%s'} | false
          '1,9,%s'                                  | false
          {'ts': 'soon', 'robot': [1], 'note': '%s'} | false
          {'Robot': 1, 'note': '%s'}                | false
          """)
  void soIsOneWhoseKeyCameFromItsGatewaysWriteId(String line, boolean partitioned)
      throws IOException {
    Engine engine = new Engine(node, "firth.bad-rows", "rescue");
    if (partitioned) {
      engine.table().updateSpec().addField("robot").commit();
    }
    node.writeId = "9:7";
    node.write(OneNode.SELF, line.formatted(SECRET));
    assertThat(engine.rows()).extracting(row -> row.getField("robot")).containsExactly(9);

    call("PUT", "e", "{'where': ['robot=1']}");
    node.loop.advance(5 * GRACE_MS);

    assertThat(call("GET", "e", "").path("obstacles").toString()).contains("1 rescued row");
  }

  @Test
  void soIsATornLineThatAnotherRowWasJoinedTo() {
    var _ = new Engine(node, "firth.bad-rows", "rescue");
    String joined = "{'robot': 9, 'note': 'other', 'n{'robot': 1, 'note': '%s'}";
    node.write(OneNode.SELF, joined.formatted(SECRET) + "\n" + joined.formatted("third"));

    call("PUT", "e", "{'where': ['note=" + SECRET + "']}");
    node.loop.advance(5 * GRACE_MS);

    assertThat(call("GET", "e", "").path("obstacles").toString()).contains("2 rescued row");
  }

  @Test
  void soIsARowWhoseFieldWasRescuedBeforeItsColumnCame() throws IOException {
    Engine engine = new Engine(node, "firth.unknown-fields", "rescue");
    node.write(OneNode.SELF, "{'n': 0, 'robot': 1, 'mail': '" + SECRET + "'}");
    node.write(
        OneNode.SELF, "{'n': 1, 'robot': 1, 'mail': 'other'}\n{'n': 2, 'robot': 1, 'fps': 3}");
    engine.table().updateSchema().addColumn("mail", Types.StringType.get()).commit();
    engine.table().updateSchema().renameColumn("mail", "email").commit();

    call("PUT", "e", "{'where': ['robot=1', 'email=" + SECRET + "']}");
    node.loop.advance(5 * GRACE_MS);
    assertThat(call("GET", "e", "").path("obstacles").toString()).contains("1 rescued row");

    call("PUT", "looked", "{'where': ['n=0']}");
    awaitState("e", "erased");
    assertThat(holders(engine)).isEmpty();
    assertThat(engine.numbers()).containsExactly(1, 2);
  }

  @Test
  void soIsOneWhoseSenderPutsASpaceBeforeEachColon() throws IOException {
    Engine engine = new Engine(node, "firth.unknown-fields", "rescue");
    node.write(OneNode.SELF, "{'n' : 0, 'robot' : 1, 'owner' : {'mail' : '" + SECRET + "'}}");
    Types.NestedField mail = Types.NestedField.optional(1, "mail", Types.StringType.get());
    engine.table().updateSchema().addColumn("owner", Types.StructType.of(mail)).commit();

    call("PUT", "e", "{'where': ['owner.mail=" + SECRET + "']}");
    node.loop.advance(5 * GRACE_MS);

    assertThat(call("GET", "e", "").path("obstacles").toString()).contains("1 rescued row");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDamagedEarlierVersionLeavesNoRowBehind(boolean lost) throws IOException {
    Engine engine = new Engine(node);
    for (int i = 0; i < 4; i++) {
      writePair(SECRET);
    }
    String list =
        node.storage.key(engine.table().currentSnapshot().manifestListLocation()).orElseThrow();
    call("PUT", "e", "{'where': ['note=" + SECRET + "']}");
    awaitState("e", "expiring");
    node.store.delete(List.of(list)).join();
    if (!lost) {
      node.store.put(list, Unpooled.wrappedBuffer(new byte[10])).join();
    }

    awaitState("e", "erased");
    assertThat(holders(engine)).isEmpty();
    assertThat(node.store.get(list).join()).isEmpty();
    assertThat(engine.numbers()).containsExactly(1, 3, 5, 7);
  }

  @Test
  void badRowsThatAreProvenToBeOthersStayAndAreNoObstacle() {
    Engine engine = new Engine(node, "firth.bad-rows", "rescue");
    node.writeId = "9:7";
    node.write(OneNode.SELF, "{'n': 'five', 'robot': 17}\n{'n': 'five', 'robot': 0}");
    node.write(
        OneNode.SELF, "{'n': 1, 'robot': 2, 'ts': 'soon'}\n{'n': 3, 'robot': 1, 'ts': 'soon'}");

    call("PUT", "e", "{'where': ['robot=1']}");

    assertThat(awaitState("e", "erased").path("rows").asLong()).isEqualTo(1);
    assertThat(engine.rows()).hasSize(3);
  }

  /** None of these spells the value that the erasure names. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'n': 9,, 'robot': 9, 'note': 'Qu\\u0061y'} | note=Quay
          {'robot': 9, 'note': 'Qua                  | note=Quay
          {'robot': 9, 'ntoe': 'Kay'}                | note=Quay
          {'n': 9,, 'robot': 2e1}                    | robot=20
          {'robot': '0x14'}                          | robot=20
          {'robot': 9, 'n': 'x', 'robot': 2e1}       | robot=20
          """)
  void everyBadRowThatIsNotProvenToBeAnothersIsNamed(String line, String condition) {
    var _ = new Engine(node, "firth.bad-rows", "rescue");
    node.writeId = "9:7";
    node.write(OneNode.SELF, line);

    call("PUT", "e", "{'where': ['" + condition + "']}");
    node.loop.advance(5 * GRACE_MS);

    assertThat(call("GET", "e", "").path("obstacles").toString()).contains("rescued row");
  }

  @ParameterizedTest
  @CsvSource({"_bad_row, true", "_bad_row, false", "_rescued, true", "_rescued, false"})
  void soIsOneWhoseColumnHasBeenRenamedOrDropped(String column, boolean renamed) {
    Engine engine = new Engine(node, "firth.bad-rows", "rescue", "firth.unknown-fields", "rescue");
    String comma = column.equals("_bad_row") ? "," : "";
    node.write(OneNode.SELF, "{'robot': 1,%s 'mail': '%s'}".formatted(comma, SECRET));
    UpdateSchema change = engine.table().updateSchema().addColumn("mail", Types.StringType.get());
    (renamed ? change.renameColumn(column, "earlier") : change.deleteColumn(column)).commit();

    call("PUT", "e", "{'where': ['mail=" + SECRET + "']}");
    node.loop.advance(5 * GRACE_MS);

    assertThat(call("GET", "e", "").path("obstacles").toString()).contains("1 rescued row");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'mail': 'Qu\\u0061y'", "'e-mail': 'Quay'", "'to': [{'at': 'QUAY 4'}]"})
  void soIsAnUnknownFieldThatIsEscapedOrHasAnotherName(String field) {
    Engine engine = new Engine(node, "firth.unknown-fields", "rescue");
    node.write(OneNode.SELF, "{'robot': 1, " + field + "}");
    engine.table().updateSchema().addColumn("mail", Types.StringType.get()).commit();

    call("PUT", "e", "{'where': ['mail=Quay']}");
    node.loop.advance(5 * GRACE_MS);

    assertThat(call("GET", "e", "").path("obstacles").toString()).contains("1 rescued row");
  }

  @Test
  void rowsStreamedAfterTheCutStayEvenIfACompactionWinsAndMixesThemIn() throws IOException {
    Engine engine = new Engine(node, "firth.compaction.files", "4");
    writePair(SECRET);
    CompletableFuture<Void> paused = new CompletableFuture<>();
    node.writerChecked = paused;
    call("PUT", "e", "{'where': ['robot=1']}");
    node.loop.advance(1_000);
    node.writerChecked = Futures.done();
    for (int i = 0; i < 9; i++) {
      writePair("later");
    }
    node.loop.advance(60_000);
    assertThat(node.liveFiles()).isOne();

    paused.complete(null);

    assertThat(awaitState("e", "erased").path("rows").asLong()).isOne();
    assertThat(holders(engine)).isEmpty();
    assertThat(engine.numbers()).isEqualTo(numbers(20, n -> n > 0));
  }

  @Test
  void itWaitsForRowsThatAreOnlyInALogAndForLogsThatOutliveTheFiles() {
    Engine engine = new Engine(node);
    node.logs.add("first");
    call("PUT", "e", "{'where': ['robot=1']}");
    node.loop.advance(GRACE_MS);
    writePair(SECRET);
    node.logs.set(0, "second");
    node.loop.advance(5 * GRACE_MS);
    assertThat(engine.numbers()).containsExactly(1);
    assertThat(call("GET", "e", "").path("state").asText()).isEqualTo("deleting");

    node.logs.clear();
    awaitState("e", "erased");
  }

  @Test
  void aLiveNodesLostUploadGoesAndItsPendingFlushStays() throws IOException {
    Engine engine = new Engine(node);
    node.upload(OneNode.SELF, "{'robot': 1, 'n': 0, 'note': '" + SECRET + "'}");
    writePair(SECRET);
    Flush pending = node.upload(OneNode.SELF, "{'robot': 1, 'n': 7}");

    call("PUT", "e", "{'where': ['robot=1']}");
    awaitState("e", "erased");

    assertThat(holders(engine)).isEmpty();
    node.commit(pending);
    assertThat(engine.numbers()).containsExactly(1, 7);
  }

  @Test
  void rowsThatOnlyATagAndABranchKeepAreNamedAndGoWithForce() throws IOException {
    Engine engine = new Engine(node);
    writePair(SECRET);
    long first = engine.table().currentSnapshot().snapshotId();
    engine.change(
        next ->
            next.setRef("billing", SnapshotRef.tagBuilder(first).build())
                .setBranchSnapshot(first, "audit"));
    engine.table().newDelete().deleteFile(engine.files().getFirst()).commit();
    writePair("other");

    call("PUT", "e", "{'where': ['n=0']}");
    node.loop.advance(4 * GRACE_MS);
    assertThat(obstacles()).contains("tag 'billing'", "branch 'audit'");
    assertThat(engine.table().snapshot(first)).isNotNull();

    call("PUT", "e", "{'force': true}");
    awaitState("e", "erased");
    assertThat(engine.table().refs()).doesNotContainKeys("billing", "audit");
    assertThat(holders(engine)).isEmpty();
    assertThat(engine.numbers()).containsExactly(2, 3);
  }

  @Test
  void anEnginesFileIsCopiedWithItsDeletesAndAgainAfterARollback() throws IOException {
    Engine engine = new Engine(node, Map.of());
    DataFile file = engine.upload("a", 900);
    engine.table().newAppend().appendFile(file).commit();
    engine.deletePosition(file, 3);
    engine.deletePosition(file, 700);
    long before = engine.table().currentSnapshot().snapshotId();

    call("PUT", "e", "{'where': ['robot=1', 'n>=600']}");
    assertThat(awaitState("e", "expiring").path("rows").asLong()).isEqualTo(99);
    engine.change(next -> next.setBranchSnapshot(before, "main"));
    engine.table().updateSchema().renameColumn("robot", "unit").commit();
    awaitState("e", "erased");

    assertThat(engine.numbers()).isEqualTo(numbers(900, n -> n != 3 && (n < 600 || n % 3 != 1)));
    assertThat(exists(file)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartitionsValueLeavesDeleteFilesSummariesAndStatistics(boolean sharedManifest)
      throws IOException {
    Engine engine = partitionedByNotes();
    DataFile secret = engine.uploadPartition(SECRET, 0, 1);
    DataFile plain = engine.uploadPartition("plain", 2, 3);
    engine.table().newAppend().appendFile(secret).appendFile(plain).commit();
    RowDelta delta = engine.table().newRowDelta().addDeletes(engine.uploadDelete(secret, 0));
    if (sharedManifest) {
      delta.addDeletes(engine.uploadDelete(plain, 0)).commit();
    } else {
      delta.commit();
      engine.deletePosition(plain, 0);
    }
    node.loop.advance(GRACE_MS);
    assertThat(holders(engine))
        .anyMatch(key -> key.endsWith(".metadata.json"))
        .anyMatch(key -> key.endsWith("index.json"))
        .anyMatch(key -> key.endsWith("-at-0.parquet"));

    call("PUT", "e", "{'where': ['note=" + SECRET + "']}");
    awaitState("e", "expiring");
    String statistics = engine.metadataFileLocation("partition-stats");
    node.loop.await(
        node.storage.put(node.storage.key(statistics).orElseThrow(), SECRET.getBytes(UTF_8)));
    engine
        .table()
        .updatePartitionStatistics()
        .setPartitionStatistics(
            ImmutableGenericPartitionStatisticsFile.builder()
                .snapshotId(engine.table().currentSnapshot().snapshotId())
                .path(statistics)
                .fileSizeInBytes(SECRET.length())
                .build())
        .commit();
    awaitState("e", "erased");

    assertThat(holders(engine)).isEmpty();
    assertThat(engine.numbers()).containsExactly(3);
  }

  @Test
  void anUncommittedDeleteFileIsNamedAndGoesWithForce() throws IOException {
    Engine engine = partitionedByNotes();
    DataFile secret = engine.uploadPartition(SECRET, 0, 1);
    engine.table().newAppend().appendFile(secret).commit();
    String uncommitted = engine.uploadDelete(secret, 0).location();

    call("PUT", "e", "{'where': ['note=" + SECRET + "']}");
    node.loop.advance(5 * GRACE_MS);
    assertThat(obstacles()).contains(uncommitted);

    call("PUT", "e", "{'force': true}");
    awaitState("e", "erased");
    assertThat(holders(engine)).isEmpty();
  }

  @Test
  void rowsOfAVersionThatWasRolledBackGo() throws IOException {
    Engine engine = new Engine(node, Map.of());
    engine.table().newAppend().appendFile(engine.upload("without", 1)).commit();
    long first = engine.table().currentSnapshot().snapshotId();
    DataFile with = engine.upload("with", 3);
    engine.table().newAppend().appendFile(with).commit();
    engine.change(next -> next.setBranchSnapshot(first, "main"));

    call("PUT", "e", "{'where': ['robot=1']}");
    awaitState("e", "erased");

    assertThat(exists(with)).isFalse();
    assertThat(engine.numbers()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBranchAheadOfMainIsNamedAndGoesWithForce(boolean mainHasRows) throws IOException {
    Engine engine = new Engine(node, Map.of());
    if (mainHasRows) {
      engine.table().newAppend().appendFile(engine.upload("without", 1)).commit();
    }
    DataFile with = engine.upload("with", 3);
    engine.table().newAppend().appendFile(with).toBranch("audit").commit();

    call("PUT", "e", "{'where': ['robot=1']}");
    node.loop.advance(4 * GRACE_MS);
    assertThat(obstacles()).contains("branch 'audit'");

    call("PUT", "e", "{'force': true}");
    awaitState("e", "erased");
    assertThat(exists(with)).isFalse();
  }

  @Test
  void aStagedWriteThatIsPublishedMeanwhileLosesItsRowsToo() throws IOException {
    Engine engine = new Engine(node, Map.of());
    engine.table().newAppend().appendFile(engine.upload("a", 2)).commit();
    DataFile with = engine.upload("staged", 3);
    engine.table().newAppend().appendFile(with).set("wap.id", "night").stageOnly().commit();
    long staged = engine.refresh().snapshots().getLast().snapshotId();

    call("PUT", "e", "{'where': ['robot=1']}");
    node.loop.advance(GRACE_MS);
    assertThat(obstacles()).contains("staged write 'night'");
    engine.table().manageSnapshots().cherrypick(staged).commit();
    awaitState("e", "erased");

    assertThat(engine.numbers()).containsExactly(0, 0, 2);
    assertThat(exists(with)).isFalse();
  }

  @Test
  void anEnginesUncommittedFileIsNamedOnlyIfItHasTheRows() throws IOException {
    Engine engine = new Engine(node, Map.of());
    DataFile with = engine.upload("with", 2);
    DataFile without = engine.upload("without", 1);

    call("PUT", "e", "{'where': ['robot=1']}");
    node.loop.advance(5 * GRACE_MS);
    assertThat(obstacles()).contains(with.location()).doesNotContain(without.location());
    assertThat(exists(with)).isTrue();

    call("PUT", "e", "{'force': true}");
    awaitState("e", "erased");
    assertThat(exists(with)).isFalse();
    assertThat(exists(without)).isTrue();
  }

  @Test
  void equalityDeletesAreNamedAndACancelledErasureChangesNothing() throws IOException {
    Engine engine = new Engine(node);
    writePair("other");
    engine.deleteOnRead(1);

    call("PUT", "e", "{'where': ['note!=" + SECRET + "']}");
    node.loop.advance(1_000);
    assertThat(obstacles()).contains("equality deletes");

    assertThat(call("DELETE", "e", "").path("state").asText()).isEqualTo("cancelled");
    node.loop.advance(4 * GRACE_MS);
    assertThat(engine.numbers()).containsExactly(0);
    assertThat(engine.table().snapshots()).hasSize(2);
    assertThat(holders(engine)).isEmpty();
  }

  @Test
  void aFileThatCannotBeReadIsNamed() {
    Engine engine = new Engine(node);
    writePair(SECRET);
    DataFile file = engine.files().getFirst();
    node.loop.await(
        node.storage.touch(
            node.storage.key(file.location()).orElseThrow(),
            new byte[(int) file.fileSizeInBytes()]));

    call("PUT", "e", "{'where': ['robot=1']}");
    node.loop.advance(GRACE_MS);

    assertThat(obstacles()).contains(file.location());
  }

  /** The larger file is read by ranges. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void twoErasuresShareATable(int noteWords) {
    Engine engine = new Engine(node);
    node.write(
        OneNode.SELF,
        IntStream.range(0, 60_000)
            .mapToObj(
                n ->
                    "{'robot': %d, 'n': %d, 'note': '%s'}"
                        .formatted(
                            n % 9, n, Stream.generate(node.loop::nonce).limit(noteWords).toList()))
            .collect(Collectors.joining("\n")));
    call("PUT", "e", "{'where': ['robot<5']}");
    call("PUT", "f", "{'where': ['n>=50000']}");

    awaitState("e", "erased");
    awaitState("f", "erased");

    assertThat(engine.numbers()).isEqualTo(numbers(50_000, n -> n % 9 >= 5));
    assertThat(node.storedFiles()).hasSize(1);
  }

  @Test
  void rowsCanBeChosenByNulls() {
    Engine engine = new Engine(node);
    node.write(OneNode.SELF, "{'robot': 1, 'n': 0, 'note': 'x'}\n{'robot': 1, 'n': 1}");
    engine.table().updateSchema().addColumn("added", Types.StringType.get()).commit();

    call("PUT", "e", "{'where': ['note is not null', 'added IS NULL']}");
    awaitState("e", "erased");

    assertThat(engine.numbers()).containsExactly(1);
  }

  /** A file that is written after the drop lacks the column, so all its rows would read as null. */
  @Test
  void aTestForNullStopsOnceItsColumnIsDropped() {
    Engine engine = new Engine(node);
    node.logs.add("holds the first step up");
    call("PUT", "e", "{'where': ['note is null']}");
    engine.table().updateSchema().deleteColumn("note").commit();
    node.write(OneNode.SELF, "{'robot': 1, 'n': 0}");

    node.logs.clear();
    node.loop.advance(GRACE_MS);

    assertThat(engine.numbers()).containsExactly(0);
    assertThat(obstacles()).contains("dropped");
  }

  /** Read as one comparison with a long string, each of these is true of every row. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "note!=plain and robot=1",
        "note != plain AND n is null",
        "note>=a or note<=b",
        "note!=plain,robot=1",
        "note!=plain && n<1",
        "note!=\\\"plain\\\"",
        "note!=\u2018plain\u2019"
      })
  void aConditionThatMayMeanSomethingElseIsRefused(String condition) {
    new Engine(node);

    assertThatThrownBy(() -> call("PUT", "e", "{'where': ['" + condition + "']}"))
        .hasMessageContaining("single quotes");
  }

  @Test
  void inSingleQuotesAnyTextIsOneValue() {
    Engine engine = new Engine(node);
    writePair("a and n=1");

    call("PUT", "e", "{'where': ['note=\\u0027a and n=1\\u0027']}");
    awaitState("e", "expiring");

    assertThat(engine.numbers()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pose.x<5", "pose.x!=9"})
  void noComparisonIsTrueOfARequiredFieldOfAMissingStruct(String condition) {
    Engine engine = new Engine(node);
    Types.StructType pose =
        Types.StructType.of(Types.NestedField.required(9, "x", Types.IntegerType.get()));
    engine.table().updateSchema().addColumn("pose", pose).commit();
    node.write(
        OneNode.SELF,
        """
        {'robot': 1, 'n': 0}
        {'robot': 1, 'n': 1, 'pose': {'x': 1}}
        {'robot': 1, 'n': 2, 'pose': {'x': 9}}""");

    call("PUT", "e", "{'where': ['" + condition + "']}");
    awaitState("e", "expiring");

    assertThat(engine.numbers()).containsExactly(0, 2);
  }

  @Test
  void badRequestsAreRefused() {
    new Engine(node);
    call("PUT", "e", "{'where': ['robot=1']}");
    Map.of(
            "{'where': ['robot=2']}",
            "another condition",
            "{'where': []}",
            "at least one",
            "{'where': ['robo=1']}",
            "no column 'robo'",
            "{'where': ['robot=x']}",
            "Cannot compare",
            "{'were': ['robot=1']}",
            "takes only")
        .forEach(
            (body, message) ->
                assertThatThrownBy(() -> call("PUT", "e", body)).hasMessageContaining(message));
    assertThatThrownBy(() -> call("PUT", "f", "{}")).hasMessageContaining("no erasure 'f'");
  }

  @Test
  void sinksFindTheirLastCommitsAfterErasuresAndThinning() throws IOException {
    Engine engine = new Engine(node, "firth.recent-snapshots", "4");
    writePair(SECRET);
    append(engine, "spark.sql.streaming.queryId", "q", "spark.sql.streaming.epochId", "6");
    append(engine, "spark.sql.streaming.queryId", "q", "spark.sql.streaming.epochId", "7");
    append(engine, "flink.job-id", "f", "flink.max-committed-checkpoint-id", "3");
    append(engine, "flink.job-id", "g", "flink.max-committed-checkpoint-id", "1");
    append(engine, "my.offset", "40");

    for (String id : List.of("first", "second")) {
      call("PUT", id, "{'where': ['note=" + SECRET + "']}");
      awaitState(id, "erased");
      IntStream.range(0, 40).forEach(_ -> writePair("plain"));
      node.loop.advance(GRACE_MS);
    }

    assertThat(holders(engine)).isEmpty();
    assertThat(lastSummary(engine, "spark.sql.streaming.queryId", "q"))
        .containsEntry("spark.sql.streaming.epochId", "7");
    assertThat(lastSummary(engine, "flink.job-id", "f"))
        .containsEntry("flink.max-committed-checkpoint-id", "3");
    assertThat(lastSummary(engine, "flink.job-id", "g"))
        .containsEntry("flink.max-committed-checkpoint-id", "1");
    assertThat(lastSummary(engine, "my.offset", "40")).isNotEmpty();
  }

  @Test
  void sinksFindTheirLastCommitsAfterAnEnginesExpiry() throws IOException {
    Engine engine = new Engine(node);
    append(engine, "spark.sql.streaming.queryId", "q", "spark.sql.streaming.epochId", "7");
    append(engine, "flink.job-id", "f", "flink.max-committed-checkpoint-id", "3");

    for (int round = 0; round < 2; round++) {
      writePair("plain");
      List<Integer> rows = engine.numbers();
      engine
          .table()
          .expireSnapshots()
          .expireOlderThan(Long.MAX_VALUE)
          .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
          .commit();
      node.loop.advance(2 * GRACE_MS);

      assertThat(lastSummary(engine, "spark.sql.streaming.queryId", "q"))
          .containsEntry("spark.sql.streaming.epochId", "7");
      assertThat(lastSummary(engine, "flink.job-id", "f"))
          .containsEntry("flink.max-committed-checkpoint-id", "3");
      assertThat(engine.numbers()).isEqualTo(rows);
    }
  }

  @Test
  void aSinksOlderCommitDoesNotHideOneThatTheErasureKeeps() throws IOException {
    Engine engine = new Engine(node);
    append(engine, "flink.job-id", "f", "flink.max-committed-checkpoint-id", "3");
    writePair(SECRET);
    call("PUT", "e", "{'where': ['note=" + SECRET + "']}");
    awaitState("e", "expiring");
    append(engine, "flink.job-id", "f", "flink.max-committed-checkpoint-id", "4", "new", "field");

    awaitState("e", "deleting");

    assertThat(lastSummary(engine, "flink.job-id", "f"))
        .containsEntry("flink.max-committed-checkpoint-id", "4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDropThatWouldLeaveTheRowsWaitsForTheErasure(boolean streams) throws IOException {
    Engine engine = streams ? new Engine(node) : new Engine(node, Map.of());
    append(engine);
    call("PUT", "e", "{'where': ['robot=0']}");

    assertThat(drop(false).body()).asString(UTF_8).contains("erasures [e] under way");
    awaitState("e", "deleting");
    assertThat(drop(false).status()).isEqualTo(400);

    assertThat(drop(true).status()).isEqualTo(204);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableCanBeDroppedOnceItsErasureHasEnded(boolean cancelled) throws IOException {
    append(new Engine(node, Map.of()));
    call("PUT", "e", "{'where': ['robot=0']}");
    if (cancelled) {
      call("DELETE", "e", "");
    } else {
      awaitState("e", "erased");
    }

    assertThat(drop(false).status()).isEqualTo(204);
  }

  private ApiResponse drop(boolean purge) {
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "events");
    Map<String, String> query = Map.of("purgeRequested", Boolean.toString(purge));
    return node.loop.await(
        node.tables
            .catalog()
            .handle(new ApiRequest("DELETE", path, query, Map.of(), new byte[0], Access.OPEN)));
  }

  /** Appends a row with these fields and their values in the summary. */
  private void append(Engine engine, String... summary) throws IOException {
    AppendFiles append = engine.table().newAppend().appendFile(engine.upload(node.loop.nonce(), 1));
    for (int i = 0; i < summary.length; i += 2) {
      append.set(summary[i], summary[i + 1]);
    }
    append.commit();
  }

  /** Searches the ancestors as a sink does when it restarts. */
  private static Map<String, String> lastSummary(Engine engine, String field, String value) {
    for (Snapshot snapshot : SnapshotUtil.currentAncestors(engine.table())) {
      if (value.equals(snapshot.summary().get(field))) {
        return snapshot.summary();
      }
    }
    return Map.of();
  }

  /** Retention has its manifests indexed, and drops nothing, as no row has a time. */
  private Engine partitionedByNotes() {
    Engine engine =
        new Engine(
            node,
            Map.of(
                "write.summary.partition-limit",
                "10",
                "firth.large-manifest-files",
                "1",
                "firth.retention.column",
                "ts",
                "firth.retention.ms",
                "86400000"));
    engine.table().updateSpec().addField("note").commit();
    return engine;
  }

  /** A row of robot 1 with an even number and this note, and a row of robot 2. */
  private void writePair(String note) {
    node.write(
        OneNode.SELF,
        "{'robot': 1, 'n': %d, 'note': '%s'}\n{'robot': 2, 'n': %d, 'note': 'plain'}"
            .formatted(next, note, next + 1));
    next += 2;
  }

  private static List<Integer> numbers(int end, IntPredicate kept) {
    return IntStream.range(0, end).filter(kept).boxed().toList();
  }

  private JsonNode call(String method, String id, String body) {
    return call(node, method, id, body);
  }

  static JsonNode call(OneNode node, String method, String id, String body) {
    ApiRequest request =
        new ApiRequest(
            method,
            List.of("fleet.events", id),
            Map.of(),
            Map.of(),
            body.replace('\'', '"').getBytes(UTF_8),
            Access.OPEN);
    return Json.read(
        node.loop.await(node.upkeep.erasures().api().handle(request)).body(), JsonNode.class);
  }

  private String obstacles() {
    return call("GET", "e", "").path("obstacles").toString();
  }

  private JsonNode awaitState(String id, String state) {
    return awaitState(node, id, state);
  }

  static JsonNode awaitState(OneNode node, String id, String state) {
    JsonNode status = call(node, "GET", id, "");
    for (long waitedMs = 0; !status.path("state").asText().equals(state); waitedMs += 5_000) {
      assertThat(waitedMs).as(status.toString()).isLessThan(6 * GRACE_MS);
      node.loop.advance(5_000);
      status = call(node, "GET", id, "");
    }
    return status;
  }

  private boolean exists(DataFile file) {
    return node.store.get(node.storage.key(file.location()).orElseThrow()).join().isPresent();
  }

  /** The keys of all objects that have the secret, once they are decoded. */
  private List<String> holders(Engine engine) throws IOException {
    Schema schema = engine.table().schema();
    List<String> keys = new ArrayList<>();
    for (Listed object : node.loop.await(node.storage.list(""))) {
      byte[] bytes = node.store.get(object.key()).join().orElseThrow().bytes();
      StringBuilder text = new StringBuilder(object.key() + new String(bytes, ISO_8859_1));
      if (object.key().endsWith(".avro")) {
        new DataFileStream<>(new ByteArrayInputStream(bytes), new GenericDatumReader<>())
            .forEach(text::append);
      } else if (object.key().endsWith(".parquet") && object.key().contains("/rows/")) {
        Parquet.read(new InMemoryInputFile(bytes))
            .project(schema)
            .createReaderFunc(file -> GenericParquetReaders.buildReader(schema, file))
            .build()
            .forEach(text::append);
      }
      if (text.indexOf(SECRET) >= 0) {
        keys.add(object.key());
      }
    }
    return keys;
  }
}
