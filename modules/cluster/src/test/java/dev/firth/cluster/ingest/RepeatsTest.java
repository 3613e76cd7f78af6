package dev.firth.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.ids.Digest;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class RepeatsTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "b"));
  private static final Map<Integer, Schema> SCHEMAS =
      Map.of(
          0,
          new Schema(
              0,
              required(1, "key", Types.IntegerType.get()),
              optional(2, "n", Types.IntegerType.get()),
              optional(4, "f", Types.FloatType.get())),
          1,
          new Schema(
              1,
              optional(3, "added", Types.StringType.get()),
              optional(2, "n", Types.LongType.get()),
              optional(4, "f", Types.DoubleType.get()),
              required(1, "key", Types.IntegerType.get())));

  @Test
  void anOldDigestTellsARetryFromOtherRowsInAnySchema() {
    for (int firstSchema = 0; firstSchema < 2; firstSchema++) {
      List<Digest> first = stored(split(rows(3, 7), firstSchema, 1).getFirst());
      for (int schema = 0; schema < 2; schema++) {
        assertThat(isRetry(split(rows(3, 7), schema, 1).getFirst(), first)).isTrue();
        assertThat(isRetry(split(rows(3, 8), schema, 1).getFirst(), first)).isFalse();
        assertThat(isRetry(split(rows(2, 7), schema, 1).getFirst(), first)).isFalse();
      }
    }
  }

  @Test
  void anIdWithoutADigestProvesNoDuplicate() {
    assertThat(isRetry(split(rows(1, 1), 0, 1).getFirst(), List.of())).isFalse();
  }

  /** A digest says nothing of the bucket, the offset or the number of buckets. */
  @Test
  void aWriteOfOneKeyHasTheSameDigestAmongMoreBuckets() {
    for (int key = 0; key < 50; key++) {
      String rows = "{\"key\": %d, \"n\": 1}\n{\"key\": %d, \"n\": 2}".formatted(key, key);
      Share first = split(rows, 0, 3).getFirst();
      for (int buckets : List.of(6, 12, 768)) {
        Share retry = split(rows, 1, buckets).getFirst();
        assertThat(retry.bucket() % 3).isEqualTo(first.bucket());
        assertThat(isRetry(retry, stored(first))).isTrue();
      }
    }
  }

  @Test
  void aFloatIsComparedWithTheDoubleOfAFirstTry() {
    String row = "{\"key\": 1, \"f\": %s}";
    List<Digest> first = stored(split(row.formatted(0.5), 1, 1).getFirst());

    assertThat(isRetry(split(row.formatted(0.5), 0, 1).getFirst(), first)).isTrue();
    assertThat(new Repeats().compare(layout(1), split(row.formatted(0.7), 0, 1).getFirst(), first))
        .isEqualTo(Repeats.Verdict.OLDER_SCHEMA);
  }

  private static String rows(int keys, int value) {
    return IntStream.range(0, keys)
        .mapToObj(key -> "{\"key\": %d, \"n\": %d}".formatted(key, value))
        .collect(Collectors.joining("\n"));
  }

  private static StreamLayout layout(int buckets) {
    return new StreamLayout(SCHEMAS, 1, PartitionSpec.unpartitioned(), 1, buckets);
  }

  private static List<Share> split(String rows, int schema, int buckets) {
    return JsonRows.parse(RowSchema.of(layout(buckets), schema), rows.getBytes(UTF_8), true)
        .stream()
        .map(r -> new Share(TABLE, r.bucket(), "id", Place.ALONE, schema, r.rowCount(), r.bytes()))
        .toList();
  }

  private static List<Digest> stored(Share first) {
    return List.of(new Digest(first.schemaId(), Digest.of(first.rows())));
  }

  private static boolean isRetry(Share share, List<Digest> first) {
    return new Repeats().compare(layout(1), share, first) == Repeats.Verdict.RETRY;
  }
}
