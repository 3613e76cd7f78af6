package dev.firth.server.http;

import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends one connection's responses in the order of its requests. Used on the channel's thread. */
final class ResponseQueue {
  private static final int PIPELINED = 64;
  private static final int LINGER_S = 5;

  /** The place of one response. */
  final class Slot {
    private @Nullable FullHttpResponse response;

    void fill(FullHttpResponse value) {
      response = value;
      closing |= !HttpUtil.isKeepAlive(value);
      sendReady();
    }
  }

  private final SocketChannel channel;
  private final Queue<Slot> slots = new ArrayDeque<>(2);
  private boolean closing;

  ResponseQueue(SocketChannel channel) {
    this.channel = channel;
  }

  Slot reserve() {
    Slot slot = new Slot();
    slots.add(slot);
    pace();
    return slot;
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  /** Whether the last response has been chosen, so that all further input is to be ignored. */
  boolean isClosing() {
    return closing;
  }

  /** Stops reading from a client that is too far ahead, or that does not read its responses. */
  void pace() {
    channel.config().setAutoRead(slots.size() < PIPELINED && channel.isWritable());
  }

  private void sendReady() {
    for (Slot next = slots.peek(); next != null && next.response != null; next = slots.peek()) {
      slots.remove();
      boolean last = !HttpUtil.isKeepAlive(next.response);
      ChannelFuture sent = channel.write(next.response);
      if (last) {
        sent.addListener(_ -> linger());
      }
    }
    channel.flush();
    pace();
  }

  /** Closing with a body still arriving would reset the connection, and lose the response. */
  private void linger() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      var _ = channel.shutdownOutput();
    } else {
      var _ = tls.closeOutbound();
    }
    var timer =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.close();
                },
                LINGER_S,
                TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }
}
