package dev.firth.server;

import static dev.firth.server.TestCluster.row;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class IdAcrossBucketsTest {
  @Test
  void otherRowsUnderAUsedIdAreRefusedInEveryBucket() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.createTable("fleet.events", 16);
      TestCluster.Reply first = write(cluster, "a");
      if (first.status() != 200) {
        throw new IllegalStateException(first.text());
      }

      assertThat(write(cluster, "b").text()).contains("id_reused");
    }
  }

  private static TestCluster.Reply write(TestCluster cluster, String robot) throws Exception {
    while (true) {
      TestCluster.Reply reply = cluster.write(0, "fleet.events", "w:1", row(robot, 1));
      if (reply.status() != 503) {
        return reply;
      }
      Thread.sleep(50);
    }
  }
}
