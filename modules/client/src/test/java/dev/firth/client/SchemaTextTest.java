package dev.firth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.schema.SchemaText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTextTest {
  @Test
  void givesIcebergsJson() {
    String expected =
        """
        {"type": "struct", "fields": [
          {"id": 1, "name": "a b", "type": "decimal(9, 2)", "required": true},
          {"id": 2, "name": "m", "required": false, "type": {
            "type": "map", "key-id": 3, "key": "fixed[4]", "value-id": 4, "value-required": false,
            "value": {"type": "list", "element-id": 5, "element": "long", "element-required": true}
          }}]}""";

    assertThat(
            SchemaText.parse(
                "`a b` DECIMAL(9,2) NOT NULL, m: map<fixed(4), array<bigint not null>>"))
        .isEqualTo(Api.parse(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a strng, b int | at 'strng, b int'
          a int b int    | a comma at 'b int'
          a list<int     | '>' at its end
          a int,         | a column name at its end
          """)
  void saysWhereItGoesWrong(String columns, String message) {
    assertThatThrownBy(() -> SchemaText.parse(columns)).hasMessageEndingWith(message);
  }
}
