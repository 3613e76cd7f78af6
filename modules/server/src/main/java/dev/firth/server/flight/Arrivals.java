package dev.firth.server.flight;

import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;

/**
 * Tells each call's {@link Inbox} of its bytes as they come off one connection. gRPC itself shows
 * only whole messages, and keeps a window of them for every call that is not reading.
 */
final class Arrivals extends Http2FrameListenerDecorator {
  /** Bound while a call starts, which gRPC's direct executor does as it reads the headers. */
  static final ScopedValue<Inbox> STARTING = ScopedValue.newInstance();

  private final BodyBudget budget;
  private final IntObjectMap<Inbox> inboxes = new IntObjectHashMap<>(2);

  private Arrivals(Http2ConnectionHandler handler, BodyBudget budget) {
    super(handler.decoder().frameListener());
    this.budget = budget;
  }

  static void watch(Http2ConnectionHandler handler, BodyBudget budget) {
    Arrivals arrivals = new Arrivals(handler, budget);
    handler.decoder().frameListener(arrivals);
    handler
        .connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamClosed(Http2Stream stream) {
                Inbox inbox = arrivals.inboxes.remove(stream.id());
                if (inbox != null) {
                  inbox.close();
                }
              }
            });
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int stream,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last)
      throws Http2Exception {
    ScopedValue.where(
            STARTING, inboxes.computeIfAbsent(stream, _ -> new Inbox(budget, context.executor())))
        .call(
            () -> {
              listener.onHeadersRead(
                  context, stream, headers, dependency, weight, exclusive, padding, last);
              return stream;
            });
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last)
      throws Http2Exception {
    Inbox inbox = inboxes.get(stream);
    if (inbox == null) {
      return super.onDataRead(context, stream, data, padding, last);
    }
    int taken = inbox.arrived(data);
    if (inbox.isOpen()) {
      Connections.used(context.channel());
    }
    if (!inbox.hasSeenTooLarge()) {
      return super.onDataRead(context, stream, data, padding, last);
    }
    // gRPC would reset the stream at the sight of that length, and give no reason.
    int dropped = data.readableBytes() - taken;
    return dropped + super.onDataRead(context, stream, data.readSlice(taken), padding, false);
  }
}
