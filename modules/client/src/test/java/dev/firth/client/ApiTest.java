package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that start while the only node is down. Each try asks for the token, and is counted. */
class ApiTest {
  private static final int TRIES_IN_OUTAGE = 3;

  private final Socket placeholder = holdPort();
  private final InetSocketAddress address = (InetSocketAddress) placeholder.getLocalSocketAddress();
  private final String url = "http://127.0.0.1:" + address.getPort();
  private final HttpServer node = HttpServer.create();
  private final AtomicInteger tries = new AtomicInteger();

  ApiTest() throws IOException {}

  @AfterEach
  void stopNode() throws IOException {
    placeholder.close();
    node.stop(0);
  }

  @Test
  void anImportWaitsForTheNode() {
    try (FirthClient client = FirthClient.connect(endingOutage())) {
      assertThat(client.bulkImport("night").attempt(0).id()).isEqualTo("a1");
      assertThat(tries).hasValue(TRIES_IN_OUTAGE + 1);
    }
  }

  @Test
  @Tag("slow")
  void anImportWaitsAtItsStartAsLongAsLater() {
    long end = System.nanoTime() + Duration.ofSeconds(36).toNanos();
    try (FirthClient client = FirthClient.connect(outageUntil(() -> System.nanoTime() > end))) {
      assertThat(client.bulkImport("night").attempt(0).id()).isEqualTo("a1");
    }
  }

  @Test
  void anotherCallFailsAtItsFirstTry() {
    try (FirthClient client = FirthClient.connect(endingOutage())) {
      assertThatThrownBy(() -> client.api().get("/api/cluster"))
          .hasMessageStartingWith("Cannot reach " + url);
      assertThat(tries).hasValue(1);
    }
  }

  @Test
  void anImportNamesTheAddressThatNeverAnswered() {
    ClientSettings settings = ClientSettings.of(url).withGiveUpAfter(Duration.ofMillis(300));
    try (FirthClient client = FirthClient.connect(settings)) {
      assertThatThrownBy(client.bulkImport("night")::status)
          .hasMessageStartingWith("Cannot reach " + url);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void anAnswerThatStopsHalfwayIsAskedForAgain(boolean unattended) throws IOException {
    node.createContext("/health", exchange -> exchange.sendResponseHeaders(204, -1));
    node.createContext(
        "/api/status",
        exchange -> {
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
          if (tries.getAndIncrement() > 0) {
            exchange.getResponseBody().write('}');
            exchange.close();
          }
        });
    placeholder.close();
    node.bind(address, 0);
    node.start();

    try (FirthClient client = FirthClient.connect(url)) {
      Api api = unattended ? client.api().unattended() : client.api();

      assertThat(api.get("/api/status").isObject()).isTrue();
      assertThat(tries).hasValue(2);
    }
  }

  @Test
  void eachChangeOfTheCatalogHasAKeyThatItsRepeatKeeps() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    node.createContext(
        "/iceberg",
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          boolean changes = path.contains("/tables") && !exchange.getRequestMethod().equals("GET");
          if (changes) {
            Matcher key = Pattern.compile("commitId=[^&]+").matcher("" + exchange.getRequestURI());
            keys.add(key.find() ? key.group() : "");
          }
          exchange.sendResponseHeaders(changes && keys.size() % 2 == 1 ? 503 : 200, 2);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });
    placeholder.close();
    node.bind(address, 0);
    node.start();

    try (FirthClient client = FirthClient.connect(url)) {
      client.catalog().createTable("a.b", "robot string", "robot", 1);
      client.catalog().rename("a.b", "a.c", false);
      client.catalog().dropTable("a.c");
    }

    assertThat(keys).hasSize(6).doesNotContain("");
    assertThat(Set.copyOf(keys)).hasSize(3);
  }

  private ClientSettings endingOutage() {
    return outageUntil(() -> tries.getAndIncrement() == TRIES_IN_OUTAGE);
  }

  private ClientSettings outageUntil(BooleanSupplier over) {
    return ClientSettings.of(url)
        .withTokens(
            () -> {
              if (over.getAsBoolean() && !placeholder.isClosed()) {
                startNode();
              }
              return null;
            });
  }

  private void startNode() {
    try {
      placeholder.close();
      node.bind(address, 0);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"attempt\": \"a1\"}".getBytes(UTF_8));
          }
        });
    node.start();
  }

  /** Keeps a port from other sockets, and refuses connections to it. */
  private static Socket holdPort() throws IOException {
    Socket socket = new Socket();
    socket.bind(new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0));
    return socket;
  }
}
