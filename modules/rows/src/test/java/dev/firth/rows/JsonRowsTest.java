package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class JsonRowsTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @ParameterizedTest
  @MethodSource("dev.firth.rows.ParquetEncoderTest#seeds")
  void givesTheBytesThatTheJavaClientWouldSend(long seed) throws JsonProcessingException {
    RandomTable table = new RandomTable(seed);
    List<Record> rows = Stream.generate(() -> table.row(table.schema)).limit(40).toList();
    Map<Integer, List<Record>> byBucket = new TreeMap<>();
    for (Record row : rows) {
      byBucket
          .computeIfAbsent(
              Reference.bucket(table.schema, row, table.buckets), _ -> new ArrayList<>())
          .add(row);
    }
    List<BucketRows> expected = new ArrayList<>();
    byBucket.forEach(
        (bucket, own) ->
            expected.add(new BucketRows(bucket, own.size(), Reference.encode(table.schema, own))));

    byte[] body = MAPPER.writeValueAsBytes(plain(rows, table.random));

    assertThat(JsonRows.parse(RowSchema.of(table.layout(), 0), body, false))
        .map(part -> new BucketRows(part.bucket(), part.rowCount(), part.bytes()))
        .isEqualTo(expected);
  }

  @Test
  void takesAFormerNameUnlessTwoColumnsHaveHadIt() {
    Type text = Types.StringType.get();
    Schema first =
        new Schema(
            0,
            Types.NestedField.required(1, "robot", text),
            Types.NestedField.optional(2, "a", text),
            Types.NestedField.optional(3, "b", text));
    Schema second =
        new Schema(
            1,
            Types.NestedField.required(1, "key", text),
            Types.NestedField.optional(2, "c", text),
            Types.NestedField.optional(3, "a", text));
    Schema third =
        new Schema(
            2,
            Types.NestedField.required(1, "key", text),
            Types.NestedField.optional(2, "c", text),
            Types.NestedField.optional(3, "d", text));
    RowSchema schema =
        RowSchema.of(
            new StreamLayout(
                Map.of(0, first, 1, second, 2, third), 2, PartitionSpec.unpartitioned(), 1, 1),
            2);

    assertThat(parse(schema, "{'robot':'r','b':'x'}", false))
        .isEqualTo(parse(schema, "{'key':'r','d':'x'}", false));
    assertThatThrownBy(() -> parse(schema, "{'key':'r','a':'x'}", false))
        .hasMessageContaining("'a'");
    assertThatThrownBy(() -> parse(schema, "{'key':'r','robot':'r'}", false))
        .hasMessageContaining("twice");
  }

  @Test
  void takesLinesAnArrayOrAnObject() {
    RowSchema schema = Layouts.of();
    List<BucketRows> two = parse(schema, "[{'key':'a'},{'key':'b'}]", false);

    assertThat(two.getFirst().rowCount()).isEqualTo(2);
    assertThat(parse(schema, "\uFEFF{'key':'a'}\r\n\r\n {'key':'b'}", true)).isEqualTo(two);
    assertThat(parse(schema, "{'key':'a'}", false).getFirst().rowCount()).isEqualTo(1);
    assertThat(parse(schema, "\n", true)).isEmpty();
    assertThatThrownBy(() -> parse(schema, "{'key':'a'}\n{'key':'b'}", false))
        .hasMessageContaining("x-ndjson");
    assertThatThrownBy(() -> parse(schema, "[{'key':'a'}", false))
        .hasMessageStartingWith("Row 2: malformed JSON");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          int          | 3.0e1                             | 30
          decimal(5,2) | '1.500'                           | 1.5
          timestamptz  | '2026-01-01 05:30:00+05:30'       | '2026-01-01T00:00:00Z'
          timestamptz  | '2026-01-01T00:00:00.000001000'   | 1767225600000001
          timestamp    | '2025-12-31T16:00-08'             | '2026-01-01'
          """)
  void spellingsOfOneValueGiveTheSameBytes(String type, String one, String other) {
    RowSchema schema = Layouts.of(Types.fromPrimitiveString(type));

    assertThat(parse(schema, "{'key':'a','v':" + one + "}", true))
        .isEqualTo(parse(schema, "{'v':" + other + ",'key':'a'}", true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          int          | 2147483648                     | 'v': 2147483648 does not fit the type int
          long         | 9223372036854775808            | 'v': 9223372036854775808 does not fit
          long         | 1.5                            | 'v': 1.5 does not fit
          long         | 1e999999999                    | 'v': 1E+999999999 does not fit
          long         | '01'                           | 'v': expected long, but found the string '01'
          float        | 1e39                           | 'v': 1e39 does not fit
          float        | 1e-60                          | 'v': 1e-60 does not fit
          decimal(5,2) | 1.005                          | 'v': 1.005 does not fit
          decimal(5,2) | 1000                           | 'v': 1000 does not fit
          string       | 5                              | 'v': expected string, but found 5
          string       | '\\ud800'                      | 'v': the text holds half of a surrogate pair
          date         | '2026-02-30'                   | 'v': '2026-02-30' is not a date
          timestamp    | '2026-01-01T00:00:00.0000001'  | 'v': '2026-01-01T00:00:00.0000001' is not a timestamp: it is finer
          timestamp    | 1767225600000                  | 'v': 1767225600000 is not plainly microseconds
          uuid         | '1-1-1-1-1'                    | 'v': '1-1-1-1-1' is not a uuid
          binary       | '**'                           | 'v': binary must be in base64
          fixed[2]     | 'AA=='                         | 'v': 1 bytes do not fit the type fixed[2]
          int          | null,'v':1                     | 'v': it is given twice
          int          | 1,'w':1                        | 'w': the table has no such column
          """)
  void namesTheRowAndColumnOfWhatItRefuses(String type, String value, String message) {
    RowSchema schema = Layouts.of(Types.fromPrimitiveString(type));

    assertThatThrownBy(() -> parse(schema, "{'key':'a'}\n{'key':'a','v':" + value + "}", true))
        .isInstanceOf(FirthException.class)
        .hasMessageStartingWith("Row 2, column " + message);
  }

  @Test
  void refusesMissingValuesAtAnyDepth() {
    RowSchema schema =
        Layouts.of(
            Types.ListType.ofRequired(
                3, Types.StructType.of(required(4, "x", Types.IntegerType.get()))));

    assertThatThrownBy(() -> parse(schema, "{'key':null}", true))
        .hasMessageContaining("key must not be null");
    assertThatThrownBy(() -> parse(schema, "{'key':'a','v':[{}]}", true))
        .hasMessageStartingWith("Row 1, column 'v.element.x': a value is required");
    assertThatThrownBy(() -> parse(schema, "{'key':'a','v':[null]}", true))
        .hasMessageStartingWith("Row 1, column 'v.element': expected an object, but found null");
  }

  @Test
  void refusesRowsThatGrowPastTheLimit() {
    RowSchema wide =
        Layouts.of(
            IntStream.range(2, 4000)
                .mapToObj(i -> optional(i, "c" + i, Types.IntegerType.get()))
                .toArray(NestedField[]::new));

    assertThatThrownBy(() -> parse(wide, "{'key':'a'}\n".repeat(100_000), true))
        .isInstanceOfSatisfying(
            FirthException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  @Test
  void cellsBecomeParquetAndABadRowIsLeftOut() {
    RowSchema schema =
        Layouts.of(
            optional(2, "n", Types.LongType.get()),
            optional(3, "l", Types.ListType.ofRequired(4, Types.IntegerType.get())));
    TextRows rows = new TextRows(schema);
    List<String> header = List.of("l", "key", "n");

    rows.addCells(header, Arrays.asList("[1, 2]", "a", null), 2);
    assertThatThrownBy(() -> rows.addCells(header, List.of("[]", "b", "x"), 3))
        .hasMessage("Row 3, column 'n': 'x' is not a long");
    rows.addCells(header, Arrays.asList(null, "c", "-7"), 4);

    EncodedFile file = rows.encode(new UnpooledByteBufAllocator(false)).getFirst();
    assertThat(Reference.read(schema.schema(), file))
        .map(Record::toString)
        .containsExactly("Record(a, null, [1, 2])", "Record(c, -7, null)");
  }

  @Test
  void damagedJsonIsRefusedOrGivesSoundRows() throws JsonProcessingException {
    int refused = 0;
    for (int seed = 0; seed < Mutations.ROUNDS / 20; seed++) {
      RandomTable table = new RandomTable(seed);
      RowSchema schema = RowSchema.of(table.layout(), 0);
      byte[] valid = MAPPER.writeValueAsBytes(plain(table.row(table.schema), table.random));
      for (int i = 0; i < 100; i++) {
        try {
          JsonRows.parse(schema, Mutations.of(valid, table.random), i % 2 == 0);
        } catch (FirthException refusal) {
          assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID);
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(Mutations.ROUNDS);
  }

  static List<BucketRows> parse(RowSchema schema, String singleQuoted, boolean lines) {
    return JsonRows.parse(schema, singleQuoted.replace('\'', '"').getBytes(UTF_8), lines);
  }

  /** A value as Jackson can write it, with fields in any order and some nulls left out. */
  private static Object plain(Object value, Random random) {
    Map<Object, Object> object = new LinkedHashMap<>();
    return switch (value) {
      case Record record -> {
        List<NestedField> fields = new ArrayList<>(record.struct().fields());
        Collections.shuffle(fields, random);
        for (NestedField field : fields) {
          Object own = record.getField(field.name());
          if (own != null || (!field.name().startsWith("_") && random.nextBoolean())) {
            object.put(field.name(), plain(own, random));
          }
        }
        yield object;
      }
      case Map<?, ?> map -> {
        map.forEach((k, v) -> object.put(plain(k, random).toString(), plain(v, random)));
        yield object;
      }
      case List<?> list -> list.stream().map(element -> plain(element, random)).toList();
      case ByteBuffer bytes ->
          UTF_8.decode(Base64.getEncoder().encode(bytes.duplicate())).toString();
      case Temporal time -> time.toString();
      case null, default -> value;
    };
  }
}
