package dev.firth.tables;

import static dev.firth.tables.TestCluster.files;
import static dev.firth.tables.TestCluster.uris;
import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg's own client commits, through a node that is not the committer, to a streaming table. */
final class OutsideCommitTest {
  private static final TableIdentifier EVENTS = TableIdentifier.of("fleet", "events");

  private final TestCluster cluster = TestCluster.inRealTime(3);
  private CatalogServer server;
  private RESTCatalog catalog;

  @BeforeEach
  void start() throws IOException {
    server = new CatalogServer(cluster, 2);
    catalog = server.connect("firth", Map.of());
  }

  @AfterEach
  void stop() throws IOException {
    catalog.close();
    server.close();
  }

  static LongStream pointsInATick() {
    return LongStream.iterate(0, ms -> ms < Ticks.TICK_MS, ms -> ms + 50);
  }

  @ParameterizedTest
  @MethodSource("pointsInATick")
  void aSlowWriterGetsInOnItsFirstRetryWhileFlushesWait(long startMs) {
    cluster.loop.advance(startMs);
    cluster.store.latency = true;
    Fleet fleet = new Fleet(cluster);
    CompletableFuture<Void> streaming = fleet.start(8);
    server.beforeCommit = () -> cluster.loop.advance(2_500);
    DataFile outside = cluster.file(fleet.table, 1);

    catalog.loadTable(EVENTS).newAppend().appendFile(outside).commit();
    cluster.loop.await(streaming);

    assertThat(cluster.count("commit_holds")).isEqualTo(1);
    assertThat(cluster.count("commit_conflicts") + cluster.count("commit_failovers")).isZero();
    assertThat(fleet.worstWaitMs()).isLessThan(4_500);
    BaseTable read = cluster.read();
    assertThat(uris(files(read.newScan()))).hasSize(3 * 8 + 1).contains(outside.location());
    assertThat(read.snapshots())
        .allMatch(snapshot -> snapshot.summary().containsKey("firth.offsets"));
  }

  @Test
  void aPropertyOfATableWithoutStreamsIsNotTakenForADoubling() {
    catalog.createNamespace(EVENTS.namespace());
    Schema schema = new Schema(Types.NestedField.optional(1, "n", Types.LongType.get()));

    catalog.createTable(EVENTS, schema).updateProperties().set("owner", "depot").commit();

    assertThat(cluster.node(2).waitsForWriters).isZero();
  }

  @Test
  void aWriterThatIsAlwaysStaleCannotStopTheStreams() {
    cluster.store.latency = true;
    Fleet fleet = new Fleet(cluster);
    CompletableFuture<Void> streaming = fleet.start(10);
    Map<String, Object> stale =
        Map.of(
            "requirements",
            List.of(Map.of("type", "assert-ref-snapshot-id", "ref", "main", "snapshot-id", 7)),
            "updates",
            List.of());

    while (!streaming.isDone()) {
      assertThat(cluster.node(1).call("POST", "v1/namespaces/fleet/tables/events", stale).status())
          .isEqualTo(409);
    }

    assertThat(fleet.worstWaitMs()).isLessThan(4_500);
    fleet.checkTable();
  }

  @Test
  void aCommitWhoseReplyIsLostIsNotReportedAsAConflict() {
    StreamTable table = cluster.create(1);
    cluster.store.lostReplies = 0.4;
    for (int i = 0; i < 20; i++) {
      catalog.loadTable(EVENTS).updateSchema().addColumn("c" + i, Types.LongType.get()).commit();
    }

    assertThat(
            cluster
                .loop
                .await(cluster.node(1).tables.streams().load(table.ref()))
                .orElseThrow()
                .layout()
                .schemas())
        .hasSizeGreaterThan(20);
  }

