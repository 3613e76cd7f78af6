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
