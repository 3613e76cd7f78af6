package dev.firth.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Json;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  private static final String VALID =
      """
      {"seconds": 5, "robots": 9, "connections": 3,
       "streams": [{"name": "s", "tables": 1, "buckets": 2, "mb_per_s": 1, "rows_per_write": [1, 3],
         "columns": [{"name": "c", "type": "int"}]}],
       "imports": [{"at_s": 1, "like": "s", "workers": 2, "mb": 1}],
       "faults": [{"at_s": 1, "do": "pause", "for_s": 1}]}
      """;

  @Test
  void everyExampleSurvivesBeingSentToAShard() throws IOException {
    List<Path> examples;
    try (Stream<Path> files = Files.walk(Path.of("../../workloads"))) {
      examples = files.filter(file -> file.toString().endsWith(".json")).toList();
    }
    assertThat(examples).isNotEmpty();
    for (Path file : examples) {
      Workload workload = WorkloadFile.read(file);
      assertThat(WorkloadFile.parse(new String(Json.write(workload), UTF_8), ""))
          .isEqualTo(workload);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "type": "int"    | "type": "int", "nulls": 1 | streams[0].columns[0].nulls: no such field
          "type": "int"    | "type": "short"           | streams[0].columns[0].type
          "name": "c"      | "name": "ts"              | streams[0]: two columns are named ts
          [1, 3]           | [3, 1]                    | streams[0].rows_per_write: a range needs
          "mb_per_s": 1,   | ''                        | streams[0]: mb_per_s must be given
          "connections": 3 | "connections": 10         | connections must be from 1 to robots
          "robots": 9      | "robots": 9.5             | robots:
          "like": "s"      | "like": "t"               | an import is like t
          "do": "pause"    | "do": "store-errors"      | faults[0]: store-errors needs a fraction
          """)
  void aMistakeIsNamed(String valid, String mistake, String message) {
    assertThatThrownBy(() -> WorkloadFile.parse(VALID.replace(valid, mistake), "w.json"))
        .isInstanceOf(FirthException.class)
        .hasMessageStartingWith("w.json: ")
        .hasMessageContaining(message);
  }
}
