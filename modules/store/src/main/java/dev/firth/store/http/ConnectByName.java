package dev.firth.store.http;

import dev.firth.runtime.Futures;
import dev.firth.wire.Addresses;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/**
 * Connects a channel to the address that {@link Addresses} chooses, and reports a failure there, so
 * that the caller's next attempt goes elsewhere. Disable the bootstrap's own resolver to use it.
 */
public final class ConnectByName extends ChannelOutboundHandlerAdapter {
  private final Addresses addresses;

  public ConnectByName(Addresses addresses) {
    this.addresses = addresses;
  }

  @Override
  public void connect(
      ChannelHandlerContext ctx, SocketAddress remote, SocketAddress local, ChannelPromise done) {
    InetSocketAddress name = (InetSocketAddress) remote;
    Futures.on(
        addresses.next(name.getHostString()),
        address -> ctx.executor().execute(() -> connect(ctx, name, address, done)),
        done::tryFailure);
  }

  private void connect(
      ChannelHandlerContext ctx, InetSocketAddress name, InetAddress address, ChannelPromise done) {
    if (!ctx.channel().isOpen()) {
      done.tryFailure(new IOException("no address for " + name.getHostString() + " came in time"));
      return;
    }
    ctx.connect(new InetSocketAddress(address, name.getPort()))
        .addListener(
            attempt -> {
              if (attempt.isSuccess()) {
                ctx.pipeline().remove(this);
                done.trySuccess();
              } else if (addresses.failed(name.getHostString(), address)) {
                // A refusal here does not show that the host is down, so it must not look like one.
                done.tryFailure(new IOException(attempt.cause().getMessage(), attempt.cause()));
              } else {
                done.tryFailure(attempt.cause());
              }
            });
  }
}
