package dev.firth.server;

import static dev.firth.server.TestCluster.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.FirthClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class WriteByNameTest {
  private static final String TABLE = "fleet.events";

  /** A node cannot tell a copy that the network delayed from a repeat. */
  @Test
  @ExpectedToFail(
      value = "Without tableUuid, nothing in the request says which table of that name it meant",
      withExceptions = AssertionError.class)
  void aLateCopyOfAWriteAddsNothingToTheNextTableOfItsName() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        FirthClient client = cluster.client(0, null)) {
      cluster.createTable(TABLE, 1);
      TestCluster.Reply first = write(cluster);
      if (first.status() != 200) {
        throw new IllegalStateException(first.text());
      }
      client.catalog().dropTable(TABLE);
      cluster.createTable(TABLE, 1);

      assertThat(write(cluster).json().at("/parts/0/duplicate").asBoolean(true))
          .as("the copy is refused, or a duplicate")
          .isTrue();
    }
  }

  @Test
  void theStatusSaysThatBucketsLeftForADrop() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.createTable(TABLE, 1);
      assertThat(write(cluster).status()).isEqualTo(200);

      String path = "/iceberg/v1/namespaces/" + TABLE.replace(".", "/tables/");
      assertThat(cluster.send(0, "DELETE", path, "").status()).isEqualTo(204);

      String cause = "";
      while (cause.isEmpty()) {
        Thread.sleep(20);
        cause = cluster.send(0, "GET", "/api/status", "").json().at("/handoffs/0/cause").asText();
      }
      assertThat(cause).endsWith("was dropped");
    }
  }

  private static TestCluster.Reply write(TestCluster cluster) throws Exception {
    while (true) {
      TestCluster.Reply reply = cluster.write(0, TABLE, "w:1", row("a", 1));
      if (reply.status() != 503) {
        return reply;
      }
      Thread.sleep(50);
    }
  }
}
