package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.FirthClient;
import dev.firth.client.TableWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Rows that do not fit a table which rescues them. The Java client sends those as JSON. */
@Timeout(120)
final class ClientMisfitsTest {
  record Stop(Instant leftAt, int doors) {}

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

  @Test
  void aTableThatAddsFieldsGivesNoValueAnotherType() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        FirthClient client = cluster.client(0, null)) {
      String columns =
          "robot string, note string, frames map<string, binary>,"
              + " stops list<struct<left_at timestamptz>>, poses map<string, struct<x double>>";
      client.catalog().createTable("t.misfits", columns, "robot", 1);
      setUnknownFields(cluster, "rescue");
      TableWriter table = client.table("t.misfits");
      List<?> rescued = List.of(Map.of("robot", "r", "scan", new byte[3]));
      assertThat(table.write("w:1", rescued).join().duplicateRows()).isZero();
      setUnknownFields(cluster, "add");

      assertThatThrownBy(
              () -> table.write(List.of(Map.of("robot", "r", "note", new byte[3]))).join())
          .hasMessageContaining("column 'note");
      Map<String, Object> untyped =
          Map.of(
              "scan", new byte[3],
              "scans", List.of(ByteBuffer.allocate(3)),
              "seen", Instant.EPOCH,
              "bill", Map.of("price", new BigDecimal("0.10")),
              "stops", List.of(Map.of("day", LocalDate.EPOCH)),
              "poses", Map.of("arm", Map.of("seen", Instant.EPOCH)));
      untyped.forEach(
          (name, value) ->
              assertThatThrownBy(
                      () -> table.write("w:2", List.of(Map.of("robot", "r", name, value))).join())
                  .hasMessageContainingAll("new field '" + name, "Add the column with its type"));
      assertThat(table.write("w:1", rescued).join().duplicateRows()).isOne();

      Map<String, Object> typed =
          Map.of(
              "robot",
              "r",
              "frames",
              Map.of("front", new byte[3]),
              "stops",
              List.of(new Stop(Instant.EPOCH, 2)),
              "speed",
              1.5);
      assertThat(table.write("w:2", List.of(typed)).join().duplicateRows()).isZero();
      assertThat(table.reloadLayout().columns())
          .contains("speed")
          .doesNotContain("scan", "scans", "seen", "bill");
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
