package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.tables.rules.UpkeepRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ChangelogOperation;
import org.apache.iceberg.ChangelogScanTask;
import org.apache.iceberg.ContentScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CherrypickAncestorCommitException;
import org.apache.iceberg.exceptions.DuplicateWAPCommitException;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Engines' deletes, overwrites, staged writes, rollbacks and expiry go on beside streams,
 * compaction and thinning. A row is the name of the file that first held it.
 */
@Tag("slow")
final class HistoryModelTest extends HistoryFixture {
  /** The rows of the files that compaction wrote. */
  private final Map<String, Set<String>> compacted = new HashMap<>();

  private final Set<Set<String>> versions = new HashSet<>();
  private final Set<String> rows = new TreeSet<>();
  private final List<Long> staged = new ArrayList<>();
  private final Map<Long, String> unpublished = new HashMap<>();
  private final Map<Long, Long> stagedMs = new HashMap<>();

  /** The rows of each version by its number, and what was current at some times. */
  private final Map<Long, Set<String>> byNumber = new HashMap<>();

  private final Map<Long, Set<String>> byTime = new TreeMap<>();

  /** The rows that each append added, by its number. */
  private final TreeMap<Long, String> addedRows = new TreeMap<>();

  /** By manifest list, which never changes. */
  private final Map<String, Set<String>> scanned = new HashMap<>();

  /**
   * The files that each of those scans needs. A scan is not repeated, so each step looks for them.
   */
  private final Map<String, Set<String>> needed = new HashMap<>();

