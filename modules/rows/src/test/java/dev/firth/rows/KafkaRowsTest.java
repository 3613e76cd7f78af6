package dev.firth.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rowformat.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class KafkaRowsTest {
  private static final RowSchema STRICT = Layouts.of(Types.IntegerType.get());
  private static final RowSchema RESCUING =
      Layouts.with(STRICT, "firth.bad-rows", "rescue", "firth.unknown-fields", "rescue");

  /** One parser reads many records, and none may leave it in a state that changes the next. */
  @Test
  void aRecordBecomesTheSameRowWhateverComesBeforeIt() {
    List<String> values =
        List.of(
            "{'key':'a','v':1}",
            " {'v':2,'key':'b'} \n",
            "{'key':'c','other':[1,'x']}",
            "{'key':'d','v':3000000000,'other':1}",
            "{'key':'e','v':4} {'key':'f'}",
            "{'key':'g','v':5",
            "{'key':'h",
            "[{'key':'i'}]",
            "'text'",
            "7",
            "");
    for (String first : values) {
      for (String second : values) {
        assertThat(rowsOf(first, second, first))
            .as("%s and %s", first, second)
            .isEqualTo(rowsOf(first) + rowsOf(second) + rowsOf(first));
        assertThat(refusalsOf(first, second, first))
            .as("%s and %s", first, second)
            .isEqualTo(refusalsOf(first) + refusalsOf(second) + refusalsOf(first));
      }
    }
  }

  private static String rowsOf(String... values) {
    return ISO_8859_1.decode(read(RESCUING, values)).toString();
  }

  private static String refusalsOf(String... values) {
    try {
      var _ = read(STRICT, values);
      return "";
    } catch (BadRows bad) {
      return bad.rows().stream().map(BadRows.Row::message).collect(Collectors.joining());
    }
  }

  private static ByteBuffer read(RowSchema schema, String... values) {
    Bytes batch = new Bytes(64);
    List<KafkaRows.Message> records = new ArrayList<>();
    for (String value : values) {
      int from = batch.size();
      batch.put(value.replace('\'', '"').getBytes(UTF_8));
      records.add(
          new KafkaRows.Message(null, new KafkaRows.Span(from, batch.size()), -1, List.of()));
    }
    Conversion.Source source = KafkaRows.of(batch.toArray(), records, 64);
    return new Conversion(schema, "").read(source).getFirst().bytes();
  }
}
