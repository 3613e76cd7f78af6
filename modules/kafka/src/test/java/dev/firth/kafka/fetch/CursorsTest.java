package dev.firth.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.firth.cluster.follow.BucketReader;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.ManualLoop;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/** How one connection's reads are scheduled, on a manual clock. */
class CursorsTest {
  private static final TableName NAME = TableName.parse("t.t");
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.required(1, "key", Types.StringType.get()));

  private record Read(int bucket, long offset, int maxBytes, CompletableFuture<BucketPage> page) {}

  private final ManualLoop loop = new ManualLoop(1);
  private final BodyBudget budget = new BodyBudget(1 << 30, loop::nowMs);
  private final List<Read> reads = new ArrayList<>();
  private final Cursors cursors =
      new Cursors(
          loop, new Reader(), new Reader()::table, budget, "", "", _ -> new CompletableFuture<>());
  private TableRef ref = new TableRef(UUID.randomUUID(), NAME);
  private int buckets = 100;

  @Test
  void aSlowPartitionsReadOutlivesTheFetchThatAFastOneEnds() {
    fetch(0, 0);
    give(0, 10, 1);
    give(1, 10, 1);
    send(cursors.seek(NAME, 0, 0));
    send(cursors.seek(NAME, 1, 0));
    var second = fetch(1, 1);
    give(0, 10, 2);
    assertThat(second).isDone();

    send(cursors.seek(NAME, 0, 1));
    var third = fetch(2, 1);
    give(1, 10, 2);
    assertThat(third).isDone();
    assertThat(reads).filteredOn(read -> read.bucket() == 1).hasSize(2);
  }

  @Test
  void largeRowsOfManyPartitionsTakeTurnsInTheWindow() {
    int rowBytes = Cursors.WINDOW_BYTES + 1;
    long[] offsets = new long[4];
    fetch(offsets);
    IntStream.range(0, 4).forEach(bucket -> give(bucket, rowBytes, 1));

    for (int bucket = 0; bucket < 4; bucket++) {
      assertThat(budget.used()).isEqualTo(rowBytes);
      send(cursors.seek(NAME, bucket, 0));
      offsets[bucket]++;
      var next = fetch(offsets);
      if (bucket < 3) {
        give(bucket + 1, rowBytes, 1);
        assertThat(next).isDone();
      }
    }
  }

  @Test
  void aClientThatSeldomFetchesGetsItsSlowPartitionToo() {
    var first = fetch(0, 0);
    give(0, 10, 1);
    loop.advance(Cursors.START_MS - 100);
    assertThat(first).isNotDone();

    give(1, 10, 1);
    assertThat(first).isDone();
  }

  @Test
  void aStuckPartitionDelaysTheOthersOnlyOnce() {
    var first = fetch(0, 0);
    give(0, 10, 1);
    loop.advance(Cursors.START_MS);

    assertThat(first).isDone();
    assertThat(fetch(0, 0)).isDone();
  }

  @Test
  void onlyAnEmptyPageProvesThatTheClientIsAtTheEnd() {
    fetch(0);
    give(0, 10, 1);
    Cursor cursor = cursors.seek(NAME, 0, 0);
    assertThat(cursor.highWatermark()).isEqualTo(1);

    send(cursor);
    fetch(1);
    assertThat(cursor.highWatermark()).isEqualTo(-1);
    give(0, 0, 1);
    assertThat(cursor.highWatermark()).isEqualTo(1);
  }

  @Test
  void partitionsThatAreBehindTakeTurnsInBoundedMemoryWhichIsFreedWhenTheClientLeaves() {
    long[] offsets = new long[buckets];
    fetch(offsets);
    for (int round = 0; round < 10; round++) {
      for (Read read : reads.stream().filter(read -> !read.page().isDone()).toList()) {
        give(read.bucket(), read.maxBytes(), 1_000);
      }
      assertThat(budget.used()).isPositive().isLessThanOrEqualTo(Cursors.WINDOW_BYTES);
      for (int bucket = 0; bucket < buckets; bucket++) {
        Cursor cursor = cursors.seek(NAME, bucket, offsets[bucket]);
        if (cursor.page() != null) {
          send(cursor);
          offsets[bucket]++;
        }
      }
      fetch(offsets);
    }
    assertThat(LongStream.of(offsets).min()).hasValue(2);

    give(reads.getLast().bucket(), 10, 1_000);
    loop.advance(2 * Cursors.KEEP_MS);
    assertThat(budget.used()).isZero();
    assertThat(reads).allMatch(read -> read.page().isDone());
  }

  @Test
  void aPageIsKeptOnlyWhileItsTableExists() {
    fetch(0);
    give(0, 10, 2);
    Cursor cursor = cursors.seek(NAME, 0, 0);
    loop.advance(1_500);
    assertThat(cursors.confirm(List.of(cursor))).isCompleted();
    assertThat(cursor.page()).isNotNull();

    ref = new TableRef(UUID.randomUUID(), NAME);
    assertThat(cursors.confirm(List.of(cursor))).isCompleted();
    assertThat(cursor.page()).isNull();
  }

  @Test
  void aDoublingIsReportedOnce() {
    fetch(0);
    buckets *= 2;
    give(0, 0, 0);
    Topic topic = cursors.seek(NAME, 0, 0).topic;

    assertThat(topic.takeDoubled()).isTrue();
    give(0, 0, 0);
    assertThat(topic.takeDoubled()).isFalse();
  }

  @CanIgnoreReturnValue
  private CompletableFuture<Void> fetch(long... offsets) {
    List<Cursor> wanted =
        IntStream.range(0, offsets.length)
            .mapToObj(bucket -> cursors.seek(NAME, bucket, offsets[bucket]))
            .toList();
    return cursors.await(wanted, 1, 500);
  }

  /** Ends a bucket's open read with one row of this size, or with none. */
  private void give(int bucket, int bytes, long end) {
    Read read =
        reads.reversed().stream().filter(one -> one.bucket() == bucket).findFirst().orElseThrow();
    List<LoggedRows> rows =
        bytes == 0
            ? List.of()
            : List.of(new LoggedRows(bucket, read.offset(), 1, 0, ByteBuffer.allocate(bytes)));
    assertThat(
            read.page().complete(new BucketPage(table(), rows, read.offset() + rows.size(), end)))
        .isTrue();
    loop.advance(1);
  }

  private static void send(Cursor cursor) {
    cursor.advance(new BatchWriter.Batch(MemoryRecords.EMPTY, cursor.page().next(), List.of()));
  }

  private StreamTable table() {
    return table(ref, buckets);
  }

  static StreamTable table(TableRef ref, int buckets) {
    return new StreamTable(
        ref,
        new StreamLayout(Map.of(0, SCHEMA), 0, PartitionSpec.unpartitioned(), 1, buckets),
        "",
        List.of());
  }

  private final class Reader implements BucketReader {
    @Override
    public CompletableFuture<Long> skipStampedBefore(
        TableRef table, int bucket, long offset, long timeMs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> recordedTime(TableRef table, int bucket, long timeMs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> confirm(TableRef table) {
      return table.equals(ref)
          ? completedFuture(null)
          : CompletableFuture.failedFuture(new FirthException(ErrorCode.STALE_TABLE, "dropped"));
    }

    @Override
    public CompletableFuture<StreamTable> withStarts(StreamTable known) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<StreamTable> table(TableName name) {
      return completedFuture(CursorsTest.this.table());
    }

    @Override
    public CompletableFuture<BucketPage> read(
        TableRef table, int bucket, long offset, int maxBytes, long waitMs) {
      reads.add(new Read(bucket, offset, maxBytes, new CompletableFuture<>()));
      return reads.getLast().page();
    }

    @Override
    public Optional<String> ownerUrl(TableRef table, int bucket) {
      return Optional.empty();
    }

    @Override
    public CompletableFuture<Long> earliest(TableRef table, int bucket) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> latest(TableRef table, int bucket) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> offsetAt(TableRef table, int bucket, long timeMs) {
      throw new UnsupportedOperationException();
    }
  }
}
