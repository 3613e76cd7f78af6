package dev.firth.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.bench.model.Scenario;
import dev.firth.bench.workload.WorkloadFile;
import org.junit.jupiter.api.Test;

class LoadTest {
  private static final String WORKLOAD =
      """
      {"seconds": 1, "robots": 4000, "connections": 40,
       "streams": [{"name": "s", "tables": 1, "buckets": 64, "mb_per_s": 100,
         "rows_per_write": 150, "keys_per_write": %d,
         "columns": [{"name": "c", "type": "double", "null_fraction": %s, "copies": %d}]}]}
      """;

  @Test
  void nullsAndSharesTakeThreadsThoughTheyAddNoBytes() {
    assertThat(threads(1, "0", 11)).isEqualTo(1);
    assertThat(threads(150, "0", 11)).isGreaterThanOrEqualTo(3);
    assertThat(threads(1, "0.95", 220)).isGreaterThanOrEqualTo(3);
  }

  private static int threads(int keys, String nulls, int columns) {
    String json = WORKLOAD.formatted(keys, nulls, columns);
    return Load.threadsNeeded(new Scenario(WorkloadFile.parse(json, ""), "n", 0));
  }
}
