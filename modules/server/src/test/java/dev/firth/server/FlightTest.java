package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FlightTest {
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(2, null);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** One of the two nodes has to forward. Every tenth batch is large, and converted elsewhere. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void acknowledgesPipelinedBatchesInOrderWithGaplessOffsets(int node) throws Exception {
    cluster.createTable("fleet.order" + node, 8);
    try (FlightWriter writer =
        new FlightWriter(cluster, node, null, "fleet.order" + node, "robot")) {
      for (int i = 0; i < 300; i++) {
        writer.send("w:" + i, "r" + i, "r" + (i + 1), "r".repeat(i % 10 == 0 ? 300_000 : 1));
      }
      writer.finish();

      Map<Integer, Integer> next = new HashMap<>();
      for (int i = 0; i < 300; i++) {
        JsonNode result = writer.read();
        assertThat(result.get("id").asText()).isEqualTo("w:" + i);
        assertThat(result.path("parts")).as("%s", result).isNotEmpty();
        for (JsonNode part : result.get("parts")) {
          int bucket = part.get("bucket").asInt();
          assertThat(part.get("offset").asInt()).isEqualTo(next.getOrDefault(bucket, 0));
          next.merge(bucket, part.get("rows").asInt(), Integer::sum);
        }
      }
      assertThat(writer.read()).isNull();
    }
  }

  @Test
  void goesOnAfterBadWrites() throws Exception {
    cluster.createTable("fleet.bad", 1);
    try (FlightWriter writer = new FlightWriter(cluster, 0, null, "fleet.bad", "robot")) {
      writer.send("w:1", "r");
      writer.send("w:2", "r", null);
      writer.send("", "r");
      writer.send("w:1", "other");
      writer.send("w:3", "r".repeat(33 << 20));
      writer.send("w:4", "r");

      assertThat(writer.read().at("/parts/0/offset").asInt(-1)).isZero();
      assertThat(writer.read().at("/error/message").asText()).contains("robot");
      assertThat(writer.read().at("/error/message").asText()).contains("app_metadata");
      assertThat(writer.read().at("/error/code").asText()).isEqualTo("id_reused");
      assertThat(writer.read().at("/error/code").asText()).isEqualTo("too_large");
      assertThat(writer.read().at("/parts/0/offset").asInt(-1)).isOne();
    }
  }

  @Test
  void takesAColumnThatIsAddedWhileTheStreamIsOpen() throws Exception {
    cluster.createTable("fleet.grown", 1);
    try (FlightWriter writer = new FlightWriter(cluster, 1, null, "fleet.grown", "robot", "note")) {
      writer.send("w:1", "r");
      assertThat(writer.read().at("/error/message").asText()).contains("note");

      cluster.addColumn("fleet", "grown", "note");
      writer.send("w:1", "r");

      assertThat(writer.read().at("/parts/0/offset").asInt(-1)).isZero();
    }
  }

  @Test
  void endsAStreamWhoseBatchOutgrowsTheNodesMemory() throws Exception {
    cluster.createTable("fleet.huge", 1);
    try (FlightWriter writer = new FlightWriter(cluster, 0, null, "fleet.huge", "robot")) {
      writer.send("w:1", "r".repeat((int) TestCluster.BODY_BYTES));

      assertThatThrownBy(writer::read)
          .hasMessageContaining("UNAVAILABLE")
          .hasMessageContaining("memory");
    }
    cluster.awaitBodyBytes(bytes -> bytes == 0);
  }

  @Test
  void namesTheSizeOfABatchThatIsTooLargeToReadAfterTheResultsBeforeIt() throws Exception {
    cluster.createTable("fleet.vast", 1);
    try (FlightWriter writer = new FlightWriter(cluster, 0, null, "fleet.vast", "robot")) {
      writer.send("w:1", "r");
      writer.send("w:2", "r".repeat(66 << 20));

      assertThat(writer.read().at("/parts/0/offset").asInt(-1)).isZero();
      assertThatThrownBy(writer::read).hasMessageContaining("exceeds the limit");
    }
    cluster.awaitBodyBytes(bytes -> bytes == 0);
  }

  /**
   * Batches that follow it would be read by the first, and their values land in the wrong columns.
   */
  @Test
  void endsAStreamThatSendsASecondSchema() throws Exception {
    cluster.createTable("fleet.twice", 1);
    try (FlightWriter writer = new FlightWriter(cluster, 0, null, "fleet.twice", "robot")) {
      writer.send("w:1", "r");
      writer.sendSchemaAgain();
      writer.send("w:2", "r");

      assertThat(writer.read().at("/parts/0/offset").asInt(-1)).isZero();
      assertThatThrownBy(writer::read).hasMessageContaining("one schema");
    }
  }

  @Test
  void endsAStreamToAnUnknownTable() throws Exception {
    try (FlightWriter writer = new FlightWriter(cluster, 0, null, "fleet.absent", "robot")) {
      assertThatThrownBy(writer::read)
          .hasMessageContaining("NOT_FOUND")
          .hasMessageContaining("fleet.absent");
    }
  }
}
