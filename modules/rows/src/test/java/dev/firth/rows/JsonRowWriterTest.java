package dev.firth.rows;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.firth.rowformat.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonRowWriterTest {
  private static final RowSchema SCHEMA =
      Layouts.of(
          optional(2, "a \"name\"", Types.StringType.get()),
          optional(3, "bytes", Types.BinaryType.get()));

  /** The sink counts the memory, so a long value must reach it in pieces. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 12_287, 12_288, 12_289, 300_001})
  void valuesOfAnyLengthAreSpelledAsJacksonSpellsThem(int length) throws IOException {
    SplittableRandom random = new SplittableRandom(length);
    int[] characters = random.ints(length, 0, 300).toArray();
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    Map<String, Object> row = new LinkedHashMap<>();
    row.put("key", "k");
    row.put("a \"name\"", new String(characters, 0, length));
    row.put("bytes", bytes);
    byte[] json = new ObjectMapper().writeValueAsBytes(row);
    ByteBuffer rows = JsonRows.parse(SCHEMA, json, true).getFirst().bytes();

    Bytes printed = new Bytes(0);
    JsonRowWriter.Sink sink =
        (text, from, count) -> {
          assertThat(count).isLessThan(100_000);
          printed.put(text, from, count);
        };
    new JsonRowWriter(SCHEMA.row(), Set.of(), sink).writeRow(rows, rows.position());

    assertThat(printed.toArray()).isEqualTo(json);
  }
}
