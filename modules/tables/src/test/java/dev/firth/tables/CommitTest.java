package dev.firth.tables;

import static dev.firth.tables.TestCluster.files;
import static dev.firth.tables.TestCluster.uris;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTable;
import org.junit.jupiter.api.Test;

final class CommitTest {
  @Test
  void aVersionTakesOnlyFlushesThatContinueItsOffsets() {
    TestCluster cluster = new TestCluster(1, 1);
    StreamTable table = cluster.create(2);
    Flush first = cluster.flush(table, 0, 0, 10);
    Flush second = cluster.flush(table, 0, 10, 15);

    assertThat(cluster.commit(0, table, second, first, first)).containsExactly(15L, 0L);
    assertThat(
            cluster.commit(
                0, table, first, cluster.flush(table, 0, 10, 20), cluster.flush(table, 1, 3, 4)))
        .containsExactly(15L, 0L);

    BaseTable read = cluster.read();
    assertThat(read.snapshots()).hasSize(1);
    assertThat(uris(files(read.newScan())))
        .containsExactlyInAnyOrder(TestCluster.uri(table, first), TestCluster.uri(table, second));
    assertThat(read.currentSnapshot().summary())
        .containsEntry("firth.offsets", "15,0")
        .containsEntry("total-records", "15")
        .containsEntry("total-files-size", "200");
  }

  @Test
  void aVersionIsCompleteAsFarAsItsIdleBucketsAreKnownToBe() {
    TestCluster cluster = new TestCluster(1, 1);
    StreamTable table = cluster.create(2);
    Supplier<Long> completeMs =
        () ->
            Long.valueOf(
                cluster.read().currentSnapshot().summary().get("firth.complete-through-ms"));

    Flush late = cluster.flush(table, 1, 0, 5);
    var waiting =
        cluster
            .node(0)
            .tables
            .streams()
            .commit(table.ref(), List.of(cluster.flush(table, 0, 0, 1)));
    cluster.loop.advance(40_000);
    assertThat(cluster.read().snapshots()).as("with rows still to come").isEmpty();

    cluster.commit(0, table, late);
    cluster.loop.await(waiting);
    cluster.trickle(table, 30);
    assertThat(cluster.loop.wallMs() - completeMs.get()).isBetween(0L, 25_000L);
  }

  @Test
  void aStaleCacheNeverRefusesAFlush() {
    TestCluster cluster = new TestCluster(1, 2);
    StreamTable table = cluster.create(1);
    cluster.commit(0, table, cluster.flush(table, 0, 0, 1));
    cluster.loop.await(
        cluster
            .node(1)
            .tables
            .streams()
            .rescue(
                table.ref(),
                List.of(cluster.flush(table, 0, 1, 2)),
                "node-0",
                BucketLogs.Ends.NONE));

    assertThat(cluster.commit(0, table, cluster.flush(table, 0, 2, 3))).containsExactly(3L);
  }

  @Test
  void aWarmedRescueWaitsForThreePutsAndNoRead() {
    TestCluster cluster = new TestCluster(1, 2);
    StreamTable table = cluster.create(1);
    cluster.trickle(table, 3);
    StreamTables heir = cluster.node(1).tables.streams();
    cluster.loop.await(heir.warm(table.ref()));
    long puts = cluster.store.puts;
    long gets = cluster.store.gets;
    long startMs = cluster.loop.nowMs();

    cluster.loop.await(
        heir.rescue(
            table.ref(), List.of(cluster.flush(table, 0, 3, 4)), "node-0", BucketLogs.Ends.NONE));

    assertThat(cluster.store.puts - puts).isEqualTo(3);
    assertThat(cluster.store.gets - gets).as("the mark, which follows the swap").isOne();
    assertThat(cluster.loop.nowMs() - startMs)
        .as("two trips of simulated time")
        .isLessThanOrEqualTo(400);
  }

  @Test
  void aTableThatIsBeingLoadedGetsItsMetadataFileWithEachCommit() {
    TestCluster cluster = new TestCluster(1, 3);
    StreamTable table = cluster.create(1);
    for (int i = 0; i < 10; i++) {
      cluster.trickle(table, 1);
      assertThat(cluster.node(1 + i % 2).load(Map.of()).status()).isEqualTo(200);
    }

    assertThat(cluster.count("metadata_written_on_load")).isEqualTo(3);
    assertThat(cluster.read().currentSnapshot().sequenceNumber()).isEqualTo(10);
  }

  @Test
  void manyOwnersShareOneVersionATick() {
    Fleet fleet = new Fleet(new TestCluster(1, 64)).run(20);

    assertThat(fleet.cluster.count("commit_conflicts")).isZero();
    assertThat(fleet.cluster.read().snapshots()).hasSize(20);
    assertThat(fleet.worstWaitMs()).isLessThan(1_000);
    fleet.checkTable();
  }

  @Test
  void lostRepliesNeitherLoseNorDoubleRows() {
    for (long seed = 0; seed < 10; seed++) {
      TestCluster cluster = new TestCluster(seed, 4);
      Fleet fleet = new Fleet(cluster);
      cluster.linksCut = seed % 2 == 0;
      cluster.store.lostReplies = 0.3;
      fleet.run(40).checkTable();
    }
  }

  @Test
  void aDroppedTableTakesNoFlushesEvenUnderItsSuccessorsName() {
    TestCluster cluster = new TestCluster(1, 2);
    StreamTable old = cluster.create(1);
    StreamTables owner = cluster.node(1).tables.streams();
    cluster.loop.await(owner.warm(old.ref()));
    cluster.node(0).call("DELETE", "v1/namespaces/fleet/tables/events", "");
    StreamTable successor = cluster.create(1);

    assertThat(
            cluster.loop.await(
                owner.commitUrgently(old.ref(), List.of(cluster.flush(old, 0, 0, 1)))))
        .isEmpty();
    assertThat(cluster.loop.await(owner.load(old.ref()))).isEmpty();
    assertThat(cluster.commit(1, successor)).containsExactly(10_000_000_000L);
  }

  @Test
  void aTableStartsAboveAllEarlierOnesEachTimeThatItsHeadIsGivenUp() {
    TestCluster cluster = new TestCluster(1, 1);
    long end = cluster.commit(0, cluster.create(1)).getFirst();
    for (long generation : List.of(10_000L, 20_000L)) {
      String head =
          """
          {"format": 6, "counter": %d, "nonce": "", "generation": %d, "imports": {},
           "applied": {"count": 0, "latest": []}}"""
              .formatted(generation * 10_000_000, generation);
      cluster.store.putNow("catalog/tables/fleet/events", head.getBytes(UTF_8));
      cluster.nodes.set(0, new TestNode(cluster, 0));

      long origin = cluster.create(1).origin();
      assertThat(origin).isGreaterThan(end + 10_000_000_000_000L);
      end = origin;
    }
  }

  @Test
  void theCollectorOfWriteIdsSeesNoRowsInATableThatWasJustMadeAgain() {
    TestCluster cluster = new TestCluster(1, 2);
    cluster.create(1);
    cluster.node(0).call("DELETE", "v1/namespaces/fleet/tables/events", "");
    StreamTable successor = cluster.create(2);

    var none = new StreamTables.Offsets(Map.of(), List.of());
    assertThat(cluster.loop.await(cluster.node(0).tables.streams().offsets(none)).byTable())
        .containsEntry(successor.ref(), List.of(0L, 0L));
  }
}
