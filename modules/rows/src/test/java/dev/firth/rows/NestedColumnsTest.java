package dev.firth.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NestedColumnsTest {
  private static final Type WIDE =
      Types.StructType.of(
          IntStream.range(10, 60)
              .mapToObj(id -> optional(id, "f" + id, Types.FloatType.get()))
              .toList());

  /** The rows come as bytes, as from a client, and every other way in ends in the same check. */
  @ParameterizedTest
  @ValueSource(ints = {2, 9, 5_000})
  void aMapWithAKeyTwiceIsRefused(int keys) {
    RowSchema schema =
        Layouts.of(Types.MapType.ofOptional(3, 4, Types.StringType.get(), Types.LongType.get()));
    String entries =
        IntStream.range(0, keys).mapToObj("'k%04d': 1"::formatted).collect(Collectors.joining(","));
    ByteBuffer row = encode(schema, "{'key': 'a', 'v': {" + entries + "}}");
    schema.check(row, 1, 0);

    byte[] bytes = new byte[row.remaining()];
    row.duplicate().get(bytes);
    String text = new String(bytes, ISO_8859_1);
    System.arraycopy("k0000".getBytes(UTF_8), 0, bytes, text.lastIndexOf('k'), 5);

    assertThatThrownBy(() -> schema.check(ByteBuffer.wrap(bytes), 1, 0))
        .isInstanceOf(FirthException.class)
        .hasMessageContaining("the key 'k0000' is given twice");
  }

  @Test
  void aNullItemCountsForEachColumnUnderIt() {
    Type list = Types.ListType.ofOptional(3, WIDE);
    Type map = Types.MapType.ofOptional(4, 5, Types.StringType.get(), list);

    assertThat(count(list, "[null, {'f10': 1}, null]", "null", "[null]")).isEqualTo(4 * 50);
    assertThat(count(map, "{'a': [null, null], 'b': null}")).isEqualTo(2 * 51 + 2 * 50);
  }

  @Test
  void narrowItemsAreNotCounted() {
    assertThat(count(Types.ListType.ofOptional(3, Types.FloatType.get()), "[1, null]")).isZero();
  }

  private static long count(Type type, String... values) {
    Schema schema = new Schema(optional(1, "key", Types.StringType.get()), optional(2, "v", type));
    StreamLayout layout =
        new StreamLayout(Map.of(0, schema), 0, PartitionSpec.unpartitioned(), 1, 1);
    StringBuilder json = new StringBuilder();
    for (String value : values) {
      json.append("{'key': 'a', 'v': ").append(value).append("}\n");
    }
    return new NestedValues().count(layout, 0, encode(RowSchema.of(layout, 0), json.toString()));
  }

  private static ByteBuffer encode(RowSchema schema, String json) {
    return JsonRows.parse(schema, json.replace('\'', '"').getBytes(UTF_8), true).getFirst().bytes();
  }
}
