package dev.firth.standin.s3;

import dev.firth.standin.bucket.S3Error;
import dev.firth.store.s3.Layout;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection, which carries one request at a time. */
final class Session extends ChannelDuplexHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** Ten of the store's slowest answers. A client that is cut off can never hang up itself. */
  static final int CROWDED_IDLE_S = 2;

  private static final int IDLE_S = 120;

  private final Dispatcher dispatcher;
  private final ConnectionLimit limit;
  private @Nullable Receiver receiver;
  private boolean busy;
  private boolean keepAlive;
  private int unsentResponses;
  private int idleS;

  Session(Dispatcher dispatcher, ConnectionLimit limit) {
    this.limit = limit;
    this.dispatcher = dispatcher;
  }

  @Override
  public void channelRead(ChannelHandlerContext ctx, Object message) {
    try {
      if (((HttpObject) message).decoderResult().isFailure()) {
        abort();
        keepAlive = false;
        Response.failure(S3Error.invalid("The request is not valid HTTP.")).send(ctx.channel());
      } else if (message instanceof HttpRequest request) {
        begin(ctx, request);
      } else {
        content(ctx.channel(), (HttpContent) message);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void begin(ChannelHandlerContext ctx, HttpRequest request) {
    if (busy) {
      // S3 clients do not pipeline, and answers out of order would be worse than none.
      var _ = ctx.close();
      return;
    }
    busy = true;
    keepAlive = HttpUtil.isKeepAlive(request);
    if (HttpUtil.is100ContinueExpected(request) && !request.headers().contains(Proxy.FORWARDED)) {
      var _ =
          ctx.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    try {
      receiver = dispatcher.receive(ctx.channel(), request);
    } catch (RuntimeException e) {
      refuse(ctx.channel(), e);
    }
  }

  private void content(Channel channel, HttpContent content) {
    try {
      deliver(content);
    } catch (RuntimeException e) {
      refuse(channel, e);
      deliver(content);
    }
  }

  private void deliver(HttpContent content) {
    if (receiver != null) {
      receiver.content(content);
      if (content instanceof LastHttpContent) {
        receiver.end();
        receiver = null;
      }
    }
  }

  /** The answer waits for the body's end, since most clients read nothing before then. */
  private void refuse(Channel channel, RuntimeException problem) {
    abort();
    receiver = Receiver.discarding(() -> Response.failure(problem).send(channel));
  }

  private void abort() {
    if (receiver != null) {
      receiver.abort();
      receiver = null;
    }
  }

  @Override
  public void write(ChannelHandlerContext ctx, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse head) {
      unsentResponses++;
      keepAlive &= limit.mayKeepAlive();
      HttpUtil.setKeepAlive(head, keepAlive);
      if (dispatcher.offersLayout()) {
        head.headers().set(Layout.HEADER, Layout.PATH);
      }
    }
    ChannelFuture written = ctx.write(message, promise);
    if (message instanceof LastHttpContent) {
      busy = false;
      written.addListener(_ -> unsentResponses--);
      if (!keepAlive) {
        written.addListener(ChannelFutureListener.CLOSE);
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext ctx, Object event) {
    if (event instanceof IdleStateEvent idle) {
      idleS = (idle.isFirst() ? 0 : idleS) + CROWDED_IDLE_S;
      // A reader may pause for any time. TCP itself finds out one that has died.
      if (unsentResponses == 0 && (idleS >= IDLE_S || !limit.mayKeepAlive())) {
        var _ = ctx.close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext ctx) {
    abort();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext ctx, Throwable error) {
    LOG.debug("Closing the connection from {}", ctx.channel().remoteAddress(), error);
    var _ = ctx.close();
  }
}
