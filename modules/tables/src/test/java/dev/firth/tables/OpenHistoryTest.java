package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Table;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in what a table retains of its history. */
final class OpenHistoryTest extends HistoryFixture {
  @Test
  @ExpectedToFail(
      value = "The snapshot log keeps the entries from before a gap",
      withExceptions = AssertionError.class)
  void aQueryByTimeGetsTheVersionOfThatTimeOrNone() {
    Map<Long, Long> versions = thinnedVersionsByTime();
    Table read = cluster.read();

    versions.forEach(
        (thenMs, version) -> {
          Long found = SnapshotUtil.nullableSnapshotIdAsOfTime(read, thenMs);
          assertThat(found == null ? null : read.snapshot(found).sequenceNumber())
              .isIn(null, version);
        });
  }

  @Test
  @ExpectedToFail(
      value = "A joined snapshot appends the files from both sides of that time",
      withExceptions = AssertionError.class)
  void aStreamFromATimeGetsNoEarlierRows() {
    Map<Long, Long> versions = thinnedVersionsByTime();
    Table read = cluster.read();

    versions.forEach(
        (thenMs, version) -> {
          long first = SnapshotUtil.oldestAncestorAfter(read, thenMs).snapshotId();
          assertThat(planned(read.newIncrementalAppendScan().fromSnapshotInclusive(first)))
              .hasSameSizeAs(appendedAfter(version));
        });
  }

  @Test
  @ExpectedToFail(
      value = "Nothing applies max-ref-age-ms, so the tag goes on holding deleted rows",
      withExceptions = AssertionError.class)
  void aTagIsRemovedOnceItIsPastItsAge() {
    table = cluster.create(1, FEW_RECENT);
    stream(1);
    tag("brief");
    engine().manageSnapshots().setMaxRefAgeMs("brief", 1_000).commit();

    stream(30);
    collect();

    assertThat(cluster.read().refs()).doesNotContainKey("brief");
  }

  /** Which version is retained depends on the time of day, so one moment would prove nothing. */
  private Map<Long, Long> thinnedVersionsByTime() {
    table = cluster.create(1, FEW_RECENT);
    stream(1);
    tag("early");
    Map<Long, Long> versions = new TreeMap<>();
    for (int i = 0; i < 15; i++) {
      stream(1);
      versions.put(cluster.loop.wallMs(), cluster.read().currentSnapshot().sequenceNumber());
    }
    stream(30);
    return versions;
  }
}
