package dev.firth.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.Limits;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RefusedBodyTest {
  /** Python's own client, for one, reads nothing until it has sent everything. */
  @Test
  void aClientThatSendsAllOfTooLargeABodyThenReadsWhyItWasRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.createTable("a.t", 1);
      URI node = URI.create(cluster.url(0));
      byte[] body = new byte[Limits.WRITE_BYTES + 1];
      String head =
          "POST /api/tables/a.t/writes?id=r:1 HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n"
              .formatted(node.getAuthority(), body.length);
      try (Socket socket = new Socket(node.getHost(), node.getPort())) {
        socket.getOutputStream().write(head.getBytes(US_ASCII));
        socket.getOutputStream().write(body);

        assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
            .startsWith("HTTP/1.1 413")
            .contains("at most " + Limits.WRITE_BYTES);
      }
    }
  }
}
