package dev.firth.server;

import static dev.firth.server.TestCluster.row;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CollidingIdsTest {
  /** A name that r1's token may use, with the Murmur3 hash that earlier releases gave to r2. */
  private static final String HASHES_LIKE_R2 = "r1/run--sdcoceiyVU_SW-`Ues+t0K]<";

  @Test
  void aRobotCannotUseUpAnothersIdThroughItsHash() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.createTable("t.hashes", 1);

      assertThat(cluster.write(0, "t.hashes", HASHES_LIKE_R2 + ":1", row("r1", 1)).text())
          .contains("\"duplicate\":false");
      assertThat(cluster.write(0, "t.hashes", "r2:1", row("r2", 1)).text())
          .contains("\"duplicate\":false");
    }
  }
}
