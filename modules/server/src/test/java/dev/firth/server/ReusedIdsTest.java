package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.TextFormat;
import dev.firth.client.FirthClient;
import dev.firth.client.TableWriter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that only resemble the one that has used their ID. */
@Timeout(120)
class ReusedIdsTest {
  private static final String DESCRIPTOR =
      """
      file {
        name: "t.proto" syntax: "proto2"
        message_type {
          name: "Row"
          field { name: "robot" number: 1 type: TYPE_STRING }
          field { name: "value" number: 2 type: TYPE_INT32 }
        }
      }
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = withTable(2);
  }

  private static TestCluster withTable(int nodes) throws Exception {
    TestCluster cluster = new TestCluster(nodes, null);
    cluster.createTable("a.t", 2);
    byte[] files = TextFormat.parse(DESCRIPTOR, FileDescriptorSet.class).toByteArray();
    cluster.set(
        "a",
        "t",
        Map.of(
            "firth.protobuf.message",
            "Row",
            "firth.protobuf.descriptor",
            Base64.getEncoder().encodeToString(files)));
    return cluster;
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "integer, 0a01721005,       0a0172108580808010",
    "text,    0a03efbfbd1005,   0a01ff1005"
  })
  void protobufThatAnEarlierReleaseReadAlikeIsNoDuplicate(String name, String first, String other)
      throws Exception {
    for (int home = 0; home < 2; home++) {
      String id = name + "@" + home + ":1";
      assertThat(postProtobuf(cluster, 0, id, first).text()).contains("\"duplicate\":false");

      for (int node = 0; node < 2; node++) {
        var refusal = postProtobuf(cluster, node, id, other);
        assertThat(refusal.code()).isEqualTo("invalid");
        assertThat(refusal.text()).contains("it is stored: do not send it under a new ID");
        assertThat(postProtobuf(cluster, node, "new" + id, other).text()).doesNotContain("stored");
        assertThat(postProtobuf(cluster, node, id, first).text()).contains("\"duplicate\":true");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aWriteOfNoRowsIsRefusedUnderAUsedIdAndUsesNone(int node) throws Exception {
    String compare = "/api/tables/a.t/writes?compare=true";
    String id = "empty:" + node;
    String[] headers = {"Idempotency-Key", id, "Content-Type", "application/json"};
    try (FlightWriter flight = new FlightWriter(cluster, node, null, "a.t", "robot")) {
      flight.send(id);
      assertThat(flight.read().get("parts")).isEmpty();
      assertThat(cluster.write(node, "a.t", id, "").status()).isEqualTo(200);
      assertThat(cluster.send(node, "POST", compare, "[]", headers).code()).isEqualTo("not_found");
      assertThat(cluster.write(node, "a.t", id, TestCluster.row("r", 1)).text())
          .contains("\"duplicate\":false");

      flight.send(id);
      assertThat(flight.read().at("/error/code").asText()).isEqualTo("id_reused");
      assertThat(cluster.write(node, "a.t", id, "\n").code()).isEqualTo("id_reused");
      assertThat(cluster.send(node, "POST", compare, "[]", headers).code()).isEqualTo("id_reused");
    }
  }

  @Test
  void soIsOneOfTheJavaClient() {
    try (FirthClient client = cluster.client(0, null)) {
      TableWriter table = client.table("a.t");
      String id = "java:0";

      var empty = table.write(id, List.of());
      assertThat(table.write(id, List.of(Map.of("robot", "r"))).join().duplicateRows()).isZero();
      assertThat(empty.join().parts()).isEmpty();
      assertThat(table.write(List.of())).as("under an ID of the client's own").isCompleted();
      client.flush();

      assertThatThrownBy(table.write(id, List.of())::join).hasMessageContaining("was used for");
      assertThatThrownBy(client::flush).hasMessageContaining("was used for");

      var rows = table.write("java:1", List.of(Map.of("robot", "r")));
      assertThatThrownBy(table.write("java:1", List.of())::join).hasMessageContaining("was used");
      assertThat(rows.join().duplicateRows()).isZero();
      assertThatThrownBy(client::flush).hasMessageContaining("was used for");
    }
  }

  @Test
  void aPollersEmptyWritesEndByItsFlushThoughRowsTakeTheirId() throws Exception {
    try (TestCluster own = new TestCluster(1, null);
        FirthClient client = own.client(0, null)) {
      own.createTable("a.t", 1);
      TableWriter table = client.table("a.t");
      var polls =
          IntStream.range(0, 500).mapToObj(n -> table.write("poll:" + n / 5, List.of())).toList();
      table.write("poll:99", List.of(Map.of("robot", "r"))).join();
      client.flush();

      assertThat(polls).allSatisfy(poll -> assertThat(poll.getNow(null).parts()).isEmpty());
    }
  }

  private static TestCluster.Reply postProtobuf(
      TestCluster cluster, int node, String id, String hex) throws Exception {
    String[] headers = {"Idempotency-Key", id, "Content-Type", "application/x-protobuf"};
    return cluster.send(
        node, "POST", "/api/tables/a.t/writes", HexFormat.of().parseHex(hex), headers);
  }
}
