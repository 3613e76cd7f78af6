package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.firth.client.route.Nodes;
import dev.firth.wire.Frames;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** After every node has restarted, the members that a client has learned refuse its tag. */
class RestartedClusterTest {
  @Test
  void aCallGetsTheNewTagThoughItKeepsPickingMembers() throws IOException {
    HttpServer seed = startNode();
    HttpServer member = startNode();
    try {
      Nodes nodes = new Nodes(List.of(urlOf(seed)));
      nodes.learn(List.of(urlOf(member)));
      nodes.tagged("old");
      nodes.pickSeed(0, new Random(0)).shun(Long.MAX_VALUE / 2);
      Api api = new Api(HttpClient.newHttpClient(), nodes, () -> null, Duration.ofSeconds(60));

      assertThat(api.exchange("GET", "/api/cluster", null, Duration.ofSeconds(60)).uri().toString())
          .startsWith(urlOf(member));
    } finally {
      seed.stop(0);
      member.stop(0);
    }
  }

  private static HttpServer startNode() throws IOException {
    InetAddress host = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    HttpServer node = HttpServer.create(new InetSocketAddress(host, 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean refused =
                "old".equals(exchange.getRequestHeaders().getFirst(Frames.CLUSTER_HEADER));
            if (!refused) {
              exchange.getResponseHeaders().set(Frames.CLUSTER_HEADER, "new");
            }
            exchange.sendResponseHeaders(refused ? 503 : 200, 0);
            exchange.getResponseBody().write("{}".getBytes(UTF_8));
          }
        });
    node.start();
    return node;
  }

  private static String urlOf(HttpServer node) {
    return "http://127.0.0.1:" + node.getAddress().getPort();
  }
}
