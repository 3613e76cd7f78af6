package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table changes after it has been left alone for longer than its history lasts. */
final class QuietTableTest extends HistoryFixture {
  private static final long LIMIT_MS = 300_000;

  @BeforeEach
  void create() {
    table =
        cluster.create(
            1,
            TableProperties.MAX_SNAPSHOT_AGE_MS,
            Long.toString(LIMIT_MS),
            FEW_RECENT[0],
            FEW_RECENT[1]);
    cluster.node(0).tables.start();
    stream(3);
  }

  @Test
  void removedRowsAreKeptForTheWholeLimitAndThenGo() {
    long last = current();
    cluster.loop.advance(2 * LIMIT_MS);
    drop(UpkeepTest.live(cluster));
    stream(20);

    cluster.loop.advance(LIMIT_MS - 60_000);
    assertThat(TestCluster.files(cluster.read().newScan().useSnapshot(last))).hasSize(3);
    Reachable.checkNothingIsMissing(cluster);

    cluster.loop.advance(2 * LIMIT_MS);
    assertThat(cluster.store.keys(table.dataPrefix())).hasSize(20);
  }

  @Test
  void removedRowsOutlastTheOlderVersionsThatThinningKept() {
    stream(3);
    cluster.loop.advance(LIMIT_MS - 60_000);
    drop(UpkeepTest.live(cluster));
    stream(20);

    cluster.loop.advance(LIMIT_MS - 60_000);
    Table read = cluster.read();
    assertThat(read.snapshots())
        .filteredOn(snapshot -> snapshot.sequenceNumber() == 6)
        .map(
            snapshot -> TestCluster.files(read.newScan().useSnapshot(snapshot.snapshotId())).size())
        .containsExactly(6);
    Reachable.checkNothingIsMissing(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConsumerThatPollsAllAlongKeepsItsPlace(boolean compacted) {
    long place = current();
    if (compacted) {
      assertThat(UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster))).isTrue();
    }
    for (int i = 0; i < 20; i++) {
      assertThat(cluster.node(1).load(Map.of("firth-consumer", "billing")).status()).isEqualTo(200);
      cluster.loop.advance(LIMIT_MS / 10);
    }
    stream(40);

    assertThat(planned(cluster.read().newIncrementalAppendScan().fromSnapshotExclusive(place)))
        .containsExactlyInAnyOrderElementsOf(appendedAfter(3));
    Reachable.checkNothingIsMissing(cluster);
  }

  private long current() {
    return cluster.read().currentSnapshot().snapshotId();
  }
}
