package dev.firth.tables;

import static dev.firth.tables.TestCluster.files;
import static dev.firth.tables.TestCluster.uris;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.tables.TableFiles.LiveFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What Iceberg's own library makes of history that has been thinned. */
final class HistoryTest extends HistoryFixture {
  @Test
  void anIncrementalReadFromAnyRetainedSnapshotIsCompleteAtEveryAge() {
    table = cluster.create(1, FEW_RECENT);
    stream(10);
    tag("early");
    for (int round = 0; round < 40; round++) {
      stream(cluster.loop.random().nextInt(1, 12));
      List<LiveFile> some = UpkeepTest.live(cluster).stream().filter(_ -> chance()).toList();
      if (!some.isEmpty() && round % 5 == 4) {
        drop(some.subList(0, 1));
      } else if (!some.isEmpty() && chance()) {
        UpkeepTest.compact(cluster, table, some);
      }
      cluster.loop.advance(cluster.loop.random().nextLong(1L << (12 + round / 3)));
      if (round % 8 == 7) {
        checkEveryStart();
      }
    }
    collect();

    checkEveryStart();
    assertThat(cluster.read().snapshots()).hasSizeLessThan(80);
    assertThat(planned(cluster.read().newIncrementalAppendScan().fromSnapshotExclusive("early")))
        .containsExactlyInAnyOrderElementsOf(appendedAfter(10));
    assertThat(planned(cluster.read().newIncrementalAppendScan()))
        .containsExactlyInAnyOrderElementsOf(appendedAfter(0));
    Reachable.checkNothingElseIsLeft(cluster);
  }

  @Test
  void aReadFromTheStartGivesEveryRowAfterOldVersionsHaveExpired() {
    table = cluster.create(1, "history.expire.max-snapshot-age-ms", "30000");
    for (int round = 0; round < 3; round++) {
      stream(20);
      UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster).subList(0, 9));
      stream(round);
      collect();

