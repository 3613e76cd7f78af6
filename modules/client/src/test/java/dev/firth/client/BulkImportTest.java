package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.MissingNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A report to one of two nodes, which does not answer it at once. */
class BulkImportTest {
  /** Less than a report's own timeout, so that a client that sat that out would give up. */
  private static final Duration GIVE_UP = Duration.ofSeconds(50);

  private final List<HttpServer> nodes = new ArrayList<>();
  private final List<HttpExchange> reports = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.stop(0));
  }

  @Test
  void itGoesToAnotherNodeIfTheFirstFallsSilent() throws IOException {
    boolean accepted =
        report(
            request -> {
              if (!request.getLocalAddress().equals(reports.get(0).getLocalAddress())) {
                accept(request);
              }
            });

    assertThat(accepted).isTrue();
    assertThat(reports).hasSize(2);
  }

  @Test
  void itStaysWithANodeThatIsSlowButAlive() throws IOException {
    AtomicInteger pulses = new AtomicInteger();
    boolean accepted =
        report(
            request -> {
              if (request.getRequestURI().getPath().equals("/health")) {
                accept(request);
                if (pulses.incrementAndGet() == 5) {
                  accept(reports.get(0));
                }
              }
            });

    assertThat(accepted).isTrue();
    assertThat(reports).hasSize(1);
  }

  private boolean report(HttpHandler cluster) throws IOException {
    ClientSettings settings =
        ClientSettings.of(startNode(cluster), startNode(cluster)).withGiveUpAfter(GIVE_UP);
    try (FirthClient client = FirthClient.connect(settings)) {
      var attempt = new BulkImport.Attempt(0, "a1", "s3://b/a1", MissingNode.getInstance());
      return client.bulkImport("night").report(attempt, List.of("s3://b/a1/0.parquet"));
    }
  }

  private String startNode(HttpHandler cluster) throws IOException {
    InetAddress host = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    HttpServer node = HttpServer.create(new InetSocketAddress(host, 0), 0);
    node.createContext(
        "/",
        request -> {
          if (request.getRequestMethod().equals("PUT")) {
            reports.add(request);
          }
          cluster.handle(request);
        });
    node.start();
    nodes.add(node);
    return "http://127.0.0.1:" + node.getAddress().getPort();
  }

  private static void accept(HttpExchange request) throws IOException {
    try (request) {
      request.sendResponseHeaders(200, 0);
      request.getResponseBody().write("{\"accepted\": true}".getBytes(UTF_8));
    }
  }
}
