package dev.firth.server.http;

import dev.firth.server.auth.Gate;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.PackedReads;
import dev.firth.server.net.Refusals;
import dev.firth.server.net.Tls;
import dev.firth.store.http.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node's HTTP port. It closes with its threads. */
public final class HttpServer extends ChannelInitializer<SocketChannel> {
  /** Room for a whole fleet that reconnects at once; the kernel may allow less. */
  private static final int BACKLOG = 65_535;

  /**
   * Large enough from the start that a typical write takes one system call. A busy connection gets
   * many reads a turn, since a stream thread may nap between turns.
   */
  private static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 256 << 10).maxMessagesPerRead(32);

  private static final int IDLE_S = 120;
  private static final HttpDecoderConfig LIMITS =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(8 << 10)
          .setMaxHeaderSize(32 << 10)
          .setMaxChunkSize(1 << 20);

  private final Router router;
  private final Upgrades upgrades;
  private final Gate gate;
  private final BodyBudget budget;
  private final BooleanSupplier leaving;
  private final @Nullable Tls tls;

  /** Once the node is {@code leaving}, each connection closes after its next response. */
  public HttpServer(
      Router router,
      Upgrades upgrades,
      Gate gate,
      BodyBudget budget,
      BooleanSupplier leaving,
      @Nullable Tls tls) {
    this.router = router;
    this.upgrades = upgrades;
    this.gate = gate;
    this.budget = budget;
    this.leaving = leaving;
    this.tls = tls;
  }

  public void listen(InetSocketAddress address, EventLoopGroup io) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(io)
            .channel(Transport.serverSocket(io))
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR, tls == null ? new PackedReads(READS) : READS)
            .childHandler(this)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw Refusals.cannotListen(address, bound.cause());
    }
  }

  @Override
  protected void initChannel(SocketChannel channel) {
    if (tls != null) {
      channel.pipeline().addLast(tls.http().newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_S),
            new HttpResponseEncoder(),
            new HttpRequestDecoder(LIMITS),
            new HttpConnection(
                router, upgrades, gate, budget, leaving, new ResponseQueue(channel)));
  }
}
