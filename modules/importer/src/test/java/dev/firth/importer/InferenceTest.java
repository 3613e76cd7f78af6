package dev.firth.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.importer.text.ReadOptions;
import dev.firth.runtime.Json;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Columns that nobody chose must not change a value. In these files, / stands for a line end. */
class InferenceTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id/9007199254740993/1 | id long
          id/9007199254740993/1.5 | id string
          id/1234567890123456789.0 | id string
          x/1000000000000000000.0/0.12345678901234567890 | x double
          ip,n/192.168.100.200,1 | ip string, n long
          ,a,b/0,x,1 | column_1 long, a string, b long
          ,a/0,x/1,y | column_1 long, a string
          '# today/# by tool, v2/id,name/1,a' | id long, name string
          '#,name/1,a' | `#` long, name string
          [id],[name]/1,a | `[id]` long, `[name]` string
          {"id": 9007199254740993, "e": {}} | id long, e map<string, string>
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
          _offset,b/1,x | '_offset'
          {"id": 9007199254740993}/{"id": 0.5} | holds both large integer and double
          {"a.b": 1, "a": {"b": 2}} | multiple fields for name a.b
          """)
  void refusals(String content, String message) throws IOException {
    assertThatThrownBy(sample(content, ReadOptions.NONE)::inferred)
        .isInstanceOf(FirthException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({"01234, long", "007.5, double", "-9007199254740993, double"})
  void aLateCellLosesDigitsOnlyInATypeThatTheUserGave(String cell, String type) throws IOException {
    String content = "n/0/0.0/" + cell;
    assertThat(sample(content, ReadOptions.NONE).rows("n " + type)).isNotEmpty();
    assertThatThrownBy(
            () -> sample(content, ReadOptions.NONE.forInferredColumns()).rows("n " + type))
        .hasMessageContaining("line 4, column 'n': '" + cell + "' would lose digits")
        .hasMessageEndingWith("give a --schema");
  }

  /** A job is known again by a digest of these. */
  @Test
  void theUsersOptionsAreWrittenAsTheFirstReleaseWroteThem() {
    assertThat(new String(Json.write(ReadOptions.NONE), UTF_8)).doesNotContain("inferred");
    ReadOptions planned = ReadOptions.NONE.forInferredColumns();
    for (ReadOptions options : new ReadOptions[] {ReadOptions.NONE, planned}) {
      assertThat(Json.MAPPER.convertValue(Json.MAPPER.valueToTree(options), ReadOptions.class))
          .isEqualTo(options);
    }
  }

  @Test
  void aLastRowOfTotalsIsMentioned() throws IOException {
    Sample sample = sample("item,n/a,1/Total,1/", ReadOptions.NONE);
    sample.rows("item string, n long");
    assertThat(sample.notes).singleElement().asString().endsWith("taken as a row: Total,1");
  }

  private Sample sample(String content, ReadOptions options) throws IOException {
    return new Sample(folder, content.replace('/', '\n').getBytes(UTF_8), options);
  }
}
