package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Four nodes, of which the first three that the client turns to say nothing. */
class SilentNodesTest {
  private final List<HttpServer> nodes = new ArrayList<>();
  private final Set<InetSocketAddress> silent = new HashSet<>();
  private final List<String> ignored = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.stop(0));
  }

  @Test
  void aLookupWaitsOutOnlyTheFirst() throws IOException {
    ClientSettings settings = ClientSettings.of(startNode(), startNode(), startNode(), startNode());
    try (FirthClient client = FirthClient.connect(settings)) {
      client.api().get("/api/tables");
    }

    assertThat(ignored).containsExactly("/api/tables", "/health", "/health");
  }

  private String startNode() throws IOException {
    InetAddress host = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    HttpServer node = HttpServer.create(new InetSocketAddress(host, 0), 0);
    node.createContext("/", this::handle);
    node.start();
    nodes.add(node);
    return "http://127.0.0.1:" + node.getAddress().getPort();
  }

  private synchronized void handle(HttpExchange request) throws IOException {
    if (silent.size() < 3) {
      silent.add(request.getLocalAddress());
    }
    if (silent.contains(request.getLocalAddress())) {
      ignored.add(request.getRequestURI().getPath());
      return;
    }
    try (request) {
      request.sendResponseHeaders(200, 0);
      request.getResponseBody().write("{}".getBytes(UTF_8));
    }
  }
}
