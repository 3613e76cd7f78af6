package dev.firth.server.http;

import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.wire.FirthException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's responses in the order of its requests, and takes no more requests while
 * too much is owed or unread. Used on the channel's thread.
 */
final class ResponseQueue {
  private static final int PIPELINED = 64;
  private static final int LINGER_S = 5;

  /** What a waiting response takes apart from its body. */
  private static final long HEAD_BYTES = 512;

  /** The place of one response. */
  final class Slot {
    private final int weight;
    private @Nullable FullHttpResponse response;

    private Slot(int weight) {
      this.weight = weight;
    }

    void fill(FullHttpResponse value) {
      response = value;
      unreadBytes += bytesOf(value);
      closing |= !HttpUtil.isKeepAlive(value);
      sendReady();
    }
  }

  private final SocketChannel channel;
  private final Queue<Slot> slots = new ArrayDeque<>(2);
  private final RequestDecoder decoder;
  private final BodyBudget.Claim unread;
  private long unreadBytes;
  private int owed;
  private boolean holding;
  private boolean lingering;
  private boolean flushing;
  private boolean closing;

  ResponseQueue(SocketChannel channel, RequestDecoder decoder, BodyBudget budget) {
    this.channel = channel;
    this.decoder = decoder;
    unread = budget.openFor(Refusals.closer(channel));
  }

  /** The place of a short response. Other requests are taken while it is worked out. */
  Slot reserve() {
    return reserve(1);
  }

  /** The place of a response of any size. No other request is taken until it has been sent. */
  Slot reserveAlone() {
    return reserve(PIPELINED);
  }

  /** Stops reading, or goes on, while a request waits for its turn to send its body. */
  void hold(boolean now) {
    holding = now;
    pace();
  }

  private Slot reserve(int weight) {
    Slot slot = new Slot(weight);
    slots.add(slot);
    owed += weight;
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
    if (lingering) {
      decoder.pause(false);
      return;
    }
    boolean nodeIsBusy = holding || owed >= PIPELINED;
    decoder.awaitClient(!nodeIsBusy || !channel.isWritable());
    decoder.pause(nodeIsBusy || !channel.isWritable());
  }

  private void sendReady() {
    for (Slot next = slots.peek(); next != null && next.response != null; next = slots.peek()) {
      owed -= slots.remove().weight;
      long bytes = bytesOf(next.response);
      boolean last = !HttpUtil.isKeepAlive(next.response);
      ChannelFuture sent = channel.write(next.response).addListener(_ -> sent(bytes));
      if (last) {
        sent.addListener(_ -> linger());
      }
    }
    flushing = true;
    channel.flush();
    flushing = false;
    charge();
    pace();
  }

  private static long bytesOf(FullHttpResponse response) {
    return HEAD_BYTES + response.content().readableBytes();
  }

  private void sent(long bytes) {
    unreadBytes -= bytes;
    unread.moved(bytes);
    if (!flushing) {
      charge();
    }
  }

  /** What the socket takes at once is never charged, so a full budget stops no small answer. */
  private void charge() {
    try {
      unread.resize(unreadBytes);
    } catch (FirthException _) {
      var _ = channel.close();
    }
  }

  /** Closing with a body still arriving would reset the connection, and lose the response. */
  private void linger() {
    // A channel whose output is shut is never writable, which must not stop it from being drained.
    lingering = true;
    pace();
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
