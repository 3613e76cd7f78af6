package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.iceberg.Snapshot;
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
    table = cluster.create(1, FEW_RECENT);
    stream(1);
    tag("early");
    stream(10);
    long thenMs = cluster.loop.wallMs();
    long version = cluster.read().currentSnapshot().sequenceNumber();
    stream(30);

    Table read = cluster.read();
    Long found = SnapshotUtil.nullableSnapshotIdAsOfTime(read, thenMs);

    assertThat(found == null ? null : read.snapshot(found).sequenceNumber()).isIn(null, version);
  }

  @Test
  @ExpectedToFail(
      value = "A joined snapshot appends the files from both sides of that time",
      withExceptions = AssertionError.class)
  void aStreamFromATimeGetsNoEarlierRows() {
    table = cluster.create(1, FEW_RECENT);
    stream(11);
    long thenMs = cluster.loop.wallMs();
    long version = cluster.read().currentSnapshot().sequenceNumber();
    stream(30);

    Table read = cluster.read();
    Snapshot first = SnapshotUtil.oldestAncestorAfter(read, thenMs);

    assertThat(planned(read.newIncrementalAppendScan().fromSnapshotInclusive(first.snapshotId())))
        .hasSameSizeAs(appendedAfter(version));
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
}
