package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.iceberg.Table;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;

/** What becomes of branches and tags as they age, and of the history behind them. */
final class OldTagsTest extends HistoryFixture {
  private static final String[] SHORT = {
    "firth.recent-snapshots", "4", "history.expire.max-snapshot-age-ms", "2000"
  };

  @Test
  void theHistoryBehindAnOldTagLevelsOffThoughRetentionGoesOn() {
    table = cluster.create(1, SHORT);
    stream(1);
    tag("old");
    retain(40);
    collect();

    Table read = cluster.read();
    assertThat(read.snapshots()).hasSizeLessThan(40);
    assertThat(TestCluster.uris(TestCluster.files(read.newScan().useRef("old"))))
        .isEqualTo(appended.get(1L));
    assertThatThrownBy(() -> planned(read.newIncrementalAppendScan().fromSnapshotExclusive("old")))
        .hasMessageContaining("not a parent ancestor");
    Reachable.checkNothingIsMissing(cluster);
    Reachable.checkNothingElseIsLeft(cluster);
  }

  @Test
  void manyTagsHoldNoMoreOfThoseVersionsThanOne() {
    table = cluster.create(1, SHORT);
    for (int day = 0; day < 10; day++) {
      stream(1);
      tag("day" + day);
      retain(3);
    }
    stream(1);
    collect();

    assertThat(cluster.read().snapshots())
        .filteredOn(snapshot -> snapshot.operation().equals("delete"))
        .hasSizeLessThanOrEqualTo(4);
    Reachable.checkNothingIsMissing(cluster);
  }

  @Test
  void anOldTagStaysAStartUpToTheLimit() {
    table = cluster.create(1, SHORT);
    stream(1);
    tag("old");
    retain(4);
    stream(40);
    collect();

    assertThat(planned(cluster.read().newIncrementalAppendScan().fromSnapshotExclusive("old")))
        .containsExactlyInAnyOrderElementsOf(appendedAfter(1));
  }

  @Test
  void byDefaultATagStaysAStartThroughMoreDeletesThanThereAreRecentVersions() {
    table = cluster.create(1, SHORT[2], SHORT[3]);
    stream(1);
    tag("old");
    retain(210);
    collect();
    stream(1);

    Table read = cluster.read();
    assertThat(SnapshotUtil.currentAncestorIds(read)).contains(read.snapshot("old").snapshotId());
    assertThat(planned(read.newIncrementalAppendScan().fromSnapshotExclusive("old")))
        .containsExactlyInAnyOrderElementsOf(appendedAfter(1));
  }

  @Test
  void onlyAnEnginesExpiryEndsATagWhoseSnapshotIsPastItsAge() {
    table = cluster.create(1, FEW_RECENT);
    stream(1);
    long old = engine().currentSnapshot().snapshotId();
    stream(30);
    assertThat(engine().snapshot(old)).isNotNull();

    engine().manageSnapshots().createTag("brief", old).setMaxRefAgeMs("brief", 1).commit();
    stream(10);
    collect();
    assertThat(cluster.read().refs()).containsKey("brief");

    engine().expireSnapshots().cleanExpiredFiles(false).commit();
    assertThat(cluster.read().refs()).doesNotContainKey("brief");
  }

  private void retain(int passes) {
    for (int pass = 0; pass < passes; pass++) {
      stream(1);
      drop(UpkeepTest.live(cluster).subList(0, 1));
    }
  }
}
