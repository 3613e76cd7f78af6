package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A write that no node could flush in time is refused, whether it comes as text or encoded. */
class WriteLimitsTest {
  private static final NestedField NUMBER = optional(2, "v", Types.LongType.get());

  @Test
  void aWriteMayHaveTenThousandPartitionsAndNoMore() {
    byte[] rows = rows(10_001, i -> "{'key': 'a', 'v': " + i + "}");

    assertThat(parse(Layouts.of(spec -> spec.truncate("v", 2), NUMBER), rows)).hasSize(1);
    assertThat(
            parse(
                Layouts.of(spec -> spec.identity("v"), NUMBER),
                rows(30_000, i -> "{'key': 'a', 'v': " + i % 10_000 + "}")))
        .hasSize(1);
    assertRefused(spec -> spec.identity("v"), rows, "more than 10000 partitions", NUMBER);
  }

  @Test
  void theLimitIsOnTheWholeWriteAndNotOnEachBucket() {
    Schema schema = new Schema(optional(1, "key", Types.StringType.get()));
    PartitionSpec spec = PartitionSpec.builderFor(schema).identity("key").build();
    RowSchema buckets = RowSchema.of(new StreamLayout(Map.of(0, schema), 0, spec, 1, 16), 0);

    assertThat(parse(buckets, rows(10_000, i -> "{'key': 'r" + i + "'}"))).hasSize(16);
    assertTooLarge(
        () -> parse(buckets, rows(10_001, i -> "{'key': 'r" + i + "'}")), "10000 partitions");
  }

  @Test
  void aVeryWideTableTakesFewerPartitions() {
    UnaryOperator<PartitionSpec.Builder> byNumber = spec -> spec.identity("v");
    IntFunction<String> row = i -> "{'key': 'a', 'v': " + i + "}";

    assertThat(parse(Layouts.of(byNumber, NUMBER, struct(248)), rows(10_000, row))).hasSize(1);
    assertRefused(
        byNumber,
        rows(2_501, row),
        "more than 2500 partitions, which is the limit for one write to a table of 1000 columns",
        NUMBER,
        struct(998));
  }

  @Test
  void aPartitionValueIsAtMostAKilobyte() {
    NestedField text = optional(2, "v", Types.StringType.get());
    byte[] longest = rows(1, _ -> "{'key': 'a', 'v': '" + "é".repeat(512) + "'}");
    byte[] longer = rows(1, _ -> "{'key': 'a', 'v': '" + "é".repeat(513) + "'}");

    assertThat(parse(Layouts.of(spec -> spec.identity("v"), text), longest)).hasSize(1);
    assertThat(parse(Layouts.of(spec -> spec.truncate("v", 10), text), longer)).hasSize(1);
    assertRefused(spec -> spec.identity("v"), longer, "'v' gives a partition value of 1026", text);
  }

  @Test
  void nullsCountTowardsTheCellsOfAWrite() {
    RowSchema wide = Layouts.of(struct(9_999));
    byte[] rows = rows(100_001, _ -> "{'key': 'a'}");
    BucketRows encoded = parse(Layouts.of(struct(1)), rows).getFirst();
    ByteBuffer fewer = encoded.bytes().slice(0, encoded.bytes().remaining() / 100_001 * 100_000);

    wide.check(fewer, 100_000, 0);
    assertTooLarge(() -> wide.check(encoded.bytes(), 100_001, 0), "at most 100000 rows");
    assertTooLarge(() -> parse(wide, rows), "at most 100000 rows");
  }

  private static void assertRefused(
      UnaryOperator<PartitionSpec.Builder> spec, byte[] rows, String why, NestedField... columns) {
    RowSchema partitioned = Layouts.of(spec, columns);
    BucketRows encoded = parse(Layouts.of(columns), rows).getFirst();
    assertTooLarge(() -> parse(partitioned, rows), why);
    assertTooLarge(() -> partitioned.check(encoded.bytes(), encoded.rowCount(), 0), why);
  }

  private static void assertTooLarge(ThrowingCallable write, String why) {
    assertThatThrownBy(write)
        .isInstanceOfSatisfying(
            FirthException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE))
        .hasMessageContaining(why);
  }

  private static NestedField struct(int fields) {
    List<NestedField> inner =
        IntStream.range(0, fields)
            .mapToObj(i -> optional(10 + i, "c" + i, Types.DoubleType.get()))
            .toList();
    return optional(3, "s", Types.StructType.of(inner));
  }

  private static List<BucketRows> parse(RowSchema schema, byte[] rows) {
    return JsonRows.parse(schema, rows, true);
  }

  private static byte[] rows(int count, IntFunction<String> row) {
    return IntStream.range(0, count)
        .mapToObj(row)
        .collect(joining("\n"))
        .replace('\'', '"')
        .getBytes(UTF_8);
  }
}
