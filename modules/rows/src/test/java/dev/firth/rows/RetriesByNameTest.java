package dev.firth.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A repeat goes by the names that its writer gave, and costs no more than reading it. */
final class RetriesByNameTest {
  /** Each schema is its columns' names, with their IDs from 2 up. A dash has been dropped. */
  @ParameterizedTest
  @CsvSource({
    "a b;b a",
    "a b;- b a",
    "a b;old b a",
    "a b;c b;c b a",
    "a b;a -;b - ;c - a b",
    "a b;b c;c a b"
  })
  void aRepeatMatchesItsFirstTryAndOtherRowsDoNot(String history) {
    StreamLayout layout = layout(history.split(";", -1));
    String json = "{\"k\": \"r\", \"a\": 1, \"b\": 2}";
    ByteBuffer first = parse(layout, 0, json);
    Retries retries = new Retries(layout, layout.schemaId(), 0);

    assertThat(retries.encodings(parse(layout, layout.schemaId(), json), 1))
        .anyMatch(encoded -> encoded.rows().equals(first));
    assertThat(retries.encodings(parse(layout, layout.schemaId(), json.replace('2', '3')), 1))
        .noneMatch(encoded -> encoded.rows().equals(first));
  }

  /** Searching each row for each column would take about a billion steps for every 125 rows. */
  @Test
  @Timeout(20)
  void wideRowsAreComparedInLinearTime() {
    String names =
        IntStream.range(0, 4_000).mapToObj(n -> "c" + n).collect(Collectors.joining(" "));
    StreamLayout layout = layout(names, names + " added");
    String row =
        IntStream.range(0, 4_000)
            .mapToObj(n -> "\"c" + n + "\": 1")
            .collect(Collectors.joining(",", "{\"k\": \"r\",", "}"));
    ByteBuffer one = parse(layout, 1, row);
    ByteBuffer rows = ByteBuffer.allocate(2_000 * one.remaining());
    while (rows.hasRemaining()) {
      rows.put(one.duplicate());
    }

    ByteBuffer encoded =
        new Retries(layout, 1, 0).encodings(rows.flip(), 2_000).findFirst().orElseThrow().rows();
    assertThat(encoded.remaining()).isEqualTo(2_000 * parse(layout, 0, row).remaining());
  }

  private static StreamLayout layout(String... history) {
    Map<Integer, Schema> schemas = new HashMap<>();
    for (String names : history) {
      List<NestedField> columns =
          new ArrayList<>(List.of(NestedField.required(1, "k", Types.StringType.get())));
      int id = 1;
      for (String name : names.strip().split(" ", -1)) {
        id++;
        if (!name.equals("-")) {
          columns.add(NestedField.optional(id, name, Types.IntegerType.get()));
        }
      }
      schemas.put(schemas.size(), new Schema(schemas.size(), columns));
    }
    return new StreamLayout(schemas, schemas.size() - 1, PartitionSpec.unpartitioned(), 1, 1);
  }

  private static ByteBuffer parse(StreamLayout layout, int schemaId, String json) {
    return JsonRows.parse(
            RowSchema.of(layout, schemaId), json.getBytes(StandardCharsets.UTF_8), false)
        .getFirst()
        .bytes();
  }
}
