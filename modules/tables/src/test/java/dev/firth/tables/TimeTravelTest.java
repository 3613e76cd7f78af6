package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads by time in history that has been thinned. */
final class TimeTravelTest extends HistoryFixture {
  @Test
  void aQueryByTimeGetsTheVersionOfThatTimeOrAnError() {
    Map<Long, Long> versions = thinnedVersionsByTime();
    long tagged = tag("late");
    long taggedMs = cluster.loop.wallMs() - 1_000;
    stream(30);
    Table read = cluster.read();

    checkQueries(read, versions);
    assertThat(read.newScan().asOfTime(taggedMs).snapshot().snapshotId()).isEqualTo(tagged);
  }

  @Test
  void theLogOfAnEarlierReleaseGetsItsGapsToo() {
    Map<Long, Long> versions = thinnedVersionsByTime();
    editCheckpoint(
        metadata -> {
          List<JsonNode> ids = metadata.get("snapshots").findValues("snapshot-id");
          metadata.withArray("snapshot-log").removeIf(e -> !ids.contains(e.get("snapshot-id")));
        });

    checkQueries(engine(), versions);
  }

  @Test
  void aQueryForTheTimeOfAVersionThatWasRolledBackAndExpiredFails() {
    table = cluster.create(1);
    recreateWithoutStreams(Map.of());
    engine().newAppend().appendFile(newFile()).commit();
    long first = engine().currentSnapshot().snapshotId();
    cluster.loop.advance(2_000);
    engine().newAppend().appendFile(newFile()).commit();
    long undone = engine().currentSnapshot().snapshotId();
    long thenMs = cluster.loop.wallMs() + 1_000;
    cluster.loop.advance(2_000);
    engine().manageSnapshots().rollbackTo(first).commit();
    engine().expireSnapshots().expireOlderThan(0).expireSnapshotId(undone).commit();

    assertThatThrownBy(() -> engine().newScan().asOfTime(thenMs))
        .hasMessageContaining("Cannot find snapshot");
  }

  private static void checkQueries(Table read, Map<Long, Long> versions) {
    List<String> errors = new ArrayList<>();
    versions.forEach(
        (thenMs, version) -> {
          try {
            assertThat(read.newScan().asOfTime(thenMs).snapshot().sequenceNumber())
                .isEqualTo(version);
          } catch (IllegalArgumentException e) {
            errors.add(e.getMessage());
          }
        });
    assertThat(errors).isNotEmpty().allMatch(error -> error.startsWith("Cannot find snapshot"));
  }

  /** A joined snapshot appends the files from both sides of the time, so earlier rows come too. */
  @Test
  void aStreamFromATimeGetsEveryLaterRowOnce() {
    Map<Long, Long> versions = thinnedVersionsByTime();
    Table read = cluster.read();
    long tagged = read.snapshot("early").sequenceNumber();

    versions.forEach(
        (thenMs, version) -> {
          long first = SnapshotUtil.oldestAncestorAfter(read, thenMs).snapshotId();
          assertThat(planned(read.newIncrementalAppendScan().fromSnapshotInclusive(first)))
              .doesNotHaveDuplicates()
              .containsAll(appendedAfter(version))
              .isSubsetOf(appendedAfter(tagged));
        });
  }

  @Test
  void aTableWithoutStreamsIsNotThinnedAndRollsBackToAnyTime() {
    List<Snapshot> versions = appendWithoutStreams(Map.of(), 280);

    assertThat(engine().snapshots()).hasSameSizeAs(versions);
    Snapshot wanted = versions.get(10);
    engine().manageSnapshots().rollbackToTime(wanted.timestampMillis() + 1).commit();
    assertThat(engine().currentSnapshot().snapshotId()).isEqualTo(wanted.snapshotId());
  }

  @Test
  void aRollbackToATimeInThinnedHistoryTakesTheVersionOfThatTimeOrFails() {
    List<Snapshot> versions = appendWithoutStreams(Map.of(FEW_RECENT[0], FEW_RECENT[1]), 10);
    tag("early");
    versions.addAll(append(20));
    assertThat(engine().snapshots()).hasSizeLessThan(20);

    List<Long> made = new ArrayList<>();
    for (Snapshot wanted : versions.reversed()) {
      long thenMs = wanted.timestampMillis() + 1;
      Throwable refusal =
          catchThrowable(() -> engine().manageSnapshots().rollbackToTime(thenMs).commit());
      if (refusal == null) {
        assertThat(engine().currentSnapshot().sequenceNumber()).isEqualTo(wanted.sequenceNumber());
        made.add(wanted.sequenceNumber());
      } else {
        assertThat(refusal).hasMessageContaining("thinned out");
      }
    }
    assertThat(made).as("the first version, and the tagged one").contains(1L, 10L);
  }

  @Test
  void theLastVersionBeforeAGapCanBeRolledBackToOnceItIsTagged() {
    long second =
        appendWithoutStreams(Map.of(FEW_RECENT[0], FEW_RECENT[1]), 20).get(1).snapshotId();

    assertThatThrownBy(() -> engine().manageSnapshots().rollbackTo(second).commit())
        .hasMessageContaining("tag this one");
    engine().manageSnapshots().createTag("firth_rollback", second).commit();
    engine().manageSnapshots().rollbackTo(second).commit();
    assertThat(engine().currentSnapshot().snapshotId()).isEqualTo(second);
  }

  @Test
  void anOrdinaryTagBeforeAGapLetsNoRollbackByTimeThrough() {
    List<Snapshot> versions = appendWithoutStreams(Map.of(FEW_RECENT[0], FEW_RECENT[1]), 20);
    engine().manageSnapshots().createTag("audit", versions.get(1).snapshotId()).commit();
    long thenMs = versions.get(2).timestampMillis() + 1;

    assertThatThrownBy(() -> engine().manageSnapshots().rollbackToTime(thenMs).commit())
        .hasMessageContaining("thinned out");
  }

  @Test
  @ExpectedToFail(
      value = "The engine picks the snapshot, and never sends the time",
      withExceptions = AssertionError.class)
  void aStreamFromATimeGetsNoEarlierRow() {
    Map<Long, Long> versions = thinnedVersionsByTime();
    Table read = cluster.read();

    versions.forEach(
        (thenMs, version) -> {
          long first = SnapshotUtil.oldestAncestorAfter(read, thenMs).snapshotId();
          assertThat(planned(read.newIncrementalAppendScan().fromSnapshotInclusive(first)))
              .isSubsetOf(appendedAfter(version));
        });
  }

  private List<Snapshot> appendWithoutStreams(Map<String, String> properties, int count) {
    table = cluster.create(1);
    recreateWithoutStreams(properties);
    return append(count);
  }

  private List<Snapshot> append(int count) {
    List<Snapshot> versions = new ArrayList<>();
    Table engine = engine();
    String folder = engine.location().substring(cluster.store.root().length()) + "/data/";
    for (int i = 0; i < count; i++) {
      engine.newFastAppend().appendFile(cluster.file(engine.spec(), folder, 1).build()).commit();
      versions.add(engine.currentSnapshot());
      cluster.loop.advance(2_000);
    }
    return versions;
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
