package dev.firth.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.ManualLoop;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class TableReadTest {
  private static final int BUCKETS = 64;
  private static final int ROW_BYTES = 1 << 20;
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.required(1, "key", Types.StringType.get()));

  private final ManualLoop loop = new ManualLoop(1);
  private final StreamTable table =
      new StreamTable(
          new TableRef(new UUID(1, 1), TableName.parse("t.frames")),
          new StreamLayout(Map.of(0, SCHEMA), 0, PartitionSpec.unpartitioned(), 1, BUCKETS),
          "",
          Collections.nCopies(BUCKETS, 100L));
  private final Map<Integer, CompletableFuture<BucketPage>> reads = new TreeMap<>();

  @Test
  void largeRowsAreReadFromTheFewBucketsThatAreFurthestBehindAndSentOnceTheyFillTheAnswer() {
    Map<Integer, Long> offsets = new TreeMap<>();
    IntStream.range(0, BUCKETS).forEach(bucket -> offsets.put(bucket, (long) bucket));
    BodyBudget budget = new BodyBudget(1 << 30, loop::nowMs);

    var answer =
        new TableRead(loop, reader(), budget, table, offsets, 2 * ROW_BYTES, ROW_BYTES).start(0);
    assertThat(reads.keySet()).hasSizeBetween(2, BUCKETS / 4).allMatch(n -> n < reads.size());
    for (int bucket : List.of(0, 1)) {
      var row = new LoggedRows(bucket, bucket, 1, 0, ByteBuffer.allocate(ROW_BYTES));
      reads.get(bucket).complete(new BucketPage(table, List.of(row), bucket + 1L, 100));
    }
    loop.advance(1);

    assertThat(answer).isDone();
    assertThat(answer.join().pages()).containsOnlyKeys(0, 1);
    assertThat(answer.join().rowBytes()).hasValue(ROW_BYTES);
  }

  /** It takes only reads, which the test answers. */
  private BucketReader reader() {
    return (BucketReader)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {BucketReader.class},
            (_, _, arguments) ->
                reads.computeIfAbsent((Integer) arguments[1], _ -> new CompletableFuture<>()));
  }
}
