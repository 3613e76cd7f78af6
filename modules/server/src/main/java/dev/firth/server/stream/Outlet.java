package dev.firth.server.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of one connection, used on its thread. With thousands of connections, each of
 * the dozen objects on Netty's way to the socket is a miss in the processor's caches. So bytes go
 * straight to a plain socket, and Netty's queue gets only what that does not take.
 */
final class Outlet {
  private final Channel channel;
  private final @Nullable Socket socket;

  /** Writes that Netty has not finished, which nothing may pass. */
  private int queued;

  Outlet(Channel channel) {
    this.channel = channel;
    socket =
        channel instanceof UnixChannel unix && channel.pipeline().get(SslHandler.class) == null
            ? (Socket) unix.fd()
            : null;
    if (socket != null) {
      // The answer to the upgrade may still be in the queue.
      enqueue(Unpooled.EMPTY_BUFFER);
    }
  }

  /** The buffer must be direct, and is free again on return. */
  void write(ByteBuffer bytes) {
    // A closed socket's number may already belong to another.
    if (socket != null && queued == 0 && socket.isOpen()) {
      try {
        bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
      } catch (IOException _) {
        var _ = channel.close();
      }
    }
    if (bytes.hasRemaining() && channel.isActive()) {
      enqueue(channel.alloc().directBuffer(bytes.remaining()).writeBytes(bytes));
    }
  }

  private void enqueue(ByteBuf bytes) {
    queued++;
    channel
        .writeAndFlush(bytes)
        .addListener(
            written -> {
              queued--;
              if (!written.isSuccess()) {
                var _ = channel.close();
              }
            });
  }
}
