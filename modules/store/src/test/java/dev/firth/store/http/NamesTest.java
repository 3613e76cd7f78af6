package dev.firth.store.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.firth.runtime.Futures;
import dev.firth.wire.Addresses;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every request here needs a new connection, and so asks for an address. */
@Timeout(20)
class NamesTest {
  private static final InetAddress SERVED = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress UNSERVED = InetAddress.ofLiteral("::1");

  private final EventLoopGroup group = Transport.newGroup("names", 1);
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(SERVED, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().set("Connection", "close");
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void anAddressThatRefusesIsPassedOverFromThenOn() {
    try (Connections client = client(_ -> new InetAddress[] {UNSERVED, SERVED})) {
      assertThatThrownBy(() -> get(client)).hasCauseInstanceOf(IOException.class);
      assertThat(Stream.generate(() -> get(client)).limit(4)).containsOnly(204);
    }
  }

  @Test
  void aResolverThatStallsHoldsUpNoConnection() {
    Semaphore answers = new Semaphore(1);
    Addresses.Resolver answersOnce =
        _ -> {
          answers.acquireUninterruptibly();
          return new InetAddress[] {SERVED};
        };
    try (Connections client = client(answersOnce)) {
      assertThat(Stream.generate(() -> get(client)).limit(4)).containsOnly(204);
      assertThat(answers.getQueueLength()).isOne();
    } finally {
      answers.release();
    }
  }

  @Test
  void aResolverThatFailsMattersOnlyUntilItHasAnswered() {
    AtomicBoolean works = new AtomicBoolean();
    Addresses.Resolver flaky =
        host -> {
          if (!works.get()) {
            throw new UnknownHostException(host);
          }
          return new InetAddress[] {SERVED};
        };
    try (Connections client = client(flaky)) {
      assertThatThrownBy(() -> get(client)).hasCauseInstanceOf(UnknownHostException.class);
      works.set(true);
      assertThat(get(client)).isEqualTo(204);
      works.set(false);
      assertThat(get(client)).isEqualTo(204);
    }
  }

  /** Nothing is dialled here. */
  @Test
  void connectionsTakeTheAddressesOfThePreferredFamilyInTurn() {
    InetAddress second = InetAddress.ofLiteral("127.0.0.2");
    Addresses addresses = new Addresses(_ -> new InetAddress[] {SERVED, UNSERVED, second});
    assertThat(Stream.generate(() -> addresses.next("store").join()).limit(4).toList())
        .isEqualTo(List.of(SERVED, second, SERVED, second));
    assertThat(addresses.failed("store", SERVED)).isTrue();
    assertThat(addresses.failed("store", second)).isTrue();
    assertThat(addresses.next("store").join()).isEqualTo(UNSERVED);
    assertThat(addresses.failed("store", UNSERVED)).as("another is untried").isFalse();
  }

  private Connections client(Addresses.Resolver resolver) {
    return new Connections(group, null, new Addresses(resolver));
  }

  private int get(Connections client) {
    URI origin = URI.create("http://store.invalid:" + server.getAddress().getPort());
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    EventLoop loop = group.next();
    return Futures.enter(loop, () -> client.send(loop, origin, request, new ByteBuffer[0], 5_000))
        .join()
        .status();
  }
}
