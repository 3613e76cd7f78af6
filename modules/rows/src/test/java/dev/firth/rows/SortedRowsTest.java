package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.BucketHash;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SortedRowsTest {
  private static final Schema SCHEMA =
      new Schema(
          optional(1, "key", Types.StringType.get()), optional(2, "v", Types.StringType.get()));

  private record Row(String key, String value) {
    int bucket(int buckets) {
      return BucketHash.bucket(BucketHash.ofString(key), buckets);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "1, 16", "5, 64", "200, 1", "200, 3", "200, 16"})
  void eachBucketHasItsRowsInTheOrderGiven(int count, int buckets) {
    List<Row> rows = rows(count);
    Map<Integer, List<Row>> expected =
        rows.stream().collect(groupingBy(row -> row.bucket(buckets), TreeMap::new, toList()));

    SortedRows sorted = SortedRows.of(schema(buckets), encode(rows), count);

    assertThat(sorted.parts())
        .containsExactlyElementsOf(
            expected.entrySet().stream()
                .map(e -> new BucketRows(e.getKey(), e.getValue().size(), encode(e.getValue())))
                .toList());
    assertThat(sorted.bytes()).isEqualTo(encode(inOrder(rows, buckets)));
  }

  @Test
  void theGivenBytesAreLeftAsTheyWere() {
    ByteBuffer given = encode(rows(50));

    SortedRows sorted = SortedRows.of(schema(16), given, 50);

    assertThat(given).isEqualTo(encode(rows(50))).isNotEqualTo(sorted.bytes());
  }

  @Test
  void rowsThatAreInOrderAreNotCopied() {
    ByteBuffer given = encode(inOrder(rows(50), 16));

    SortedRows sorted = SortedRows.of(schema(16), given, 50);

    given.put(given.limit() - 1, (byte) '!');
    assertThat(sorted.bytes()).isEqualTo(given);
  }

  /** A write is sorted under its table's first number of buckets, and then under today's. */
  @Test
  void sortingForFewerBucketsFirstChangesNoPart() {
    ByteBuffer given = encode(rows(200));
    ByteBuffer first = SortedRows.of(schema(4), given, 200).bytes();

    assertThat(SortedRows.of(schema(16), first, 200).parts())
        .isEqualTo(SortedRows.of(schema(16), given, 200).parts());
  }

  private static RowSchema schema(int buckets) {
    return RowSchema.of(
        new StreamLayout(Map.of(0, SCHEMA), 0, PartitionSpec.unpartitioned(), 1, buckets), 0);
  }

  /** Rows of many lengths, whose keys repeat. */
  private static List<Row> rows(int count) {
    Random random = new Random(count);
    return IntStream.range(0, count)
        .mapToObj(n -> new Row("k" + random.nextInt(30), n + "x".repeat(random.nextInt(20))))
        .toList();
  }

  private static List<Row> inOrder(List<Row> rows, int buckets) {
    return rows.stream().sorted(comparingInt(row -> row.bucket(buckets))).toList();
  }

  /** The rows begin some way into their buffer, as they do in a frame. */
  private static ByteBuffer encode(List<Row> rows) {
    ByteBuffer out = ByteBuffer.allocate(1 << 14).position(5);
    for (Row row : rows) {
      out.put((byte) 0b11);
      for (String text : List.of(row.key(), row.value())) {
        out.put((byte) text.length()).put(text.getBytes(UTF_8));
      }
    }
    return out.flip().position(5);
  }
}
