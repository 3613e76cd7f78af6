package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.importworker.text.ReadOptions;
import dev.firth.runtime.Json;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that nobody chose must not change a value. In these files, / stands for a line end. */
class InferenceTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id/9007199254740993/1 | id long
          id/1234567890123456789.0 | id string
          x/1000000000000000000.0/0.10000000000000001/1.000000000000000056e-01 | x double
          at/1700000000.1234563 | at string
          {"x": -0.38683176162103996} | x double
          n,code/1,A7/2,13 | n long, code string
          n/1/2/x/4 | n string
          ip,n/192.168.100.200,1 | ip string, n long
          ,a,b/0,x,1 | column_1 long, a string, b long
          ,a/0,x/1,y | column_1 long, a string
          '# today/# by tool, v2, 64-bit/id,name/1,a' | id long, name string
          '#,name/1,a' | `#` long, name string
          [id],[name]/1,a | `[id]` long, `[name]` string
          {"id": 9007199254740993, "e": {}} | id long
          {"id": 1, "a": [], "b": [null, {}], "c": {"d": null, "e": 1}, "f": "NA"} | id long, c struct<e long>
          id,a,b,c,d/1,,NA,\\N,"" | id long
          """)
  void columns(String content, String columns) throws IOException {
    Sample sample = sample(content, ReadOptions.NONE.forInferredColumns());
    assertThat(sample.inferred()).isEqualTo(columns);
    assertThat(sample.rows(columns)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a,b/1,x/a,b/2,y | line 3: this repeats the header
          at,load/s,kg/1,2.5 | line 2: this looks like units or a second header, and its 's' would make column 'at' text. Give --skip-rows 1
          at,load/,kg/,Avg/2027-01-05,2.5 | Give --skip-rows 2
          _offset,b/1,x | '_offset'
          id/9007199254740993/1.5 | line 3, column 'id': no long or double holds
          x/0.5/0.25/0.473113964686997857 | line 4, column 'x': no long or double holds
          n/1/2/3/12345678901234567890 | line 5, column 'n': no long or double holds
          '' | They have no bytes
          {"id": 9007199254740993}/{"id": 0.5} | holds both large integer and double
          {"a.b": 1, "a": {"b": 2}} | multiple fields for name a.b
          """)
  void refusals(String content, String message) throws IOException {
    assertThatThrownBy(sample(content, ReadOptions.NONE)::inferred)
        .isInstanceOf(FirthException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          %s | 7 | 01234
          %s | 7 | ` 01234`
          %s | 7 | +4915112345678
          %s | 0.5 | 007.5
          %s | 0.5 | 9'007'199'254'740'993.5
          %s | 0.5 | 123456789012345.678
          %s | 0.5 | 1700000000.1234563
          {"v": %s} | 0.5 | 1700000000.1234564
          {"v": %s} | 0.5 | "1700000000.1234563"
          {"v": %s} | 0.5 | 1700000000.12345630
          {"v": %s} | 0.5 | 1.7000000001234563e9
          %s | true | 1
          %s | true | N
          %s | 2027-01-05 10:00 | 2027-01-05 10:00+02
          %s | 2027-01-05 10:00 | 5 Jan 2027 10:00 -0330
          {"v": %s} | 0.5 | 9.007199254740993e15
          {"v": %s} | 7 | "01234"
          {"v": %s} | true | "yes"
          {"v": %s} | "2027-01-05T10:00" | "2027-01-05T10:00:00+02:00"
          {"v": %s} | "2027-01-05T10:00" | 1700000000000000
          """)
  void aLateValueIsChangedOnlyByATypeThatTheUserGave(String row, String usual, String late)
      throws IOException {
    String content = beyondTheSample(row, usual, late);
    Sample inferred = sample(content, ReadOptions.NONE.forInferredColumns());
    String columns = inferred.inferred();
    assertThat(sample(content, ReadOptions.NONE).rows(columns)).isNotEmpty();
    assertThatThrownBy(() -> inferred.rows(columns))
        .hasMessageStartingWith(folder.toString())
        .hasMessageContaining("line %d, column 'v".formatted(content.split("/").length))
        .hasMessageContaining("'%s' would be changed".formatted(late.replace("\"", "")))
        .hasMessageEndingWith("give a --schema");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %s | 0.5 | 9007199254740992
          %s | 0.5 | 0.10000000000000000000
          %s | true | FALSE
          %s | 2027-01-05 10:00 | 2027-01-05
          {"v": %s} | 0.5 | 5.684341886080802e-14
          {"v": %s} | 0.5 | 51.510009524310159
          {"v": %s} | 7 | 9007199254740993
          {"v": %s} | "2027-01-05T10:00Z" | "2027-01-05T10:00+02:00"
          """)
  void aLateValueThatIsKeptIsTaken(String row, String usual, String late) throws IOException {
    String content = beyondTheSample(row, usual, late);
    Sample inferred = sample(content, ReadOptions.NONE.forInferredColumns());
    String columns = inferred.inferred();
    assertThat(inferred.rows(columns)).isEqualTo(sample(content, ReadOptions.NONE).rows(columns));
  }

  /** The first row is read as it stands, or respelled. */
  @ParameterizedTest
  @ValueSource(strings = {"0.5", "\"1,234.5\""})
  void aLastDigitThatRapidJsonPrintsIsNeverChangedInSilence(String first) throws IOException {
    String usual = "{\"at\": %s, \"x\": 0.10000000000000001}".formatted(first);
    String odd = "/{\"at\": 1700000000.1234563, \"imu\": [5.6864601053535257e-11]}";
    String columns = "at double, x double, imu list<double>";
    Sample sample = sample(usual + odd.repeat(2), ReadOptions.NONE.forInferredColumns());
    sample.rows(columns);
    assertThat(sample.notes)
        .satisfiesExactly(
            at -> assertThat(at).contains("'at'", "1700000000.1234563", "1700000000.1234562"),
            imu -> assertThat(imu).contains("'imu", "5.6864601053535257e-11", "decimal"));

    Sample chosen = sample(usual + odd, ReadOptions.NONE);
    chosen.rows(columns);
    assertThat(chosen.notes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %s | 0.5 | -9007199254740993
          %s | 0.5 | +9007199254740993
          %s | 0.5 | 9'007'199'254'740'993
          %s | 0.5 | 1700000000123000001
          {"v": %s} | 0.5 | 9007199254740993
          {"v": %s} | 0.5 | 123456789012345678901234567891
          {"v": %s} | 0.5 | "9007199254740993"
          {"v": [{"w": %s}]} | 0.5 | 9007199254740993
          """)
  void aWholeNumberIsChangedByNoType(String row, String usual, String late) throws IOException {
    String content = beyondTheSample(row, usual, late);
    Sample inferred = sample(content, ReadOptions.NONE.forInferredColumns());
    String columns = inferred.inferred();
    for (Sample sample : List.of(inferred, sample(content, ReadOptions.NONE))) {
      assertThatThrownBy(() -> sample.rows(columns))
          .hasMessageContaining("line %d, column 'v".formatted(content.split("/").length))
          .hasMessageMatching(
              ".*'\\Q%s\\E' would be changed.*"
                  .formatted(late.replace("\"", "").replace("'", "\\E'?\\Q")));
    }
  }

  @Test
  void aChosenTypeTakesWholeNumbersThatProgramsPrintFromIt() throws IOException {
    String printed = "v/9007199254740992/12345678901234567000/1180591620717411303424/";
    assertThat(sample(printed, ReadOptions.NONE).rows("v double")).isNotEmpty();
    assertThatThrownBy(() -> sample("v/16777216/16777217/", ReadOptions.NONE).rows("v float"))
        .hasMessageContaining("'16777217' would be changed");
  }

  @Test
  void aLateCommaIsNotGuessedAt() {
    String content = beyondTheSample("%s", "7", "\"1,234\"");
    assertThatThrownBy(() -> sample(content, ReadOptions.NONE).rows("pad string, v double"))
        .hasMessageContaining("'1,234' could be 1234 or 1.234");
  }

  /** Rows with a column v, and a long first column that soon takes them past a megabyte. */
  private static String beyondTheSample(String value, String usual, String late) {
    String pad = "x".repeat(1000);
    boolean json = value.startsWith("{");
    String row = json ? "{\"pad\": \"" + pad + "\", " + value.substring(1) : pad + "," + value;
    return (json ? "" : "pad,v/") + (row.formatted(usual) + "/").repeat(1100) + row.formatted(late);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"v":1}/{"v":"NaN"}/{"v":"-Infinity"} | [DOUBLE]
          {"v":"NaN"} | [DOUBLE]
          {"v":"NaN"}/{"v":"north"} | [STRING]
          id,0,1,2/a,0.5,1.0,2.5/b,3.5,4.5,5.5 | [STRING, DOUBLE, DOUBLE, DOUBLE]
          km,n/1.25,12/1.5,908/2.5,"1,571" | [DOUBLE, LONG]
          """)
  void whatProgramsPrintByDefaultIsTaken(String content, String types) throws IOException {
    assertThat(
            sample(content, ReadOptions.NONE).schema().columns().stream()
                .map(column -> column.type().typeId())
                .toList())
        .hasToString(types);
  }

  @Test
  void otherNumbersInAHeaderNeedTheOption() throws IOException {
    for (String content : List.of("state,2022/a,5/b,7", "0,1,2/3,4,5/6,7,8")) {
      assertThatThrownBy(sample(content, ReadOptions.NONE)::inferred)
          .hasMessageContaining("--header");
      assertThat(sample(content, ReadOptions.NONE.with("header", true)).inferred()).contains("2");
    }
  }

  @Test
  void rowsThatAreLongerThanTheSampleShowTheirColumns() throws IOException {
    String row = "{\"jpeg\": \"" + "x".repeat(1_500_000) + "\", \"n\": %s}";
    for (String form : List.of("%s/%s/", "[%s,%s]")) {
      String content = form.formatted(row.formatted(1), row.formatted(1.5));
      assertThat(sample(content, ReadOptions.NONE).inferred()).isEqualTo("jpeg string, n double");
    }
  }

  /** A job is known again by a digest of these. */
  @Test
  void theUsersOptionsAreWrittenAsTheFirstReleaseWroteThem() {
    assertThat(new String(Json.write(ReadOptions.NONE), UTF_8)).doesNotContain("inferred", "skip");
    ReadOptions planned = ReadOptions.NONE.forInferredColumns();
    for (ReadOptions options : new ReadOptions[] {ReadOptions.NONE, planned}) {
      assertThat(Json.MAPPER.convertValue(Json.MAPPER.valueToTree(options), ReadOptions.class))
          .isEqualTo(options);
    }
  }

  @Test
  void rowsUnderTheHeaderCanBeLeftOut() throws IOException {
    ReadOptions skipTwo = ReadOptions.NONE.with("skip_rows", 2);
    Sample sample = sample("at,load//s,kg/\"two/lines\",Avg/1,2.5", skipTwo);

    assertThat(sample.inferred()).isEqualTo("at long, load double");
    assertThat(sample.rows(sample.inferred()))
        .isEqualTo(sample("at,load/1,2.5", ReadOptions.NONE).rows(sample.inferred()))
        .isEqualTo(sample.piped(sample.inferred()));
    assertThatThrownBy(sample("at,load/s,kg", skipTwo)::inferred)
        .hasMessageContaining("--skip-rows");
  }

  @Test
  void aLastRowOfTotalsIsTakenOnlyIfAskedFor() throws IOException {
    String content = "item,n/a,1/Total,1/";
    assertThatThrownBy(() -> sample(content, ReadOptions.NONE).rows("item string, n long"))
        .hasMessageContaining("--keep-totals");

    ReadOptions keep = ReadOptions.NONE.with("keep_totals", true);
    assertThat(sample(content, keep).rows("item string, n long"))
        .isEqualTo(sample("n,item/1,a/1,Total/", ReadOptions.NONE).rows("item string, n long"));
  }

  private Sample sample(String content, ReadOptions options) throws IOException {
    return new Sample(folder, content.replace('/', '\n').getBytes(UTF_8), options);
  }
}