  @Test
  void compactionNeverBringsDeletedRowsBack() {
    StreamTable table = cluster.create(1);
    cluster.trickle(table, 4);
    List<LiveFile> before = UpkeepTest.live(cluster);
    Table outside = catalog.loadTable(EVENTS);

    outside.newDelete().deleteFile(before.getFirst().file()).commit();
    assertThat(UpkeepTest.compact(cluster, table, before)).isFalse();
    outside
        .newRowDelta()
        .addDeletes(
            FileMetadata.deleteFileBuilder(outside.spec())
                .ofPositionDeletes()
                .withPath(outside.location() + "/data/deletes.parquet")
                .withFileSizeInBytes(10)
                .withRecordCount(1)
                .build())
        .commit();
    assertThat(UpkeepTest.compact(cluster, table, before.subList(1, 4))).isFalse();
    long deleted = cluster.read().currentSnapshot().sequenceNumber();

    cluster.trickle(table, 20);
    List<LiveFile> later =
        UpkeepTest.live(cluster).stream().filter(file -> file.sequence() > deleted).toList();
    assertThat(later).hasSize(20);
    assertThat(UpkeepTest.compact(cluster, table, later)).isTrue();
    assertThat(cluster.read().newScan().planFiles())
        .extracting(task -> task.deletes().size())
        .containsExactlyInAnyOrder(0, 1, 1, 1);
  }

  @Test
  void aTagKeepsItsFilesAndAnEnginesLeftoversAreCollected() {
    StreamTable table =
        cluster.create(
            1, "firth.recent-snapshots", "2", "history.expire.max-snapshot-age-ms", "1000");
    cluster.trickle(table, 3);
    Table outside = catalog.loadTable(EVENTS);
    outside.newAppend().appendFile(cluster.file(table, 5)).commit();
    outside.manageSnapshots().createTag("audit", outside.currentSnapshot().snapshotId()).commit();
    outside.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    cluster.node(0).tables.start();
    cluster.trickle(table, 12);
    cluster.loop.advance(4 * TestCluster.GRACE_MS);

    assertThat(files(cluster.read().newScan().useRef("audit"))).hasSize(4);
    Reachable.checkNothingElseIsLeft(cluster);

    cluster
        .node(2)
        .call(
            "POST",
            "v1/namespaces/fleet/tables/events",
            Map.of(
                "requirements",
                List.of(),
                "updates",
                List.of(Map.of("action", "remove-snapshot-ref", "ref-name", "audit"))));
    cluster.loop.advance(4 * TestCluster.GRACE_MS);
    assertThat(cluster.store.keys(table.dataPrefix())).hasSize(12);
    Reachable.checkNothingElseIsLeft(cluster);
  }

  @Test
  void aSchemaCanGrowWidenAndBeRenamedWhileOldFlushesArrive() {
    StreamTable old = cluster.create(1);
    Table outside = catalog.loadTable(EVENTS);
    outside
        .updateSchema()
        .addColumn("speed", Types.FloatType.get())
        .updateColumn("robot", Types.LongType.get())
        .commit();
    outside.updateSchema().renameColumn("robot", "robot_id").commit();
    outside.updateSpec().addField(Expressions.day("ts")).commit();

    StreamTable now =
        cluster
            .loop
            .await(
                cluster
                    .node(1)
                    .tables
                    .streams()
                    .commit(old.ref(), List.of(cluster.flush(old, 0, 0, 1))))
            .orElseThrow();

    assertThat(now.layout().schema().findField(now.layout().keyFieldId()).name())
        .isEqualTo("robot_id");
    assertThat(
            now.layout().schemas().get(old.layout().schemaId()).sameSchema(old.layout().schema()))
        .isTrue();
    assertThat(now.layout().spec().isPartitioned()).isTrue();
    assertThat(outside.properties()).containsEntry("firth.bucket-key", "robot_id");
    assertThat(mapping(outside).find(1).names()).containsExactlyInAnyOrder("robot", "robot_id");
    assertThat(files(cluster.read().newScan())).hasSize(1);
  }

  @Test
  void aDroppedColumnStaysInTheNameMappingUntilAnotherTakesItsName() {
    cluster.create(1);
    Table outside = catalog.loadTable(EVENTS);
    outside.updateSchema().renameColumn("note", "remark").commit();
    outside.updateSchema().deleteColumn("remark").deleteColumn("ts").commit();
    outside.updateSchema().addColumn("ts", Types.LongType.get()).commit();

    assertThat(mapping(outside).find(3).names()).containsExactlyInAnyOrder("note", "remark");
    assertThat(mapping(outside).find("ts").id())
        .isEqualTo(outside.schema().findField("ts").fieldId());

    outside.updateProperties().set(DEFAULT_NAME_MAPPING, "[{\"names\": [\"x\"]}]").commit();
    assertThat(mapping(outside).find(3).names()).containsExactlyInAnyOrder("note", "remark");
  }