      BaseTable read = cluster.read();
      assertThat(SnapshotUtil.currentAncestorIds(read)).hasSize(2);
      assertThat(planned(read.newIncrementalAppendScan()))
          .containsExactlyInAnyOrderElementsOf(uris(files(read.newScan())));
      Reachable.checkNothingElseIsLeft(cluster);
    }
  }

  /** Where the limit falls among the joined appends and compactions decides what the root is. */
  static Stream<Arguments> limitsAndCompactions() {
    return Stream.of(2, 3, 5, 7, 16)
        .flatMap(
            n ->
                Stream.of(
                    Arguments.of(60_000, 2_000, n),
                    Arguments.of(900_000, 20_000, n),
                    Arguments.of(10_800_000, 240_000, n)));
  }

  /** Followers, and reads of appends, find no row that a root has taken in. */
  @ParameterizedTest
  @MethodSource("limitsAndCompactions")
  void noRootTakesInAVersionThatIsWithinTheAgeLimit(long limitMs, long everyMs, int compactEvery) {
    String limit = "history.expire.max-snapshot-age-ms";
    table = cluster.create(1, "firth.recent-snapshots", "4", limit, Long.toString(limitMs));
    Map<Long, Long> madeMs = new HashMap<>();
    long roots = 0;
    for (int round = 1; round <= 3 * limitMs / everyMs; round++) {
      stream(1);
      if (round % compactEvery == 0) {
        UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster));
      }
      madeMs.put(appended.lastKey(), cluster.loop.wallMs() - 2_000);
      BaseTable read = cluster.read();
      Snapshot oldest = SnapshotUtil.oldestAncestor(read);
      if (oldest.summary().containsKey("firth.synthetic")) {
        roots++;
        assertThat(cluster.loop.wallMs() - madeMs.get(appended.floorKey(oldest.sequenceNumber())))
            .as("the age of the root's last append")
            .isBetween(limitMs, 2 * limitMs + 600_000);
      }
      cluster.loop.advance(everyMs - 2_000);
    }

    assertThat(roots).isPositive();
    Reachable.checkNothingIsMissing(cluster);
  }

  @Test
  void aReaderWhosePlaceHasExpiredGetsAnError() {
    table = cluster.create(1, FEW_RECENT);
    stream(3);
    long place = cluster.read().currentSnapshot().snapshotId();
    stream(30);

    assertThatThrownBy(
            () -> planned(cluster.read().newIncrementalAppendScan().fromSnapshotExclusive(place)))
        .hasMessageContaining("not a parent ancestor");
  }

  @Test
  void aLongDeleteFromATagCommitsUnlessItsFileWasCompactedMeanwhile() {
    table = cluster.create(1, FEW_RECENT);
    stream(4);
    long start = tag("statement");
    List<LiveFile> files = UpkeepTest.live(cluster);
    stream(5);
    UpkeepTest.compact(cluster, table, files.subList(0, 2));
    stream(30);

    assertThatThrownBy(() -> deleteRows(start, files.get(0).file()).commit())
        .isInstanceOf(ValidationException.class)
        .hasMessageContaining("missing data files");
    deleteRows(start, files.get(3).file()).commit();

    stream(30);
    assertThatThrownBy(
            () ->
                engine()
                    .newRewrite()
                    .validateFromSnapshot(start)
                    .deleteFile(files.get(3).file())
                    .addFile(cluster.file(table, 1))
                    .commit())
        .isInstanceOf(ValidationException.class)
        .hasMessageContaining("found new");
  }

  @Test
  void anEnginesExpirySparesRetainedFilesThoughHistoryIsJoinedMeanwhile() {
    table = cluster.create(1, FEW_RECENT);
    stream(4);
    tag("kept");
    stream(2);
    UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster));
    stream(1);
    server.beforeCommit = () -> cluster.trickle(table, 30);

    engine().expireSnapshots().expireOlderThan(0).commit();

    assertThat(files(cluster.read().newScan())).hasSize(32);

    Reachable.checkNothingIsMissing(cluster);
  }

  @Test
  void anEnginesExpiryOfAllOldVersionsLeavesTheGuardAndTheCurrentOneWhole() {
    table = cluster.create(1, FEW_RECENT);
    stream(3);
    UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster));
    stream(12);
    assertThat(cluster.read().refs()).hasSize(2);
    Table engine = engine();
    List<String> condemned = new ArrayList<>();

    engine.expireSnapshots().expireOlderThan(Long.MAX_VALUE).deleteWith(condemned::add).commit();
    cluster.loop.advance(5_000);
    condemned.forEach(engine.io()::deleteFile);

    Reachable.checkNothingIsMissing(cluster);
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(13);
  }

  @Test
  void anEngineCannotCutOlderVersionsOffTheirBranch() {
    table = cluster.create(1);
    stream(2);
    long middle = cluster.read().currentSnapshot().snapshotId();
    stream(2);

    assertThatThrownBy(() -> engine().expireSnapshots().expireSnapshotId(middle).commit())
        .isInstanceOf(BadRequestException.class)
        .hasMessageContaining("off from its branch");
    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(4);
  }

  @Test
  void eachSinkFindsItsLastCommitAmongTheAncestors() {
    table = cluster.create(1, FEW_RECENT);
    stream(1);
    for (int epoch = 0; epoch < 10; epoch++) {
      for (String query : List.of("a", "b")) {
        engine()
            .newAppend()
            .appendFile(cluster.file(table, 1))
            .set("spark.sql.streaming.queryId", query)
            .set("spark.sql.streaming.epochId", query + epoch)
            .commit();
        cluster.trickle(table, 2);
      }
    }
    // The library polls before it commits, and its lease would keep the last commits anyway.
    cluster.store.memory.delete(leaseKeys()).join();
    cluster.trickle(table, 30);

    assertThat(SnapshotUtil.currentAncestors(cluster.read()))
        .extracting(snapshot -> snapshot.summary().get("spark.sql.streaming.epochId"))
        .filteredOn(epoch -> epoch != null)
        .startsWith("b9", "a9")
        .hasSizeLessThan(4);
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(91);
  }

  @Test
  void anEnginesFastClockDatesNoVersionInTheFuture() {
    table = cluster.create(1);
    engine().newAppend().appendFile(cluster.file(table, 1)).commit();
    stream(1);

    BaseTable read = cluster.read();
    assertThat(SnapshotUtil.snapshotIdAsOfTime(read, cluster.loop.wallMs()))
        .isEqualTo(read.currentSnapshot().snapshotId());
  }

  /** A table's commits are most of a quiet node's requests. */
  @Test
  void thinningAddsFewSwapsToThoseOfTheVersions() {
    table = cluster.create(1);
    cluster.trickle(table, 300);
    long before = headCounter();

    cluster.trickle(table, 500);

    assertThat(headCounter() - before).isBetween(501L, 515L);
  }
}
