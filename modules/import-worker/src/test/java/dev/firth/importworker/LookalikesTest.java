package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.schema.Partitioning;
import dev.firth.importworker.schema.TypeText;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A type is inferred only if no value would change were it the wrong one. */
class LookalikesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "2024.1.10, string",
    "2024.10.01, string",
    "2024.10.01 12:00, timestamp",
    "2024/10/01, date",
    "15.01.2024, date"
  })
  void versionsStayText(String value, String type) throws IOException {
    assertThat(text("{\"v\": \"" + value + "\"}").inferred()).isEqualTo("v " + type);
    assertThat(text(column(value)).inferred()).endsWith("v " + type);
  }

  @ParameterizedTest
  @ValueSource(strings = {"120,340,560,780|64,128,256,512", "120,340|99,100", "7|101,205,307"})
  void whatMayBeListsNeedsTheOption(String values) throws IOException {
    assertThatThrownBy(() -> text(column(values)).inferred())
        .hasMessageContainingAll("--decimal-mark point", "--schema");

    ReadOptions point = ReadOptions.NONE.with("decimal_mark", ReadOptions.DecimalMark.POINT);
    assertThat(new Sample(folder, column(values).getBytes(UTF_8), point).inferred())
        .endsWith("v long");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      value = {"1,234,567|12,050 @ long", "1,234,567|1,234.5 @ double"})
  void oneValueThatIsNoListSettlesItsColumn(String values, String type) throws IOException {
    assertThat(text(column(values)).inferred()).endsWith("v " + type);
  }

  @ParameterizedTest
  @ValueSource(strings = {"120,340,560,780|64,128,256,512|0.5", "1,234|0.5"})
  void aStrayFractionTurnsNoListIntoANumber(String values) {
    assertThatThrownBy(() -> text(column(values)).inferred())
        .hasMessageContaining("--decimal-mark point");
  }

  @Test
  void datesWithPointsDoNotSettleTheOrderOfThoseWithSlashes() throws IOException {
    String columns = "a date, b timestamp";
    String unsettled = "a,b\n15.01.2024,1/2/2024 3:04 PM\n";

    assertThatThrownBy(() -> text(unsettled).rows(columns)).hasMessageContaining("--date-order");
    assertThat(text(unsettled + "01.02.2024,1/15/2024\n").rows(columns))
        .isEqualTo(text("a,b\n2024-01-15,2024-01-02T15:04\n2024-02-01,2024-01-15\n").rows(columns));
  }

  @Test
  void parquetTimesWithAndWithoutAZoneStayTimes() throws IOException {
    byte[] zoned = text("t\n2024-01-15T10:00:00Z").rows("t timestamptz");
    byte[] local = text("t\n2024-01-15T10:00:00").rows("t timestamp");
    byte[] clock = text("t\n10:00:00").rows("t time");

    assertThat(inferred(zoned, local)).isEqualTo(inferred(local, zoned)).isEqualTo("t timestamptz");
    assertThat(inferred(zoned, "t,n\n2024-01-15T10:00:00,1".getBytes(UTF_8)))
        .startsWith("t timestamptz");
    assertThatThrownBy(() -> inferred(zoned, clock)).hasMessageContaining("--schema");
  }

  private String inferred(byte[] first, byte[] second) throws IOException {
    Inputs inputs = new Inputs(new ObjectStores(_ -> new MemoryStore(() -> 0)));
    List<String> files =
        List.of(
            Files.write(folder.resolve("a"), first).toString(),
            Files.write(folder.resolve("b"), second).toString());
    return TypeText.fields(
        Sample.schemaOf(inputs.find(files), new Readers(inputs, ReadOptions.NONE, _ -> {}))
            .asStruct());
  }

  /** Its other column shows that the file has decimal points. */
  private static String column(String values) {
    return "score,v\n0.5,\"" + values.replace("|", "\"\n0.5,\"") + "\"\n";
  }

  private Sample text(String content) throws IOException {
    return new Sample(folder, content.getBytes(UTF_8), ReadOptions.NONE);
  }

  @Test
  void partitioningByTheDayOfATextIsRefusedInWords() {
    Schema schema = new Schema(Types.NestedField.optional(1, "t", Types.StringType.get()));

    assertThatThrownBy(() -> Partitioning.parse(schema, List.of("day(t)")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("day(t)");
  }
}
