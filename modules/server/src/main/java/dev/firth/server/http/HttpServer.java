package dev.firth.server.http;

import dev.firth.server.auth.Gate;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.server.net.ListeningSocket;
import dev.firth.server.net.Tls;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node's HTTP port. It closes with its threads. */
public final class HttpServer extends ChannelInitializer<SocketChannel> {
  private static final int IDLE_S = 120;

  /** How long a connection that came past the limit may stay, unless it is another node's. */
  private static final int LOBBY_S = 5;

  /** What a connection takes while idle, in HTTP or in the stream protocol. */
  private static final int CONNECTION_BYTES = 2_500;

  private final Router router;
  private final Upgrades upgrades;
  private final ClusterTag tag;
  private final Gate gate;
  private final BodyBudget budget;
  private final BooleanSupplier leaving;
  private final @Nullable Tls tls;
  private final Calls calls = new Calls();

  /** Once the node is {@code leaving}, each connection closes after its next response. */
  public HttpServer(
      Router router,
      Upgrades upgrades,
      ClusterTag tag,
      Gate gate,
      BodyBudget budget,
      BooleanSupplier leaving,
      @Nullable Tls tls) {
    this.router = router;
    this.upgrades = upgrades;
    this.tag = tag;
    this.gate = gate;
    this.budget = budget;
    this.leaving = leaving;
    this.tls = tls;
  }

  public void listen(InetSocketAddress address, EventLoopGroup io, Connections connections)
      throws IOException {
    int bytesEach = CONNECTION_BYTES + (tls == null ? 0 : Tls.CONNECTION_BYTES);
    ListeningSocket.bind(address, io, connections.acceptor(bytesEach, true), this);
  }

  /** Completes, on any thread, when the requests that are under way now have been answered. */
  public CompletableFuture<Void> callsEnded() {
    return calls.ended();
  }

  /** Tells the requests that are under way that their outcome is unknown. */
  public void cutCallsShort() {
    calls.cutShort();
  }

  private static void closeIfInLobby(SocketChannel channel) {
    if (Connections.seatOf(channel).isInLobby()) {
      var _ = channel.close();
    }
  }

  @Override
  protected void initChannel(SocketChannel channel) {
    if (Connections.seatOf(channel).isInLobby()) {
      var timer =
          channel.eventLoop().schedule(() -> closeIfInLobby(channel), LOBBY_S, TimeUnit.SECONDS);
      channel.closeFuture().addListener(_ -> timer.cancel(false));
    }
    if (tls != null) {
      channel.pipeline().addLast(tls.http().newHandler(channel.alloc()));
    }
    RequestDecoder decoder = new RequestDecoder(channel, budget);
    ResponseQueue responses = new ResponseQueue(channel, decoder, budget);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_S),
            new HttpResponseEncoder(),
            decoder,
            new ClusterCheck(tag, responses, budget),
            new HttpConnection(router, upgrades, gate, budget, leaving, calls, responses));
  }
}
