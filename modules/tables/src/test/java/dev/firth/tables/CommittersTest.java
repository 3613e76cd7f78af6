package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.tables.iceberg.Keys;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How stand-ins take a committer's place. No node here is ever told that another is unwell. */
final class CommittersTest {
  @Test
  void sixtyOwnersAgreeOnTheThirdCommitterThoughTheSecondIsPausedToo() {
    for (long seed = 0; seed < 3; seed++) {
      TestCluster cluster = new TestCluster(seed, 64);
      StreamTable table = cluster.create(64);
      flushAll(cluster, table, 0);
      cluster.committer().paused = true;
      // The second is found by letting it stand in once.
      assertThat(flushAll(cluster, table, 1)).isLessThan(3_000);
      TestNode second = cluster.committer();
      TestCluster again = new TestCluster(seed, 64);
      table = again.create(64);
      flushAll(again, table, 0);
      again.committer().paused = true;
      again.node(second.self().id()).paused = true;

      assertThat(flushAll(again, table, 1)).isLessThan(3_500);
      assertThat(flushAll(again, table, 2)).isLessThan(1_500);

      assertThat(again.count("committer_changes")).isOne();
      assertThat(again.count("commit_conflicts")).isZero();
    }
  }

  @Test
  void oneOwnerReplacesAPausedCommitterWithinThreeSecondsAndAsksItOnce() {
    TestCluster cluster = new TestCluster(1, 3);
    StreamTable table = cluster.create(4);
    flushAll(cluster, table, 0);
    cluster.committer().paused = true;
    int owner = cluster.node(2).paused ? 1 : 2;
    long startMs = cluster.loop.nowMs();

    cluster.commit(owner, table, cluster.flush(table, owner, 1, 2));
    assertThat(cluster.loop.nowMs() - startMs).isLessThan(3_000);
    assertThat(cluster.commit(owner, table, cluster.flush(table, owner, 2, 3)).get(owner))
        .isEqualTo(3);

    assertThat(cluster.count("committer_changes")).isOne();
    assertThat(cluster.count("commit_failovers")).as("the silent node is asked once").isOne();
  }

  @Test
  void aStandInCommitsOnlyOnTheHeadAtWhichItWasAsked() {
    TestCluster cluster = new TestCluster(1, 3);
    StreamTable table = cluster.create(3);
    flushAll(cluster, table, 0);
    TestNode first = cluster.committer();
    TestNode standIn = cluster.nodes.stream().filter(node -> node != first).findFirst().get();
    byte[] head =
        cluster.store.memory.get(Keys.head(TestCluster.EVENTS)).join().orElseThrow().bytes();
    long counter = Json.read(head, Head.class).counter();

    offerFence(cluster, standIn, table, counter - 1);
    assertThat(cluster.committer()).isSameAs(first);
    offerFence(cluster, standIn, table, counter);
    assertThat(cluster.committer()).isSameAs(standIn);
  }

  /** Sends an offer as a node does that knows of the head with this counter. */
  private static void offerFence(
      TestCluster cluster, TestNode to, StreamTable table, long counter) {
    Map<String, Object> offer =
        Map.of(
            "ticket", "at " + counter,
            "to", to.self().id(),
            "table", table.ref().name(),
            "change", Map.of("type", "Fence", "table", table.ref().uuid()),
            "urgent", false,
            "counter", counter,
            "sent_ms", cluster.loop.wallMs());
    cluster.loop.await(to.call(to.self().url(), "tables.offer", Json.write(offer), 5_000));
    cluster.loop.advance(3_000);
  }

  @Test
  void aFlushThatIsGivenBackAndOfferedAgainReachesAStandIn() {
    TestCluster cluster = new TestCluster(1, 3);
    StreamTable table = cluster.create(3);
    flushAll(cluster, table, 0);
    Flush afterAGap = cluster.flush(table, 0, 2, 3);

    for (long endMs = cluster.loop.nowMs() + 10_000; cluster.loop.nowMs() < endMs; ) {
      assertThat(cluster.commit(0, table, afterAGap).getFirst()).isOne();
      cluster.loop.advance(500);
    }

    assertThat(cluster.count("commit_failovers")).isPositive();
  }

  @Test
  void aSlowStoreDeposesNobody() {
    for (long seed = 1; seed <= 3; seed++) {
      TestCluster cluster = onSlowStore(seed, 8);
      assertThat(cluster.count("committer_changes")).isZero();
      assertThat(cluster.count("commit_conflicts")).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 16})
  void fewSwapsAreLostOnAStoreSoSlowThatStandInsAreAsked(int slowdown) {
    List<TestCluster> runs =
        IntStream.rangeClosed(1, 5).mapToObj(seed -> onSlowStore(seed, slowdown)).toList();
    ToLongFunction<String> total = name -> runs.stream().mapToLong(run -> run.count(name)).sum();

    assertThat(total.applyAsLong("commit_failovers")).isPositive();
    assertThat(total.applyAsLong("commit_conflicts"))
        .isLessThanOrEqualTo(total.applyAsLong("commits") / 20);
  }

  private static TestCluster onSlowStore(long seed, int slowdown) {
    TestCluster cluster = new TestCluster(seed, 16);
    Fleet fleet = new Fleet(cluster);
    var done = fleet.start(30);
    cluster.loop.advance(5_000);
    cluster.store.slowdown = slowdown;
    cluster.loop.await(done);
    fleet.checkTable();
    return cluster;
  }

  @Test
  void ownersThatCannotReachEachOtherSendTheirFlushesThroughTheStore() {
    for (long seed = 0; seed < 3; seed++) {
      TestCluster cluster = new TestCluster(seed, 64);
      cluster.linksCut = true;
      Fleet fleet = new Fleet(cluster).run(10);

      assertThat(fleet.worstWaitMs()).isLessThan(7_000);
      assertThat(cluster.count("commit_conflicts")).isLessThan(10);
      fleet.checkTable();
    }
  }

  /** Has each node that is not paused commit a row to its bucket. Returns how long that took. */
  private static long flushAll(TestCluster cluster, StreamTable table, long offset) {
    long startMs = cluster.loop.nowMs();
    List<Integer> running =
        IntStream.range(0, cluster.nodes.size())
            .filter(node -> !cluster.node(node).paused)
            .boxed()
            .toList();
    cluster.loop.await(
        Futures.each(
            running,
            node ->
                cluster
                    .node(node)
                    .tables
                    .streams()
                    .commit(table.ref(), List.of(cluster.flush(table, node, offset, offset + 1)))
                    .thenAccept(
                        head ->
                            assertThat(head.orElseThrow().committed().get(node))
                                .isEqualTo(offset + 1))));
    return cluster.loop.nowMs() - startMs;
  }
}
