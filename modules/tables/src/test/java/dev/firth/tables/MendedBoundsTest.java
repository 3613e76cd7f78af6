package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.tables.head.Keys;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** A table comes from a release that wrote bounds which mislead engines. */
final class MendedBoundsTest extends HistoryFixture {
  private static final int ROBOT = 1;

  @Test
  void theFirstLoadGetsOnlyBoundsThatAreSound() {
    create();
    upgrade();

    assertThat(boundedColumns()).containsExactly(ROBOT);
    long counter = headCounter();
    assertThat(cluster.read().snapshots()).hasSize(2);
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

  private Set<Integer> boundedColumns() {
    DataFile file = TestCluster.files(engine().newScan().includeColumnStats()).getFirst();
    assertThat(file.upperBounds().keySet()).isEqualTo(file.lowerBounds().keySet());
    return file.lowerBounds().keySet();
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
