package dev.firth.tables;

import static dev.firth.tables.TestCluster.files;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.rules.NameMappings;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.DuplicateWAPCommitException;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.LongType;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Engines' tags, branches and staged writes, beside expiry and thinning. */
final class EnginesNamesTest extends HistoryFixture {
  private static final String TABLE = "v1/namespaces/fleet/tables/events";
  private static final TableIdentifier OTHER = TableIdentifier.of("fleet", "other");

  @ParameterizedTest
  @ValueSource(strings = {"kept", "main"})
  void anExpiryThatWasPlannedBeforeASnapshotWasNamedIsRefused(String name) {
    table = cluster.create(1);
    Table other = catalog.createTable(OTHER, TestCluster.SCHEMA);
    other.newAppend().appendFile(fileOf(other)).commit();
    long first = other.currentSnapshot().snapshotId();
    other.newAppend().appendFile(fileOf(other)).commit();
    var naming = other.manageSnapshots();
    (name.equals("main") ? naming.rollbackTo(first) : naming.createTag(name, first)).commit();

    Object update = Map.of("action", "remove-snapshots", "snapshot-ids", List.of(first));
    Object stale = Map.of("requirements", List.of(), "updates", List.of(update));

    assertThat(cluster.node(0).call("POST", "v1/namespaces/fleet/tables/other", stale).status())
        .isEqualTo(409);
    assertThat(catalog.loadTable(OTHER).snapshot(name).snapshotId()).isEqualTo(first);
  }

  @Test
  void aStagedWriteOutlivesTheExpiryOfItsParent() {
    table = cluster.create(1);
    stream(1);
    long parent = engine().currentSnapshot().snapshotId();
    long staged = stage("job");
    stream(2);

    engine().expireSnapshots().expireOlderThan(0).expireSnapshotId(parent).commit();
    collect();
    engine().manageSnapshots().cherrypick(staged).commit();

    assertThat(files(engine().newScan())).hasSize(4);
    Reachable.checkNothingIsMissing(cluster);
  }

  @Test
  void aWriteIsNotPublishedTwiceHoweverManyFollowIt() {
    table = cluster.create(1, FEW_RECENT);
    stream(1);
    long first = stage("first");
    long second = stage("second");
    stream(1);
    engine().manageSnapshots().cherrypick(first).commit();
    engine().manageSnapshots().cherrypick(second).commit();
    stream(30);
    collect();

    assertThatThrownBy(() -> engine().manageSnapshots().cherrypick(first).commit())
        .isInstanceOf(DuplicateWAPCommitException.class);
    assertThat(cluster.read().refs())
        .as("old libraries would take the staged files for abandoned")
        .containsKey("firth-expiry-guard");
  }

  @Test
  void aVersionThatWasMadeAsideSaysWhichRowsItHoldsOnceItIsPublished() {
    table = cluster.create(1);
    stream(2);
    engine().newAppend().appendFile(cluster.file(table, 1)).toBranch("audit").commit();

    engine().manageSnapshots().fastForwardBranch("main", "audit").commit();

    assertThat(engine().currentSnapshot().summary())
        .containsEntry("firth.offsets", "2")
        .containsKey("firth.complete-through-ms");
  }

  @Test
  void theFirstVersionOfATableThatIsCreatedWithRowsSaysItsOffsets() {
    table = cluster.create(1);
    Transaction create =
        catalog
            .buildTable(OTHER, TestCluster.SCHEMA)
            .withProperties(Map.of("firth.bucket-key", "robot", "firth.buckets", "2"))
            .createTransaction();
    create.newAppend().appendFile(fileOf(create.table())).commit();
    create.commitTransaction();

    assertThat(catalog.loadTable(OTHER).currentSnapshot().summary())
        .containsEntry("firth.offsets", "0,0");
  }

  @Test
  void aTableWithoutAMainBranchCanBeLoadedAfterAnOrphanIsTagged() {
    table = cluster.create(1);
    Table other = catalog.createTable(OTHER, TestCluster.SCHEMA);
    other.newAppend().appendFile(fileOf(other)).commit();
    long first = other.currentSnapshot().snapshotId();
    other.newAppend().appendFile(fileOf(other)).commit();
    long last = other.currentSnapshot().snapshotId();
    catalog.buildTable(OTHER, TestCluster.SCHEMA).replaceTransaction().commitTransaction();
    catalog.loadTable(OTHER).expireSnapshots().expireOlderThan(0).expireSnapshotId(first).commit();

    catalog.loadTable(OTHER).manageSnapshots().createTag("last", last).commit();

    assertThat(files(catalog.loadTable(OTHER).newScan().useRef("last"))).hasSize(2);
  }

