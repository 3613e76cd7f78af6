package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rowformat.LoggedRows;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A flush's memory must follow from the bytes of its rows, however they are ordered. */
class InterleavedPartitionsTest {
  /** Each runs in a JVM of its own, whose heap is a third of that of the smallest node. */
  @ParameterizedTest
  @CsvSource({"2, 4000000", "5000, 4000000"})
  void rowsThatTakeTurnsAmongPartitionsFitASmallHeap(int partitions, int rows) throws Exception {
    assertThat(
            SmallHeap.run(List.of("-Xmx100m"), InterleavedPartitionsTest.class, partitions, rows))
        .contains("%d files of %2$d to %2$d rows".formatted(partitions, rows / partitions));
  }

  static void main(String[] arguments) {
    int partitions = Integer.parseInt(arguments[0]);
    int rows = Integer.parseInt(arguments[1]);
    Schema schema =
        new Schema(
            optional(1, "key", Types.StringType.get()),
            optional(2, "n", Types.IntegerType.get()),
            optional(3, StreamLayout.BUCKET_COLUMN, Types.IntegerType.get()),
            optional(4, StreamLayout.OFFSET_COLUMN, Types.LongType.get()));
    PartitionSpec spec = PartitionSpec.builderFor(schema).identity("n").build();
    StreamLayout layout = new StreamLayout(Map.of(0, schema), 0, spec, 1, 1);
    StringBuilder json = new StringBuilder();
    for (int n = 0; n < partitions; n++) {
      json.append("{\"key\": \"\", \"n\": ").append(n).append("}\n");
    }
    ByteBuffer turn =
        JsonRows.parse(RowSchema.of(layout, 0), json.toString().getBytes(UTF_8), true)
            .getFirst()
            .bytes();
    ByteBuffer all = ByteBuffer.allocateDirect(turn.remaining() * (rows / partitions));
    while (all.hasRemaining()) {
      all.put(turn.duplicate());
    }

    LongSummaryStatistics counts =
        ParquetEncoder.encode(
                layout,
                List.of(new LoggedRows(0, 0, rows, 0, all.flip())),
                new UnpooledByteBufAllocator(true))
            .stream()
            .mapToLong(file -> file.metrics().recordCount())
            .summaryStatistics();

    System.out.printf(
        "%d files of %d to %d rows%n", counts.getCount(), counts.getMin(), counts.getMax());
  }
}
