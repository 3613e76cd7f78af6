package dev.firth.standin.s3;

import dev.firth.standin.bucket.S3Error;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.pool.ChannelPool;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams a request, unchanged and so still signed, to the process that holds its key, and streams
 * the response back. If that connection breaks, so does the client's: the outcome is unknown.
 */
final class Proxy implements Receiver {
  static final String FORWARDED = "x-firth-forwarded";

  private final Channel client;
  private final ChannelPool pool;
  private final List<Object> waiting = new ArrayList<>();
  private @Nullable Channel holder;
  private @Nullable S3Error unreachable;
  private boolean ended;
  private boolean aborted;

  /** The pool's connections must be on the client's event loop. */
  Proxy(Channel client, ChannelPool pool, HttpRequest request) {
    this.client = client;
    this.pool = pool;
    request.headers().set(FORWARDED, 1);
    waiting.add(request);
    client.config().setAutoRead(false);
    Future<Channel> acquired = pool.acquire();
    acquired.addListener(_ -> connected(acquired));
  }

  @Override
  public void content(HttpContent content) {
    if (holder != null) {
      pass(client, holder, content.retain());
    } else if (unreachable == null) {
      waiting.add(content.retain());
    }
  }

  @Override
  public void end() {
    ended = true;
    maybeRefuse();
  }

  @Override
  public void abort() {
    aborted = true;
    if (holder != null) {
      var _ = holder.close();
    }
  }

  private void connected(Future<Channel> acquired) {
    client.config().setAutoRead(true);
    if (acquired.isSuccess()) {
      Channel channel = acquired.getNow();
      holder = channel;
      Answer answer = new Answer(channel);
      channel.pipeline().addLast(answer);
      client.closeFuture().addListener(answer.clientGone);
      waiting.forEach(message -> pass(client, channel, message));
      if (aborted) {
        abort();
      }
    } else {
      waiting.forEach(ReferenceCountUtil::release);
      unreachable = S3Error.unavailable("The process that holds this key cannot be reached.");
      maybeRefuse();
    }
    waiting.clear();
  }

  private void maybeRefuse() {
    if (ended && unreachable != null) {
      Response.failure(unreachable).send(client);
    }
  }

  /** Stops reading one side while the other is behind. */
  private static void pass(Channel from, Channel to, Object message) {
    ChannelFuture written = to.writeAndFlush(message);
    if (!to.isWritable()) {
      from.config().setAutoRead(false);
      written.addListener(_ -> from.config().setAutoRead(true));
    }
  }

  private final class Answer extends ChannelInboundHandlerAdapter {
    private final ChannelFutureListener clientGone;
    private boolean released;
    private boolean keepAlive;

    /** The client may take as long as it likes, so only its leaving ends the wait. */
    Answer(Channel holder) {
      clientGone = _ -> broken(holder);
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object message) {
      if (message instanceof HttpResponse head) {
        keepAlive = HttpUtil.isKeepAlive(head);
      }
      if (message instanceof HttpObject object && object.decoderResult().isFailure()) {
        ReferenceCountUtil.release(message);
        broken(ctx.channel());
      } else if (message instanceof LastHttpContent) {
        var _ = client.writeAndFlush(message);
        ctx.pipeline().remove(this);
        ctx.channel().config().setAutoRead(true);
        if (!keepAlive) {
          var _ = ctx.close();
        }
        release(ctx.channel());
      } else {
        pass(ctx.channel(), client, message);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext ctx) {
      broken(ctx.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable error) {
      broken(ctx.channel());
    }

    private void broken(Channel channel) {
      if (released) {
        return;
      }
      var _ = client.close();
      channel.close().addListener(_ -> release(channel));
    }

    private void release(Channel channel) {
      if (!released) {
        released = true;
        client.closeFuture().removeListener(clientGone);
        var _ = pool.release(channel);
      }
    }
  }
}
