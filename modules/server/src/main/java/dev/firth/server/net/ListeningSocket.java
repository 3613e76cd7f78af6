package dev.firth.server.net;

import dev.firth.store.http.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;

/** Opens a TCP port for clients. */
public final class ListeningSocket {
  /** Room for a whole fleet that reconnects at once; the kernel may allow less. */
  private static final int BACKLOG = 65_535;

  /**
   * Large enough from the start that a typical write takes one system call. A busy connection gets
   * many reads a turn, since a stream thread may nap between turns.
   */
  private static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 256 << 10).maxMessagesPerRead(32);

  private ListeningSocket() {}

  /** {@code acceptor} sees each new connection first, and {@code initializer} then sets it up. */
  public static void bind(
      InetSocketAddress address,
      EventLoopGroup io,
      ChannelHandler acceptor,
      ChannelHandler initializer)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(io)
            .channel(Transport.serverSocket(io))
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, READS)
            .handler(acceptor)
            .childHandler(initializer)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw Refusals.cannotListen(address, bound.cause());
    }
  }
}
