package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.FirthClient;
import dev.firth.client.TableWriter;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Rows that do not fit a table which rescues them. The Java client sends those as JSON. */
@Timeout(120)
final class ClientMisfitsTest {
  @Test
  void noValueIsChangedAndARetryOutlivesTheRules() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        FirthClient client = cluster.client(0, null)) {
      String columns =
          "robot string, note string, frames list<binary>, zoned timestamptz, plain timestamp,"
              + " pose struct<x double>, levels map<string, float>";
      client.catalog().createTable("t.misfits", columns, "robot", 1);
      setUnknownFields(cluster, "rescue");
      TableWriter table = client.table("t.misfits");
      Map<String, Object> misread =
          Map.of(
              "note", new byte[3],
              "frames", List.of("abcd"),
              "zoned", LocalDateTime.of(2027, 1, 5, 12, 0),
              "plain", Instant.EPOCH,
              "pose", Map.of("x", (1L << 53) + 1),
              "levels", Map.of("oil", (1 << 24) + 1));
      misread.forEach(
          (column, value) ->
              assertThatThrownBy(
                      () -> table.write(List.of(Map.of("robot", "r", column, value))).join())
                  .hasMessageContaining("column '" + column));

      List<?> rows =
          List.of(
              Map.of(
                  "robot", "r", "zoned", Instant.EPOCH, "pose", Map.of("x", -1L << 60), "new", 1));
      assertThat(table.write("w:1", rows).join().duplicateRows()).isZero();
      setUnknownFields(cluster, "refuse");
      try (FirthClient restarted = cluster.client(0, null)) {
        TableWriter strict = restarted.table("t.misfits");
        assertThat(strict.write("w:1", rows).join().duplicateRows()).isOne();
        assertThatThrownBy(() -> strict.write("w:2", rows).join())
            .hasMessageContaining("no such column");
      }
    }
  }

  private static void setUnknownFields(TestCluster cluster, String rule) throws Exception {
    String commit =
        """
        {"requirements": [],
         "updates": [{"action": "set-properties", "updates": {"firth.unknown-fields": "%s"}}]}"""
            .formatted(rule);
    String path = "/iceberg/v1/namespaces/t/tables/misfits";
    assertThat(cluster.sendAsNode("POST", path, commit).status()).isEqualTo(200);
  }
}
