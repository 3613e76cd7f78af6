package dev.firth.tables;

import static dev.firth.tables.Ticks.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;

/** Every node of a cluster owns one bucket of a table, and flushes it on the table's ticks. */
final class Fleet {

  final TestCluster cluster;
  final StreamTable table;

  /** For each flush, the simulated time from its offer to its answer. */
  final List<Long> waitsMs = new ArrayList<>();

  private final List<String> flushed = new ArrayList<>();

  Fleet(TestCluster cluster) {
    this.cluster = cluster;
    table = cluster.create(cluster.nodes.size());
    cluster.nodes.forEach(node -> cluster.loop.await(node.tables.streams().load(table.ref())));
  }

  Fleet run(int ticks) {
    cluster.loop.await(start(ticks));
    cluster.loop.advance(TICK_MS);
    return this;
  }

  CompletableFuture<Void> start(int ticks) {
    return Futures.each(
        IntStream.range(0, cluster.nodes.size()).boxed().toList(),
        bucket -> flush(bucket, 0, ticks));
  }

  long worstWaitMs() {
    return Collections.max(waitsMs);
  }

  /** Checks that the table holds each flush once, and each version the rows below its offsets. */
  void checkTable() {
    BaseTable read = cluster.read();
    assertThat(TestCluster.uris(TestCluster.files(read.newScan())))
        .containsExactlyInAnyOrderElementsOf(flushed);
    for (Snapshot snapshot : read.snapshots()) {
      long rows =
          Arrays.stream(snapshot.summary().get("firth.offsets").split(","))
              .mapToLong(Long::parseLong)
              .sum();
      assertThat(TestCluster.files(read.newScan().useSnapshot(snapshot.snapshotId())))
          .hasSize((int) rows);
    }
  }

  private CompletableFuture<Void> flush(int bucket, long offset, int ticks) {
    ManualLoop loop = cluster.loop;
    if (offset == ticks) {
      return Futures.done();
    }
    long uploadMs = loop.random().nextLong(50, 201);
    long tickMs = Ticks.from(table.ref(), loop.wallMs());
    cluster.unoffered.put(bucket, tickMs - 1);
    return loop.sleep(tickMs - loop.wallMs() + uploadMs)
        .thenCompose(
            _ -> {
              Flush flush = cluster.flush(table, bucket, offset, offset + 1, tickMs);
              cluster.unoffered.remove(bucket);
              flushed.add(TestCluster.uri(table, flush));
              long startMs = loop.nowMs();
              return cluster
                  .node(bucket)
                  .tables
                  .streams()
                  .commit(table.ref(), List.of(flush))
                  .thenAccept(
                      head -> {
                        waitsMs.add(loop.nowMs() - startMs);
                        assertThat(head.orElseThrow().committed().get(bucket))
                            .isEqualTo(offset + 1);
                      });
            })
        .thenCompose(_ -> flush(bucket, offset + 1, ticks));
  }
}
