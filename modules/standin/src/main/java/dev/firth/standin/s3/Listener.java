package dev.firth.standin.s3;

import dev.firth.store.http.Connections;
import dev.firth.store.http.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens the store's port. */
public final class Listener {
  private static final int MAX_LINE_BYTES = 16 << 10;

  private Listener() {}

  public static Channel listen(
      EventLoopGroup loops,
      InetSocketAddress address,
      @Nullable SslContext tls,
      Dispatcher dispatcher)
      throws IOException {
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxChunkSize(Connections.READ_BYTES);
    ConnectionLimit limit = ConnectionLimit.ofThisProcess();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(Transport.serverSocket(loops))
            .handler(limit)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(2048, 4096, Connections.READ_BYTES))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(tls.newHandler(channel.alloc()), new ChunkedWriteHandler());
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new IdleStateHandler(
                                true, 0, 0, Session.CROWDED_IDLE_S, TimeUnit.SECONDS),
                            new HttpServerCodec(decoding),
                            new BulkReads(),
                            new Session(dispatcher, limit));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }
}
