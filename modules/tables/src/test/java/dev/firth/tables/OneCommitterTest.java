package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Timing;
import dev.firth.store.Feature;
import dev.firth.tables.manifest.Entries;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A version's flushes meet at one committer, whatever their size and whoever sends them. */
final class OneCommitterTest {
  private final TestCluster cluster = new TestCluster(1, 7);
  private final StreamTable table = cluster.create(2);

  /** The largest is more than one call can carry. */
  @ParameterizedTest
  @CsvSource({"7, 7", "7, 50", "8, 7", "8, 50"})
  void twoOwnersLargeFlushesMakeAVersion(int level, int megabytes) {
    cluster.nodes.forEach(node -> node.storage.level().met(level));

    assertVisibleWithin(Timing.SECOND_COMMITTER_MS, twoLargeFlushes(megabytes));
    assertThat(cluster.count("commit_conflicts")).isZero();
  }

  @Test
  void aCommitterOfTheReleaseBeforeGetsALargeFlushInOneCall() {
    runTheReleaseBefore();

    assertVisibleWithin(Timing.SECOND_COMMITTER_MS, twoLargeFlushes(7));
    assertThat(cluster.loop.await(cluster.node(0).storage.list("tables/")))
        .noneMatch(object -> StoredEntries.isOne(object.key()));
  }

  @Test
  @ExpectedToFail(
      value = "A node of 0.6.0 reads no stored entries, and takes no call of over 64 MiB",
      withExceptions = AssertionError.class)
  void andAlsoOneThatNoCallCanCarry() {
    runTheReleaseBefore();

    assertVisibleWithin(Timing.SECOND_COMMITTER_MS, twoLargeFlushes(50));
  }

  @Test
  void largeFlushesGetThroughWhenNoNodeReachesAnother() {
    raiseLevel();
    cluster.linksCut = true;

    assertVisibleWithin(3 * Timing.VISIBLE_MS, twoLargeFlushes(7));
  }

  @Test
  void aLargeOfferThatIsLostIsSentAgain() {
    raiseLevel();
    AtomicInteger offers = new AtomicInteger();
    cluster.losesCall = name -> name.equals("tables.offer") && offers.incrementAndGet() == 1;

    assertVisibleWithin(Timing.SECOND_COMMITTER_MS, twoLargeFlushes(7));
    assertThat(offers.get()).isGreaterThan(2);
  }

  /** The dead node had moved its buckets away, and the version needs their new owner's flush. */
  @Test
  void aRescueOfEveryBucketMeetsTheNewOwnersFlush() {
    long nowMs = cluster.loop.wallMs();
    cluster.unoffered.put(1, nowMs - 200);
    Flush rescued = cluster.flush(table, 0, 0, 1, nowMs - 100);
    Flush later = cluster.flush(table, 1, 0, 1, nowMs - 100);
    var ends = List.of(new BucketLogs.End(0, 1), new BucketLogs.End(1, 0));

    assertVisibleWithin(
        Timing.SECOND_COMMITTER_MS,
        List.of(
            streams(5)
                .rescue(
                    table.ref(),
                    List.of(rescued),
                    "dead",
                    new BucketLogs.Ends(ends, nowMs - 300, false)),
            streams(6).commit(table.ref(), List.of(later))));
  }

  /** Both buckets have just moved to one node, and the second one's tail is with its old owner. */
  @Test
  void aNewSoleOwnersFlushMeetsTheTailOfAnIdleBucket() {
    long nowMs = cluster.loop.wallMs();
    cluster.unoffered.put(0, nowMs - 200);
    Flush tail = cluster.flush(table, 1, 0, 1, nowMs - 100);
    Flush own = cluster.flush(table, 0, 0, 1, nowMs - 100);
    List<Flush.Range> ranges = List.of(new Flush.Range(0, 0, 1), new Flush.Range(1, 1, 1));
    Flush ofBoth = new Flush(ranges, own.files(), nowMs - 200, nowMs - 100);

    assertVisibleWithin(
        Timing.SECOND_COMMITTER_MS,
        List.of(
            streams(5).commit(table.ref(), List.of(ofBoth)),
            streams(6).commit(table.ref(), List.of(tail))));
  }

  @Test
  void anOwnerCanSayWhichBucketItsRowsWaitFor() {
    cluster.unoffered.put(1, cluster.loop.wallMs() - 100);

    var _ = streams(5).commit(table.ref(), List.of(cluster.flush(table, 0, 0, 1)));
    cluster.loop.advance(Timing.VISIBLE_MS);

    assertThat(streams(5).obstacle(table.ref()))
        .contains("The committer node-0 waits for bucket 1 on node-1");
  }

  private void runTheReleaseBefore() {
    cluster.peersRelease = Feature.STORED_ENTRIES.level() - 1;
  }

  private void raiseLevel() {
    cluster.nodes.forEach(node -> node.storage.level().met(Feature.STORED_ENTRIES.level()));
  }

  private List<CompletableFuture<?>> twoLargeFlushes(int megabytes) {
    long nowMs = cluster.loop.wallMs();
    return IntStream.range(0, 2)
        .<CompletableFuture<?>>mapToObj(
            bucket -> {
              cluster.unoffered.put(bucket, nowMs - 1);
              cluster.ends.put(bucket, 0L);
              List<Entries> files =
                  IntStream.range(0, megabytes).mapToObj(_ -> aMegabyteOfBounds()).toList();
              Flush.Range range = new Flush.Range(bucket, 0, megabytes);
              Flush flush = new Flush(List.of(range), files, nowMs, nowMs);
              return streams(5 + bucket).commit(table.ref(), List.of(flush));
            })
        .toList();
  }

  private Entries aMegabyteOfBounds() {
    byte[] bound = new byte[1 << 20];
    new Random(cluster.loop.random().nextLong()).nextBytes(bound);
    Metrics metrics =
        new Metrics(1L, null, null, null, null, Map.of(101, ByteBuffer.wrap(bound)), null);
    DataFile file =
        cluster.file(table.layout().spec(), table.dataPrefix(), 1).withMetrics(metrics).build();
    return Entries.of(table.layout().spec(), List.of(file));
  }

  private void assertVisibleWithin(long ms, List<CompletableFuture<?>> offers) {
    CompletableFuture<Void> answered =
        CompletableFuture.allOf(offers.toArray(CompletableFuture[]::new));
    cluster.loop.advance(ms);

    assertThat(answered).isCompleted();
    assertThat(cluster.loop.await(streams(0).load(TestCluster.EVENTS)).committed())
        .allMatch(offset -> offset > 0);
  }

  private StreamTables streams(int node) {
    return cluster.node(node).tables.streams();
  }
}
