package dev.firth.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.firth.runtime.Json;
import dev.firth.server.status.ClusterStatus;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void saysWhichListsAreCut() {
    assertThat(describe(1, 1, 1)).doesNotContain("(1 of", "tables lag");
    assertThat(describe(70, 60, 50)).contains("(1 of 70)", "60 tables lag", "(1 of 50)");
  }

  @Test
  void explainsWhyItCannotShowTheNodesOfAnEarlierRelease() {
    String answer =
        """
        {"served_by": "n", "at_ms": 0, "store": "s3://firth", "node_count": 0, "from": 0,
         "nodes": [], "failed": [], "complete": true, "table_count": 0, "lagging_count": 0,
         "catalog_read": true, "tables": [], "step_ms": 1000, "handoffs": [], "damage": [],
         "refusals": [], "refusal_count": 0}
        """;
    ClusterStatus status = Json.read(answer.getBytes(UTF_8), ClusterStatus.class);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> StatusCommand.describe(status))
        .withMessageContaining("0.5.0 or earlier");
  }

  private static String describe(int tables, int lagging, int refusals) {
    String status =
        """
        {"served_by": "n", "at_ms": 0, "store": "s3://firth", "node_count": 0, "from": 0,
         "nodes": [], "failed": [], "complete": true, "catalog_read": true, "step_ms": 1000,
         "handoffs": [], "damage": [], "largest_senders": [], "refused_senders": [],
         "groups": [], "open_imports": [],
         "table_count": %d, "lagging_count": %d, "refusal_count": %d,
         "tables": [{"name": "a.t", "bucket_count": 1, "complete": true, "bytes_per_second": 0,
                     "oldest_invisible_ms": 9000, "rate_history": [], "lag_history": [], "buckets": []}],
         "refusals": [{"table": "a.t", "code": "invalid", "retry": false, "count": 1, "at_ms": 0,
                       "message": "Row 1 is bad"}]}
        """
            .formatted(tables, lagging, refusals);
    return StatusCommand.describe(Json.read(status.getBytes(UTF_8), ClusterStatus.class));
  }
}
