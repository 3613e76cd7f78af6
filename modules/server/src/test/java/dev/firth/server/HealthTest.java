package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HealthTest {
  /** The first starts warm the code up, so that a probe follows the later ones at once. */
  @Test
  void aNodeIsReadyAsSoonAsItHasStarted() throws Exception {
    for (int starts = 0; starts < 8; starts++) {
      try (TestCluster cluster = new TestCluster(1, null)) {
        assertThat(cluster.send(0, "GET", "/ready", "").status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aNodeThatHasLostAThreadAsksToBeRestarted() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      assertThat(cluster.send(0, "GET", "/health", "").status()).isEqualTo(200);
      assertThat(cluster.send(0, "GET", "/ready", "").status()).isEqualTo(200);

      cluster.endAThread(0);

      TestCluster.Reply health = cluster.send(0, "GET", "/health", "");
      assertThat(health.status()).isEqualTo(503);
      assertThat(health.json().get("reason").asText()).contains("threads has ended");
      assertThat(cluster.send(0, "GET", "/ready", "").status()).isEqualTo(503);
    }
  }
}
