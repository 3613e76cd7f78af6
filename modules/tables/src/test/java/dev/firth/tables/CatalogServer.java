package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.rest.RESTCatalog;
import org.jspecify.annotations.Nullable;

/** Serves a test node's catalog on loopback, for Iceberg's own REST client. */
final class CatalogServer implements AutoCloseable {
  private final TestCluster cluster;
  private final int node;
  private final HttpServer server;

  /** Runs just before each commit is handled, to let the streams get in first. */
  volatile Runnable beforeCommit = () -> {};

  /** If set, each change's first answer is replaced by a 502, and this runs before the repeat. */
  volatile @Nullable Runnable afterLostAnswer;

  volatile Access access = Access.OPEN;

  private final Set<String> keysSeen = new HashSet<>();

  CatalogServer(TestCluster cluster, int node) throws IOException {
    this.cluster = cluster;
    this.node = node;
    // Without this, every answer with a body waits 40 ms for an acknowledgement.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handle);
    server.start();
  }

  RESTCatalog connect(String name, Map<String, String> properties) {
    RESTCatalog catalog = new RESTCatalog();
    Map<String, String> all = new HashMap<>(properties);
    all.put("uri", "http://127.0.0.1:" + server.getAddress().getPort());
    all.put("io-impl", StoreFiles.class.getName());
    StoreFiles.served = cluster.store;
    catalog.initialize(name, all);
    return catalog;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      URI uri = exchange.getRequestURI();
      List<String> path =
          Arrays.stream(uri.getRawPath().substring(1).split("/"))
              .map(CatalogServer::decode)
              .toList();
      Map<String, String> query = new HashMap<>();
      for (String pair : Objects.requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
        String[] parts = pair.split("=", 2);
        query.put(parts[0], decode(parts[parts.length - 1]));
      }
      Map<String, String> headers = new HashMap<>();
      exchange
          .getRequestHeaders()
          .forEach((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.getFirst()));
      String method = exchange.getRequestMethod();
      if (path.size() == 6 && path.getLast().equals("metrics")) {
        // Reports come while the test goes on, which the simulated loop cannot take.
        exchange.sendResponseHeaders(204, -1);
        return;
      }
      if (method.equals("POST") && path.size() == 5) {
        beforeCommit.run();
      }
      byte[] body = exchange.getRequestBody().readAllBytes();
      ApiResponse response =
          cluster.node(node).handle(new ApiRequest(method, path, query, headers, body, access));
      if (afterLostAnswer instanceof Runnable meanwhile
          && (method.equals("POST") || method.equals("DELETE"))
          && keysSeen.add(headers.get("idempotency-key"))) {
        meanwhile.run();
        response = new ApiResponse(502, Map.of(), new byte[0]);
      }
      response.headers().forEach(exchange.getResponseHeaders()::set);
      boolean empty = response.body().length == 0 || method.equals("HEAD");
      exchange.sendResponseHeaders(response.status(), empty ? -1 : response.body().length);
      if (!empty) {
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private static String decode(String text) {
    return URLDecoder.decode(text, UTF_8);
  }

  /** An overwrite that states that it has read the engine's current version. */
  static OverwriteFiles overwrite(Table engine) {
    return engine
        .newOverwrite()
        .set("firth.read-snapshot", Long.toString(engine.currentSnapshot().snapshotId()));
  }
}
