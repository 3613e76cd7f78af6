package dev.firth.cli.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.firth.client.Catalog;
import dev.firth.tables.Conditions;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionsTest {
  private static final Schema SCHEMA =
      SchemaParser.fromJson(Catalog.schemaOf("name string, at timestamptz, clock time"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name='a' OR name='b'",
        "name='a' AND n=5",
        "name=a and n>3",
        "name=a or b",
        "name=\"a\"",
        "name!=",
        "name > ",
        "name != NULL",
        "at<2027-03-01T00:00:00.000000001Z",
        "clock=10:00:00.1234567"
      })
  void whatWouldBeMisreadIsRefused(String condition) {
    assertThatIllegalArgumentException().isThrownBy(() -> filter(condition));
  }

  @ParameterizedTest
  @ValueSource(strings = {"name='O''Neill'", "name = O'Neill"})
  void aValueMayHoldAQuote(String condition) {
    assertThat(filter(condition)).contains("\"O'Neill\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "a and n>3"})
  void inQuotesTheseAreText(String value) {
    assertThat(filter("name='" + value + "'")).contains('"' + value + '"');
  }

  private static String filter(String condition) {
    return new Conditions(SCHEMA, List.of(condition)).filter().toString();
  }
}
