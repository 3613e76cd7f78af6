package dev.firth.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.bench.model.Scenario;
import dev.firth.bench.workload.WorkloadFile;
import org.junit.jupiter.api.Test;

class SizingTest {
  private static final String WORKLOAD =
      """
      {"seconds": 5, "robots": 40000, "connections": 40000, "faults": [%s],
       "streams": [{"name": "s", "tables": 1, "buckets": 4, "mb_per_s": 0.1}]}
      """;

  @Test
  void manyClientsGetEnoughOpenFilesHoweverLittleTheyWrite() {
    assertThat(sizing("").shards(20_000)).isEqualTo(4);
    assertThat(sizing("").shards(4_000)).isEqualTo(20);
    assertThat(sizing("{\"at_s\": 1, \"do\": \"reconnect\"}").shards(20_000)).isEqualTo(8);
  }

  private static Sizing sizing(String faults) {
    return new Sizing(new Scenario(WorkloadFile.parse(WORKLOAD.formatted(faults), ""), "n", 0));
  }
}
