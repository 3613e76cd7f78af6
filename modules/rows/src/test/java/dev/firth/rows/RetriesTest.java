package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class RetriesTest {
  private static final Schema OLD =
      new Schema(
          0,
          required(1, "key", Types.StringType.get()),
          optional(2, "n", Types.IntegerType.get()),
          optional(3, "f", Types.FloatType.get()),
          optional(4, "xs", Types.ListType.ofRequired(5, Types.IntegerType.get())));
  private static final Schema NEW =
      new Schema(
          1,
          optional(6, "added", Types.StringType.get()),
          required(1, "key", Types.StringType.get()),
          optional(2, "count", Types.LongType.get()),
          optional(3, "f", Types.DoubleType.get()),
          optional(4, "xs", Types.ListType.ofOptional(5, Types.LongType.get())));
  private static final StreamLayout LAYOUT =
      new StreamLayout(Map.of(0, OLD, 1, NEW), 1, PartitionSpec.unpartitioned(), 1, 1);

  @Test
  void theSameRowsMatchInBothDirections() {
    String rows = "[{'key':'a','n':-7,'xs':[1,2]},{'key':'b'}]";
    assertThat(converted(rows, 1, 0)).isEqualTo(parsed(rows, 0).bytes());
    assertThat(converted(rows, 0, 1)).isEqualTo(parsed(rows, 1).bytes());
  }

  @Test
  void aDoubleIsRoundedAsItsTextWasAndAFloatMatchesIfItLostNothing() {
    String rows = "{'key':'a','f':0.1}";
    assertThat(converted(rows, 1, 0)).isEqualTo(parsed(rows, 0).bytes());
    assertThat(converted(rows, 0, 1)).isNotEqualTo(parsed(rows, 1).bytes());
    String exact = "{'key':'a','f':0.5}";
    assertThat(converted(exact, 0, 1)).isEqualTo(parsed(exact, 1).bytes());
  }

  @Test
  void whatTheOldSchemaCannotHoldDoesNotMatch() {
    ByteBuffer first = parsed("{'key':'a','n':1}", 0).bytes();
    assertThat(converted("{'key':'a','n':1,'added':'x'}", 1, 0)).isNotEqualTo(first);
    assertThat(converted("{'key':'a','n':4294967297}", 1, 0)).isNotEqualTo(first);
  }

  private static ByteBuffer converted(String json, int from, int to) {
    BucketRows rows = parsed(json, from);
    return new Retries(LAYOUT, from, to)
        .encodings(rows.bytes(), rows.rowCount())
        .findFirst()
        .orElseThrow()
        .rows();
  }

  private static BucketRows parsed(String json, int schemaId) {
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    return JsonRows.parse(RowSchema.of(LAYOUT, schemaId), body, false).getFirst();
  }
}
