package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.firth.client.net.IoThread;
import dev.firth.client.route.Node;
import dev.firth.client.route.Nodes;
import dev.firth.wire.Timeouts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Four nodes, of which the first three that the client turns to say nothing. */
class SilentNodesTest {
  private final List<HttpServer> nodes = new ArrayList<>();
  private final Set<InetSocketAddress> silent = ConcurrentHashMap.newKeySet();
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

  @Test
  void aWriteOfLinesAsksWhetherTheFirstIsAliveAndDoesNotWaitItOut() throws IOException {
    ClientSettings settings = ClientSettings.of(startNode(), startNode(), startNode(), startNode());
    try (FirthClient client = FirthClient.connect(settings)) {
      client.api().postLines("/writes", new byte[0]);
    }

    assertThat(ignored).filteredOn("/health"::equals).hasSizeGreaterThan(2);
  }

  /** Each of the three has answered before, and was shunned so long ago that it no longer is. */
  @Test
  void aLookupIsNotSentToNodesThatWereLostAndHaveNotAnsweredSince() throws IOException {
    Nodes known = new Nodes(List.of(startNode(), startNode(), startNode(), startNode()));
    for (HttpServer server : nodes.subList(0, 3)) {
      silent.add(server.getAddress());
      Node node = requireNonNull(known.named(urlOf(server)));
      known.reached(node);
      node.shun(IoThread.nowMs() - Timeouts.HANDOFF_MS);
    }
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    Api api = new Api(http, known, () -> null, Duration.ofMinutes(1));

    for (int lookup = 0; lookup < 10; lookup++) {
      api.get("/api/tables");
    }

    assertThat(ignored).doesNotContain("/api/tables");
  }

  private String startNode() throws IOException {
    InetAddress host = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    HttpServer node = HttpServer.create(new InetSocketAddress(host, 0), 0);
    node.createContext("/", this::handle);
    node.start();
    nodes.add(node);
    return urlOf(node);
  }

  private static String urlOf(HttpServer node) {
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