  @Test
  void aReaderThatLoadsSnapshotsLazilyTravelsToTheRightOne() throws IOException {
    StreamTable table = cluster.create(1);
    cluster.trickle(table, 1);
    Table outside = catalog.loadTable(EVENTS);
    outside.manageSnapshots().createTag("first", outside.currentSnapshot().snapshotId()).commit();
    cluster.trickle(table, 50);

    try (RESTCatalog lazy = server.connect("lazy", Map.of("snapshot-loading-mode", "refs"))) {
      for (Snapshot wanted : cluster.read().snapshots()) {
        assertThat(
                SnapshotUtil.snapshotIdAsOfTime(lazy.loadTable(EVENTS), wanted.timestampMillis()))
            .isEqualTo(wanted.snapshotId());
      }
    }
  }

  @Test
  void whatCouldNotBeWrittenAsTheTableAsksIsRefused() {
    cluster.create(1);
    Table outside = catalog.loadTable(EVENTS);
    Object field = Map.of("source-id", 2, "field-id", 1000, "name", "p", "transform", "daily");
    List<Object> updates =
        List.of(
            Map.of("action", "add-spec", "spec", Map.of("spec-id", 1, "fields", List.of(field))),
            Map.of("action", "set-default-spec", "spec-id", -1));

    ApiResponse answer =
        cluster
            .node(2)
            .call(
                "POST",
                "v1/namespaces/fleet/tables/events",
                Map.of("requirements", List.of(), "updates", updates));

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.body()).asString().contains("unknown transform 'daily'");
    refused(
        "'note' has a default",
        () -> outside.updateSchema().updateColumnDefault("note", Literal.of("none")).commit());
    for (Type decimal : List.of(Types.DecimalType.of(2, 5), Types.DecimalType.of(0, 0))) {
      refused(
          "Parquet cannot store", () -> outside.updateSchema().addColumn("d", decimal).commit());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRewriteKeepsThePartitionsOfAColumnThatWasWidenedOrDropped(boolean dropped) {
    catalog.createNamespace(Namespace.of("fleet"));
    Table outside =
        catalog.createTable(
            EVENTS,
            TestCluster.SCHEMA,
            PartitionSpec.builderFor(TestCluster.SCHEMA).identity("robot").build());
    AppendFiles append = outside.newAppend();
    for (int robot = 1; robot <= 3; robot++) {
      append.appendFile(
          cluster.file(outside.spec(), "x/", robot).withPartitionPath("robot=" + robot).build());
    }
    append.commit();
    if (dropped) {
      outside.updateSpec().removeField("robot").commit();
      outside.updateSchema().deleteColumn("robot").commit();
    } else {
      outside.updateSchema().updateColumn("robot", Types.LongType.get()).commit();
    }
    List<LiveFile> first = UpkeepTest.live(cluster).subList(0, 1);
    TableRef table = new TableRef(outside.uuid(), TestCluster.EVENTS);

    assertThat(
            cluster.loop.await(
                cluster.node(0).tables.files().rewrite(table, first, List.of(), "node-0")))
        .isTrue();

    BaseTable read = cluster.read();
    ManifestFile manifest = read.currentSnapshot().dataManifests(read.io()).getFirst();
    Iterable<DataFile> kept = ManifestFiles.read(manifest, read.io(), null);
    assertThat(kept)
        .extracting(file -> String.valueOf(file.partition().get(0, Object.class)))
        .containsExactly("2", "3");
  }

  @Test
  void aStreamingTableRefusesWhatWouldLoseOrStrandRows() {
    StreamTable table = cluster.create(2);
    cluster.trickle(table, 2);
    Table outside = catalog.loadTable(EVENTS);
    long parent = outside.currentSnapshot().parentId();

    refused("rolled back", () -> outside.manageSnapshots().rollbackTo(parent).commit());
    refused("rolled back", () -> outside.manageSnapshots().replaceBranch("main", parent).commit());
    refused(
        "takes streams cannot",
        () ->
            catalog.buildTable(EVENTS, outside.schema()).replaceTransaction().commitTransaction());
    refused(
        "number of buckets", () -> outside.updateProperties().set("firth.buckets", "12").commit());
    refused(
        "bucket key", () -> outside.updateProperties().set("firth.bucket-key", "note").commit());
    refused("bucket key", () -> outside.updateProperties().remove("firth.bucket-key").commit());
    refused("bucket key", () -> outside.updateSchema().deleteColumn("robot").commit());
    refused("sort order", () -> outside.replaceSortOrder().asc("_offset").commit());
    String key = outside.properties().get("firth.bucket-key");
    refused("sort order", () -> outside.replaceSortOrder().desc(key).commit());
    outside.replaceSortOrder().asc(key).asc("_offset").commit();
    outside.replaceSortOrder().commit();
    refused("'_offset'", () -> outside.updateSchema().deleteColumn("_offset").commit());
    refused(
        "'note' required",
        () -> outside.updateSchema().allowIncompatibleChanges().requireColumn("note").commit());
    refused(
        "required column 'x'",
        () ->
            outside
                .updateSchema()
                .allowIncompatibleChanges()
                .addRequiredColumn("x", Types.LongType.get())
                .commit());
    refused(
        "location must be",
        () -> outside.updateLocation().setLocation("s3://elsewhere/t").commit());
    refused("format 2", () -> outside.updateProperties().set("format-version", "3").commit());
    refused(
        "firth.recent-snapshots",
        () -> outside.updateProperties().set("firth.recent-snapshots", "many").commit());

    assertThat(cluster.commit(1, table, cluster.flush(table, 0, 2, 3))).containsExactly(3L, 0L);
  }

  @Test
  void anEnginesFastClockDoesNotDateItsNewTableInTheFuture() {
    cluster.stepNodesClocks(System.currentTimeMillis() - cluster.loop.wallMs() - 30_000);
    catalog.createNamespace(Namespace.of("fleet"));
    Transaction staged = catalog.buildTable(EVENTS, TestCluster.SCHEMA).createTransaction();
    staged
        .newAppend()
        .appendFile(cluster.file(PartitionSpec.unpartitioned(), "elsewhere/", 7).build())
        .commit();

    staged.commitTransaction();

    Table made = cluster.read();
    assertThat(made.currentSnapshot().timestampMillis())
        .isEqualTo(made.history().getLast().timestampMillis())
        .isLessThanOrEqualTo(cluster.loop.wallMs());
  }

  @Test
  void aStagedTableCanTakeStreamsAtOnceAndAPlainOneLater() {
    catalog.createNamespace(Namespace.of("fleet"));
    Transaction staged =
        catalog
            .buildTable(EVENTS, TestCluster.SCHEMA)
            .withProperty("firth.bucket-key", "robot")
            .createTransaction();
    staged
        .newAppend()
        .appendFile(cluster.file(PartitionSpec.unpartitioned(), "elsewhere/", 7).build())
        .commit();
    assertThat(staged.table().schema().columns()).hasSize(3);
    staged.commitTransaction();
    StreamTable table =
        cluster.loop.await(cluster.node(0).tables.streams().load(TestCluster.EVENTS));
    cluster.trickle(table, 1);
    assertThat(cluster.read().currentSnapshot().summary())
        .containsEntry("total-records", "8")
        .containsEntry("firth.offsets", "1,0,0,0");

    TableName plain = new TableName("fleet", "plain");
    Table created = catalog.createTable(TableIdentifier.of("fleet", "plain"), TestCluster.SCHEMA);
    assertThatThrownBy(() -> cluster.loop.await(cluster.node(0).tables.streams().load(plain)))
        .hasMessageContaining("takes no streams");
    created.updateProperties().set("firth.bucket-key", "note").commit();
    assertThat(
            cluster
                .loop
                .await(cluster.node(0).tables.streams().load(plain))
                .layout()
                .schema()
                .findField("_offset"))
        .isNotNull();
  }

  private static NameMapping mapping(Table table) {
    return NameMappingParser.fromJson(table.properties().get(DEFAULT_NAME_MAPPING));
  }

  private static void refused(String why, Runnable commit) {
    assertThatThrownBy(commit::run)
        .isInstanceOf(BadRequestException.class)
        .hasMessageContaining(why);
  }
}
