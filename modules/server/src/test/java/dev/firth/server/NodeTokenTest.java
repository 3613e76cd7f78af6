package dev.firth.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.server.auth.Gate;
import dev.firth.server.auth.Tokens;
import dev.firth.server.peer.NettyPeers;
import dev.firth.wire.Frames;
import java.net.Socket;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NodeTokenTest {
  private static final Tokens TOKENS = new Tokens("a secret that is long enough for a test");

  @Test
  void theCallerByWhichAStreamChecksEachWriteHasTheTokensExpiry() {
    Instant expiry = Instant.now().plusSeconds(600).truncatedTo(ChronoUnit.SECONDS);

    assertThat(new Gate(TOKENS, true).identify("Bearer " + TOKENS.forNode(expiry)).expiresAtMs())
        .isEqualTo(expiry.toEpochMilli());
  }

  @Test
  void aConnectionBetweenNodesEndsWithItsToken() throws Exception {
    try (TestCluster cluster = new TestCluster(1, TOKENS)) {
      assertThat(cluster.upgrade(NettyPeers.PROTOCOL, TOKENS.forNode())).isEqualTo(101);
      Instant expiry = Instant.now().plusSeconds(6).truncatedTo(ChronoUnit.SECONDS);
      try (Socket calls = cluster.askToUpgrade(NettyPeers.PROTOCOL, TOKENS.forNode(expiry));
          Socket shares = cluster.askToUpgrade(Frames.PEER_PROTOCOL, TOKENS.forNode(expiry))) {
        for (Socket socket : List.of(calls, shares)) {
          socket.setSoTimeout(30_000);

          assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
              .startsWith("HTTP/1.1 101");
          assertThat(Instant.now()).isAfter(expiry.minusSeconds(1));
        }
      }
    }
  }
}
