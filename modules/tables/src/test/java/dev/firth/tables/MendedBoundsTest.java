package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.tables.head.Keys;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table comes from a release that wrote bounds which mislead engines. */
final class MendedBoundsTest extends HistoryFixture {
  private static final int ROBOT = 1;

  @Test
  void theFirstLoadGetsOnlyBoundsThatAreSound() {
    create();
    upgrade();

    assertThat(boundedColumns()).containsExactly(ROBOT);
    long counter = headCounter();
    assertThat(cluster.read().snapshots()).hasSize(3);
    assertThat(headCounter()).isEqualTo(counter);
  }

  @Test
  void aDeleteThatWasPlannedBeforeTheUpgradeDropsNoOtherRows() {
    Table loadedBefore = create();
    loadedBefore.updateProperties().set("commit.retry.num-retries", "0").commit();
    var delete = loadedBefore.newDelete().deleteFromRowFilter(Expressions.lessThan("charge", 10));
    server.beforeCommit =
        () -> {
          server.beforeCommit = () -> {};
          upgrade();
        };

    assertThatThrownBy(delete::commit).isInstanceOf(CommitFailedException.class);
    assertThatThrownBy(
            () ->
                engine()
                    .newDelete()
                    .deleteFromRowFilter(Expressions.lessThan("charge", 10))
                    .commit())
        .hasMessageContaining("some, but not all, rows match");
    assertThat(TestCluster.files(engine().newScan())).hasSize(1);
  }

  @Test
  void aRollbackToAVersionFromBeforeIsMendedToo() {
    long old = create().currentSnapshot().snapshotId();
    upgrade();

    engine().manageSnapshots().rollbackTo(old).commit();

    assertThat(boundedColumns()).containsExactly(ROBOT);
  }

  @Test
  void anOldBranchThatIsWrittenToAndPublishedIsMendedToo() {
    create().manageSnapshots().createBranch("audit").commit();
    upgrade();
    engine().newAppend().appendFile(newFile()).toBranch("audit").commit();

    engine().manageSnapshots().replaceBranch("main", "audit").commit();

    assertThat(boundedColumns()).containsExactly(ROBOT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restored", "picked", "built on"})
  void aVersionThatWasRolledBackBeforeTheUpgradeIsMendedWhenItReturns(String how) {
    Table before = create();
    long old = before.currentSnapshot().snapshotId();
    before.manageSnapshots().createBranch("aside").commit();
    before.manageSnapshots().rollbackTo(before.currentSnapshot().parentId()).commit();
    upgrade();

    switch (how) {
      case "restored" -> engine().manageSnapshots().setCurrentSnapshot(old).commit();
      case "picked" -> {
        engine().newAppend().appendFile(newFile()).commit();
        engine().manageSnapshots().cherrypick(old).commit();
      }
      default -> {
        engine().newAppend().appendFile(newFile()).toBranch("aside").commit();
        engine().manageSnapshots().fastForwardBranch("main", "aside").commit();
      }
    }

    assertThat(boundedColumns()).containsExactly(ROBOT);
  }

  @Test
  @ExpectedToFail(value = "Only the main branch is mended", withExceptions = AssertionError.class)
  void aDeleteOnAnOldBranchDropsNoOtherRows() {
    create().manageSnapshots().createBranch("audit").commit();
    upgrade();

    var delete = engine().newDelete().toBranch("audit");
    assertThatThrownBy(delete.deleteFromRowFilter(Expressions.lessThan("charge", 10))::commit)
        .hasMessageContaining("some, but not all, rows match");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDamagedManifestStopsNoLoadAndIsMendedOnceItIsBack(boolean missing) {
    Table before = create();
    String uri = before.currentSnapshot().allManifests(before.io()).getFirst().path();
    String key = uri.substring(cluster.store.root().length());
    byte[] whole = stored(key);
    appendMisleading();
    cluster.store.memory.delete(List.of(key)).join();
    if (!missing) {
      cluster.store.putNow(key, new byte[100]);
    }
    upgrade();

    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(200);
    Snapshot mended = engine().currentSnapshot();
    assertThat(mended.operation()).isEqualTo("replace");
    assertThat(engine().currentSnapshot()).isEqualTo(mended);

    cluster.store.memory.delete(List.of(key)).join();
    cluster.store.putNow(key, whole);
    assertThat(boundedColumns()).containsExactly(ROBOT);
  }

  private Set<Integer> boundedColumns() {
    Set<Integer> columns = new HashSet<>();
    for (DataFile file : TestCluster.files(engine().newScan().includeColumnStats())) {
      if (file.recordCount() == 2) {
        assertThat(file.upperBounds().keySet()).isEqualTo(file.lowerBounds().keySet());
        columns.addAll(file.lowerBounds().keySet());
      }
    }
    return columns;
  }

  private Table create() {
    cluster.create(1);
    recreateWithoutStreams(Map.of());
    engine()
        .updateSchema()
        .addColumn("trip", Types.UUIDType.get())
        .addColumn("digest", Types.FixedType.ofLength(32))
        .addColumn("charge", Types.IntegerType.get())
        .commit();
    engine().newAppend().commit();
    return appendMisleading();
  }

  private Table appendMisleading() {
    ByteBuffer five = Conversions.toByteBuffer(Types.IntegerType.get(), 5);
    Map<Integer, ByteBuffer> bounds =
        Map.of(ROBOT, five, 4, ByteBuffer.allocate(16), 5, ByteBuffer.allocate(16), 6, five);
    Map<Integer, Long> nulls = Map.of(ROBOT, 0L, 4, 0L, 5, 0L);
    Table engine = engine();
    Metrics metrics = new Metrics(2L, null, null, nulls, null, bounds, bounds);
    engine
        .newAppend()
        .appendFile(DataFiles.builder(engine.spec()).copy(newFile()).withMetrics(metrics).build())
        .commit();
    return engine;
  }

  private void upgrade() {
    String key = Keys.head(TestCluster.EVENTS);
    ObjectNode head = Json.read(stored(key), ObjectNode.class);
    assertThat(head.withObjectProperty("table").remove("sound_from")).isNotNull();
    head.remove("crc32c");
    cluster.store.memory.delete(List.of(key)).join();
    cluster.store.putNow(key, Json.write(head));
    restartNodes();
  }
}
