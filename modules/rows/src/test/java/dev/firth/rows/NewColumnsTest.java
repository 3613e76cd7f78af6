package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which columns a write adds, whatever odd rows it has. */
class NewColumnsTest {
  private static final String SOUND =
      "{'key':'a','lidar':31.5,'stops':[{'name':'n','eta':3}],'pose':{'x':[1.5]},'speed':2.5}";

  private static final List<String> NAMES =
      List.of(
          "a",
          "A",
          "b",
          "a.b",
          "A.b",
          "a.B",
          "a.element",
          "a.element.b",
          "element",
          "stops",
          "name",
          "Stops.Name",
          "stops.b",
          "stops.element.B",
          "ts_day",
          "a.ts_day");

  private static final RowSchema TABLE = table("long");

  @Test
  void aLineThatIsTornAnywhereAddsNothing() {
    String expected = widened(TABLE, SOUND).asStruct().toString();

    for (int cut = 1; cut < SOUND.length(); cut++) {
      String torn = SOUND.substring(0, cut);
      assertThat(widened(TABLE, torn + "\n" + SOUND + "\n" + SOUND).asStruct())
          .as(torn)
          .hasToString(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'key':'a','lidar':'n/a','odd':1,'speed':'n/a'}",
        "{'lidar':'keyless','odd':1}",
        "{'key':'a','lidar':{'odd':1}},'speed':1}"
      })
  void aRowThatIsBadAnywayChoosesNoType(String bad) {
    assertThat(widened(TABLE, bad + "\n" + SOUND).asStruct())
        .isEqualTo(widened(TABLE, SOUND).asStruct());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'key':'a','lidar':'n/a','_file':1}",
        "{'key':'a','lidar':'n/a','Speed':1}",
        "{'key':'a','lidar':'n/a','ts_day':1}",
        "{'key':'a','lidar':'n/a','lidar':1}",
        "{'key':'a','lidar':[1,'n/a']}",
        "{'key':'a','lidar':[{'a':1},2]}",
        "{'key':'a','lidar':'n/a','Stops.Name':1}"
      })
  void aRowThatNoColumnsCanMendChoosesLast(String bad) {
    assertThat(widened(TABLE, bad + "\n" + SOUND).asStruct())
        .isEqualTo(widened(TABLE, SOUND).asStruct());
    assertThat(widened(TABLE, bad).findType("lidar")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({
    "double, 0 1799999999123456789, long",
    "double, 0 -9007199254740992, long",
    "double, 0 9007199254740991, double",
    "double, 0 0.5 9007199254740993, long",
    "long, 0 0.5 1799999999123456789, long",
    "long, 0 0.5 1799999999123456800 4611686018427387904, double",
    "long, 0.5 100000000000000000000, double",
    "long, 0 18446744073709551615, 'decimal(38, 0)'",
    "double, 0 -9223372036854775808 9223372036854775807, long"
  })
  void numbersChooseOneTypeInAnyOrder(String wholeNumbers, String values, String type) {
    List<String> numbers = new ArrayList<>(List.of(values.split(" ")));
    for (int turn = 0; turn < numbers.size(); turn++) {
      Collections.rotate(numbers, 1);
      String rows = numbers.stream().map("{'key':'a','v':%s}\n"::formatted).collect(joining());

      Schema wide = widened(table(wholeNumbers), rows + "{'key':'a','l':" + numbers + "}");

      assertThat(wide.findType("v")).as(rows).hasToString(type);
      assertThat(wide.findType("l.element")).as(rows).hasToString(type);
    }
  }

  @Test
  void theLastRowOfALongWriteCountsToo() {
    String zeros = "{'key':'a','v':0}\n".repeat(2 * Conversion.MOST_BAD_ROWS);

    assertThat(widened(TABLE, zeros + "{'key':'a','v':0.5}").findType("v")).hasToString("double");
    assertThat(widened(table("double"), zeros + "{'key':'a','v':9007199254740993}").findType("v"))
        .hasToString("long");
  }

  @Test
  void icebergTakesTheSchemaWhateverTheNames() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      String odd =
          Stream.generate(() -> "{'key':'a'," + member(random, 3) + "}\n")
              .limit(4)
              .collect(joining());

      Schema wide = widened(TABLE, odd + "{'key':'a','lidar':1.5}");

      assertThat(TypeUtil.indexByLowerCaseName(wide.asStruct())).as(odd).containsKey("lidar");
      assertThat(PartitionSpec.builderFor(wide).day("ts").build().fields()).hasSize(1);
      ColumnPaths.check(TABLE.schema(), wide);
    }
  }

  private static String member(Random random, int depth) {
    return "'%s':%s".formatted(NAMES.get(random.nextInt(NAMES.size())), value(random, depth));
  }

  private static String value(Random random, int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(3)) {
      case 0 -> "'text'";
      case 1 -> "[" + value(random, depth - 1) + "]";
      default -> "{" + member(random, depth - 1) + "}";
    };
  }

  private static RowSchema table(String wholeNumbers) {
    var stop = Types.StructType.of(optional(6, "name", Types.StringType.get()));
    return Layouts.with(
        Layouts.of(
            spec -> spec.day("ts"),
            optional(2, "ts", Types.TimestampType.withZone()),
            optional(3, "speed", Types.DoubleType.get()),
            optional(4, "stops", Types.ListType.ofOptional(5, stop))),
        WriteRules.UNKNOWN_FIELDS,
        "add",
        WriteRules.BAD_ROWS,
        "rescue",
        WriteRules.WHOLE_NUMBERS,
        wholeNumbers);
  }

  private static Schema widened(RowSchema table, String lines) {
    byte[] body = lines.replace('\'', '"').getBytes(UTF_8);
    return Layouts.widened(table, JsonRows.of(body, true)).schema();
  }
}