  private SplittableRandom random;
  private int syntheticSeen;
  private boolean leases;
  private long maxAgeMs = TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT;

  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "3,true", "4,false", "5,false", "6,false"})
  void everySnapshotHasTheRowsOfAVersionAndEveryChangelogSumsUp(long seed, boolean streams) {
    run(seed, streams, false, FEW_RECENT);
  }

  @ParameterizedTest
  @CsvSource({
    "1,true,1000",
    "2,true,1000",
    "3,true,40",
    "7,true,20",
    "4,false,1000",
    "5,false,1000",
    "6,false,40",
    "8,false,20"
  })
  void theSameHoldsWithTagsAndAnAgeLimit(long seed, boolean streams, int maxAgeS) {
    maxAgeMs = maxAgeS * 1_000L;
    String limit = TableProperties.MAX_SNAPSHOT_AGE_MS;
    run(seed, streams, true, FEW_RECENT[0], FEW_RECENT[1], limit, "" + maxAgeMs);
  }

  @ParameterizedTest
  @CsvSource({"9,true", "10,false"})
  void theSameHoldsWhenRootsShareTheirManifests(long seed, boolean streams) {
    maxAgeMs = 30_000;
    String limit = TableProperties.MAX_SNAPSHOT_AGE_MS;
    String large = UpkeepRules.LARGE_MANIFEST_FILES;
    run(seed, streams, true, FEW_RECENT[0], FEW_RECENT[1], limit, "" + maxAgeMs, large, "1");
  }

  @ParameterizedTest
  @CsvSource({"12,false,40", "14,true,70"})
  void theSameHoldsWithLeasesOnAnySnapshots(long seed, boolean streams, int maxAgeS) {
    leases = true;
    maxAgeMs = maxAgeS * 1_000L;
    String limit = TableProperties.MAX_SNAPSHOT_AGE_MS;
    run(
        seed,
        streams,
        true,
        FEW_RECENT[0],
        FEW_RECENT[1],
        limit,
        "" + maxAgeMs,
        "firth.consumer-snapshots",
        "2");
  }

  private void pollAndSetAnyPosition() {
    TestNode node = cluster.node(1);
    assertThat(node.load(Map.of("firth-consumer", "job")).status()).isEqualTo(200);
    List<String> path = List.of("v1/namespaces/fleet/tables/events/consumers/job".split("/"));
    Map<String, String> query =
        Map.of("snapshot_id", "" + pick(SnapshotUtil.currentAncestorIds(cluster.read())));
    assertThat(
            node.handle(new ApiRequest("PUT", path, query, Map.of(), new byte[0], Access.OPEN))
                .status())
        .isEqualTo(204);
  }

  private void run(long seed, boolean streams, boolean tags, String... settings) {
    random = new SplittableRandom(seed);
    table = cluster.create(1, settings);
    if (!streams) {
      recreateWithoutStreams(
          cluster.read().properties().entrySet().stream()
              .filter(set -> List.of(settings).contains(set.getKey()))
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }
    for (int step = 0; step < 90; step++) {
      Set<String> before = Set.copyOf(rows);
      switch (rows.isEmpty() ? 0 : random.nextInt(tags ? 17 : 16)) {
        case 7, 8 -> compact();
        case 9 -> takeAway(false);
        case 10 -> takeAway(true);
        case 11 -> stage();
        case 12, 13 -> publish();
        case 14 -> expire();
        case 15 -> rollBack(streams);
        case 16 -> tag("tag" + step);
        default -> append(streams);
      }
      versions.add(Set.copyOf(rows));
      noteVersion(cluster.read().currentSnapshot(), before);
      if (leases && step % 7 == 6) {
        pollAndSetAnyPosition();
      }
      cluster.loop.advance(2_000);
      BaseTable read = cluster.read();
      check(read);
      checkFiles(read);
      if (step % 30 == 29) {
        checkTimes(read);
        checkStarts(read);
      }
    }
    assertThat(syntheticSeen).isPositive();
    Reachable.checkNothingIsMissing(cluster);
  }

  private void noteVersion(Snapshot current, Set<String> before) {
    long number = current.sequenceNumber();
    boolean isNew =
        !current.summary().containsKey("firth.synthetic")
            && byNumber.putIfAbsent(number, Set.copyOf(rows)) == null;
    if (isNew && current.operation().equals("append")) {
      rows.stream().filter(row -> !before.contains(row)).forEach(row -> addedRows.put(number, row));
    }
    byTime.put(cluster.loop.wallMs() + 1_500, Set.copyOf(rows));
  }

  /** A time whose snapshot is missing is an error in every engine. */
  private void checkTimes(BaseTable read) {
    byTime.forEach(
        (thenMs, expected) -> {
          Long id = SnapshotUtil.nullableSnapshotIdAsOfTime(read, thenMs);
          if (id != null && read.snapshot(id) instanceof Snapshot found) {
            assertThat(rowsOf(read, found)).as("as of %d", thenMs).isEqualTo(expected);
          }
        });
  }

  /** A rollback leaves appends aside, so only a table with streams has all the later ones. */
  private void checkStarts(BaseTable read) {
    if (!read.properties().containsKey("firth.bucket-key")) {
      return;
    }
    for (Snapshot start : SnapshotUtil.currentAncestors(read)) {
      if (!start.equals(read.currentSnapshot())
          && !start.summary().containsKey("firth.synthetic")) {
        assertThat(
                planned(read.newIncrementalAppendScan().fromSnapshotExclusive(start.snapshotId())))
            .containsExactlyInAnyOrderElementsOf(
                addedRows.tailMap(start.sequenceNumber(), false).values());
      }
    }
  }

  private void checkFiles(BaseTable read) {
    Set<String> missing = new HashSet<>();
    for (Snapshot snapshot : read.snapshots()) {
      rowsOf(read, snapshot);
      missing.addAll(needed.get(snapshot.manifestListLocation()));
    }
    cluster.store.keys("tables/").forEach(key -> missing.remove(cluster.store.root() + key));
    assertThat(missing).isEmpty();
  }

  private void check(BaseTable read) {
    assertThat(rowsOf(read, read.currentSnapshot())).isEqualTo(rows);
    for (Snapshot snapshot : SnapshotUtil.currentAncestors(read)) {
      if (!"root".equals(snapshot.summary().get("firth.synthetic"))) {
        assertThat(rowsOf(read, snapshot))
            .as("%s", snapshot)
            .isEqualTo(byNumber.get(snapshot.sequenceNumber()));
      }
      if (snapshot.summary().containsKey("firth.synthetic")) {
        syntheticSeen++;
        assertThat(versions).as("the versions, for %s", snapshot).contains(rowsOf(read, snapshot));
      }
    }
    Map<String, Integer> net = new HashMap<>();
    for (ChangelogScanTask task : read.newIncrementalChangelogScan().planFiles()) {
      int change = task.operation() == ChangelogOperation.INSERT ? 1 : -1;
      rowsOf(((ContentScanTask<?>) task).file().location())
          .forEach(row -> net.merge(row, change, Integer::sum));
    }
    net.values().removeIf(count -> count == 0);
    assertThat(net).isEqualTo(rows.stream().collect(Collectors.toMap(row -> row, _ -> 1)));
  }

  private void append(boolean streams) {
    if (streams) {
      stream(1);
      rows.addAll(appended.lastEntry().getValue());
    } else {
      DataFile file = newFile();
      engine().newAppend().appendFile(file).commit();
      rows.add(file.location());
    }
  }

  private void compact() {
    Table engine = engine();
    List<DataFile> files = TestCluster.files(engine.newScan());
    DataFile merged = newFile();
    var rewrite = engine.newRewrite().validateFromSnapshot(engine.currentSnapshot().snapshotId());
    files.forEach(rewrite::deleteFile);
    rewrite.addFile(merged).commit();
    compacted.put(merged.location(), Set.copyOf(rows));
  }

  private void takeAway(boolean replace) {
    Table engine = engine();
    DataFile victim = pick(TestCluster.files(engine.newScan()));
    rows.removeAll(rowsOf(victim.location()));
    if (replace) {
      DataFile file = newFile();
      CatalogServer.overwrite(engine).deleteFile(victim).addFile(file).commit();
      rows.add(file.location());
    } else {
      engine.newDelete().deleteFile(victim).commit();
    }
  }

  private void stage() {
    Table engine = engine();
    DataFile file = newFile();
    String job = file.location();
    engine.newAppend().appendFile(file).set("wap.id", job).stageOnly().commit();
    for (Snapshot snapshot : engine.snapshots()) {
      if (job.equals(snapshot.summary().get("wap.id"))) {
        staged.add(snapshot.snapshotId());
        stagedMs.put(snapshot.snapshotId(), snapshot.timestampMillis());
        unpublished.put(snapshot.snapshotId(), file.location());
      }
    }
  }

  /** A job's last step may be repeated, and must add its rows once. */
  private void publish() {
    if (staged.isEmpty()) {
      return;
    }
    long id = pick(staged);
    if (engine().snapshot(id) == null) {
      if (unpublished.containsKey(id)) {
        assertThat(cluster.loop.wallMs() - stagedMs.get(id))
            .as("the age of a staged write that has gone")
            .isGreaterThan(maxAgeMs);
      }
      return;
    }
    String file = unpublished.remove(id);
    if (file != null) {
      engine().manageSnapshots().cherrypick(id).commit();
      rows.add(file);
    } else {
      try {
        engine().manageSnapshots().cherrypick(id).commit();
      } catch (DuplicateWAPCommitException | CherrypickAncestorCommitException refused) {
        assertThat(refused).hasMessageNotContaining("unknown");
      } catch (BadRequestException refused) {
        assertThat(refused).hasMessageContaining("has been published");
      }
    }
  }

  /** Expires the oldest part of the main branch, and none of the writes that are still staged. */
  private void expire() {
    Table engine = engine();
    List<Long> main = SnapshotUtil.currentAncestorIds(engine);
    var expiry = engine.expireSnapshots().expireOlderThan(0);
    Set<Long> named =
        engine.refs().values().stream().map(SnapshotRef::snapshotId).collect(Collectors.toSet());
    main.subList(1 + random.nextInt(main.size()), main.size()).stream()
        .takeWhile(id -> !named.contains(id))
        .forEach(expiry::expireSnapshotId);
    expiry.commit();
  }

  /** To any ancestor, as a rollback by time may choose a synthetic one. */
  private void rollBack(boolean streams) {
    if (streams) {
      return;
    }
    Table engine = engine();
    long id = pick(SnapshotUtil.currentAncestorIds(engine));
    try {
      engine.manageSnapshots().rollbackTo(id).commit();
    } catch (BadRequestException refused) {
      assertThat(refused).hasMessageContaining("thinned out");
      checkThinnedAfter(cluster.read(), id);
      return;
    }
    rows.clear();
    rows.addAll(rowsOf(engine, engine.currentSnapshot()));
    assertThat(versions).contains(rows);
    // Whatever was published since is rightly open to be published again.
    staged.retainAll(unpublished.keySet());
  }

  /** Its child must be a synthetic snapshot, in place of a version that the table no longer has. */
  private void checkThinnedAfter(BaseTable read, long id) {
    List<Long> newestFirst = SnapshotUtil.currentAncestorIds(read);
    assertThat(newestFirst.indexOf(id)).as("the versions after %d", id).isPositive();
    Snapshot child = read.snapshot(newestFirst.get(newestFirst.indexOf(id) - 1));
    assertThat(child.summary()).containsKey("firth.synthetic");
    Set<Long> gone = new HashSet<>(byNumber.keySet());
    for (Snapshot snapshot : read.snapshots()) {
      if (!snapshot.summary().containsKey("firth.synthetic")) {
        gone.remove(snapshot.sequenceNumber());
      }
    }
    long target = read.snapshot(id).sequenceNumber();
    assertThat(gone).anyMatch(number -> target < number && number <= child.sequenceNumber());
  }

  private Set<String> rowsOf(Table read, Snapshot snapshot) {
    return scanned.computeIfAbsent(snapshot.manifestListLocation(), _ -> scan(read, snapshot));
  }

  private Set<String> scan(Table read, Snapshot snapshot) {
    List<String> found = new ArrayList<>();
    Set<String> files = new HashSet<>();
    for (DataFile file : TestCluster.files(read.newScan().useSnapshot(snapshot.snapshotId()))) {
      files.add(file.location());
      found.addAll(rowsOf(file.location()));
    }
    files.add(snapshot.manifestListLocation());
    snapshot.allManifests(read.io()).forEach(manifest -> files.add(manifest.path()));
    needed.put(snapshot.manifestListLocation(), files);
    assertThat(found).doesNotHaveDuplicates();
    return new TreeSet<>(found);
  }

  private Set<String> rowsOf(String file) {
    return compacted.getOrDefault(file, Set.of(file));
  }

  private <T> T pick(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }
}