  @Test
  void anotherTablesFilesCanBeAddedOnlyOnceNothingWillDeleteThem() {
    table = cluster.create(1);
    stream(1);
    DataFile lent = files(engine().newScan()).getFirst();
    Table other = catalog.createTable(OTHER, TestCluster.SCHEMA);

    assertThatThrownBy(() -> other.newAppend().appendFile(lent).commit())
        .isInstanceOf(BadRequestException.class)
        .hasMessageContaining("another table");
    assertThat(cluster.node(0).call("DELETE", TABLE, "").status()).isEqualTo(204);
    other.newAppend().appendFile(lent).commit();
  }

  @Test
  void aNameThatOnlyTheMappingRemembersIsNotGivenToAnotherColumn() {
    NestedField renamed = NestedField.optional(1, "speed_mph", LongType.get());
    String mapping = "[{\"field-id\": 1, \"names\": [\"speed_mph\", \"speed\"]}]";
    TableMetadata metadata =
        TableMetadata.newTableMetadata(
            new Schema(renamed),
            PartitionSpec.unpartitioned(),
            "s3://nowhere/table",
            Map.of(TableProperties.DEFAULT_NAME_MAPPING, mapping));
    Definition before = Definition.of(TestCluster.EVENTS, metadata);
    Schema reused = new Schema(renamed, NestedField.optional(2, "speed", LongType.get()));

    assertThatThrownBy(() -> NameMappings.refuseReuse(before, reused))
        .hasMessageContaining("has had the name 'speed'");
    NameMappings.refuseReuse(before, new Schema(NestedField.optional(1, "speed", LongType.get())));
  }

  @Test
  void aJavaEnginesExpiryLeavesTheReadersOfTheCurrentVersionAlone() {
    table = cluster.create(1);
    stream(1);
    engine().manageSnapshots().createBranch("other").commit();
    stream(2);
    BaseTable reader = cluster.read();

    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    assertThatCode(() -> files(reader.newScan())).doesNotThrowAnyException();
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(3);
    collect();
    assertThat(cluster.read().snapshot(reader.currentSnapshot().parentId())).isNull();
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(3);
    Reachable.checkNothingIsMissing(cluster);
  }

  @Test
  @ExpectedToFail(
      value = "The expired parent cannot be spared without its schema",
      withExceptions = AssertionError.class)
  void soDoesOneThatAlsoRemovesSchemas() {
    table = cluster.create(1);
    recreateWithoutStreams(Map.of());
    engine().newAppend().appendFile(newFile()).commit();
    tag("first");
    engine().updateSchema().addColumn("second", Types.LongType.get()).commit();
    engine().newAppend().appendFile(newFile()).commit();
    engine().updateSchema().addColumn("third", Types.LongType.get()).commit();
    engine().newAppend().appendFile(newFile()).commit();
    BaseTable reader = cluster.read();

    for (int round = 0; round < 2; round++) {
      engine()
          .expireSnapshots()
          .expireOlderThan(Long.MAX_VALUE)
          .cleanExpiredMetadata(true)
          .commit();

      assertThatCode(() -> files(reader.newScan())).doesNotThrowAnyException();
      assertThat(cluster.read().snapshots())
          .allMatch(
              one ->
                  one.schemaId() == null || cluster.read().schemas().containsKey(one.schemaId()));
    }
    collect();
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(3);
    Reachable.checkNothingIsMissing(cluster);
  }

  private long stage(String job) {
    engine().newAppend().appendFile(cluster.file(table, 1)).set("wap.id", job).stageOnly().commit();
    for (Snapshot snapshot : engine().snapshots()) {
      if (job.equals(snapshot.summary().get("wap.id"))) {
        return snapshot.snapshotId();
      }
    }
    throw new AssertionError(job + " was not staged");
  }

  private DataFile fileOf(Table target) {
    String prefix = target.location().substring(cluster.store.root().length()) + "/data/";
    return cluster.file(target.spec(), prefix, 1).build();
  }
}
