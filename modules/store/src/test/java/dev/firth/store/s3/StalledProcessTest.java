package dev.firth.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.firth.runtime.Json;
import dev.firth.store.http.Transport;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

@Timeout(60)
class StalledProcessTest {
  private static final int PROCESSES = 64;
  private static final int SHARE = 1024 / PROCESSES;
  private static final int READS = 100;

  private final HttpServer well = listen();
  private final HttpServer stalled = listen();
  private final BlockingQueue<HttpExchange> held = new LinkedBlockingQueue<>();
  private final Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();

  StalledProcessTest() throws IOException {}

  @Test
  void aStalledProcessGetsOnlyItsShareOfConnections() throws Exception {
    List<URI> endpoints = new ArrayList<>(Collections.nCopies(PROCESSES, url(well)));
    endpoints.set(0, url(stalled));
    Layout layout = new Layout(endpoints, Pattern.compile("none"));
    serve(layout);
    EventLoopGroup loop = Transport.newGroup("test", 1);
    S3Settings settings =
        new S3Settings(
            URI.create("s3://bucket"),
            url(well),
            "us-east-1",
            () -> AwsBasicCredentials.create("key", "secret"));
    try (S3Store store = new S3Store(settings, loop)) {
      String stuck = keys().filter(key -> layout.holder(key) == 0).findFirst().orElseThrow();
      String other = keys().filter(key -> layout.holder(key) != 0).findFirst().orElseThrow();
      List<CompletableFuture<?>> reads = new ArrayList<>();
      // Until the client has the layout, the endpoint answers for every key.
      while (held.isEmpty()) {
        reads.add(store.get(stuck));
        store.get(other).join();
      }
      Stream.generate(() -> store.get(stuck)).limit(READS).forEach(reads::add);

      assertThat(store.get(other).join()).isEmpty();
      CompletableFuture<?> all = CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new));
      while (!all.isDone()) {
        if (held.poll(10, TimeUnit.MILLISECONDS) instanceof HttpExchange exchange) {
          answerNoSuchKey(exchange);
        }
      }
      all.join();
      assertThat(connections).hasSize(SHARE);
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
      well.stop(0);
      stalled.stop(0);
    }
  }

  private void serve(Layout layout) {
    well.createContext("/", StalledProcessTest::answerNoSuchKey);
    well.createContext(Layout.PATH, exchange -> answer(exchange, 200, Json.write(layout)));
    stalled.createContext(
        "/",
        exchange -> {
          connections.add(exchange.getRemoteAddress());
          held.add(exchange);
        });
    well.start();
    stalled.start();
  }

  private static void answerNoSuchKey(HttpExchange exchange) throws IOException {
    answer(exchange, 404, new Xml("Error").add("Code", "NoSuchKey").document().getBytes(UTF_8));
  }

  private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set(Layout.HEADER, Layout.PATH);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static Stream<String> keys() {
    return IntStream.iterate(0, i -> i + 1).mapToObj(i -> "key-" + i);
  }

  private static HttpServer listen() throws IOException {
    return HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 2 * READS);
  }

  private static URI url(HttpServer server) {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
