package dev.firth.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.TextFormat;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test stores the rows that 0.6.0 made of a write, and then repeats that write. */
@Timeout(120)
class RetriesAcrossUpgradeTest {
  private static final String DESCRIPTOR =
      """
      file {
        name: "t.proto" syntax: "proto3"
        message_type {
          name: "Row"
          field { name: "robot" number: 1 type: TYPE_STRING }
          field { name: "lidar" number: 2 type: TYPE_INT32 }
        }
      }
      """;

  private static final String LINES = "application/x-ndjson";
  private static final String PROTOBUF = "application/x-protobuf";

  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(1, null);
    try (var client = cluster.client(0, null)) {
      client.catalog().createTable("a.t", "robot string not null", "robot", 1);
    }
    byte[] files = TextFormat.parse(DESCRIPTOR, FileDescriptorSet.class).toByteArray();
    cluster.set(
        "a",
        "t",
        Map.of(
            "firth.bad-rows",
            "rescue",
            "firth.protobuf.message",
            "Row",
            "firth.protobuf.descriptor",
            Base64.getEncoder().encodeToString(files)));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aMessageThatWasBadForAFieldThatItLacked() throws Exception {
    byte[] message = HexFormat.of().parseHex("0a0172");
    String stored =
        """
        {"robot": "r", "_bad_row": "CgFy", "_bad_reason": "lidar: the table has no such column to write to"}
        """;
    assertThat(post("w:1", stored.getBytes(UTF_8), LINES).text()).doesNotContain("bad_rows");

    assertThat(post("w:1", message, PROTOBUF).text()).contains("\"duplicate\":true");
    assertThat(post("w:1", HexFormat.of().parseHex("0a0173"), PROTOBUF).code())
        .isEqualTo("id_reused");
    assertThat(post("w:2", message, PROTOBUF).text())
        .contains("\"duplicate\":false")
        .doesNotContain("bad_rows");
  }

  @Test
  void aBodyWhoseIndentedLineWasARow() throws Exception {
    byte[] body = "{\"robot\":\"a\"}\n{torn\n  {\"robot\":\"b\"}\n".getBytes(UTF_8);
    assertThat(post("w:3", body, LINES).json().get("bad_rows")).hasSize(1);

    assertThat(post("w:3", body, "application/json").text()).contains("\"duplicate\":true");
    assertThat(post("w:4", body, "application/json").json().get("bad_rows")).hasSize(2);
  }

  private static TestCluster.Reply post(String id, byte[] body, String type) throws Exception {
    String[] headers = {"Idempotency-Key", id, "Content-Type", type};
    return cluster.send(0, "POST", "/api/tables/a.t/writes", body, headers);
  }
}
