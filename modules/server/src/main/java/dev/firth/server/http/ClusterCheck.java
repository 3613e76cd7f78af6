package dev.firth.server.http;

import dev.firth.runtime.Futures;
import dev.firth.server.net.BodyBudget;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Gives a connection's answers the cluster's {@link ClusterTag}, and refuses a request that has
 * another cluster's. It comes before the token, whose refusal a client would take as final.
 */
final class ClusterCheck extends ChannelDuplexHandler {
  private final ClusterTag tag;
  private final ResponseQueue responses;
  private final BodyBudget budget;

  /** What has arrived since the request that is being checked, with that. */
  private final Queue<Object> held = new ArrayDeque<>(0);

  private boolean refused;

  ClusterCheck(ClusterTag tag, ResponseQueue responses, BodyBudget budget) {
    this.responses = responses;
    this.budget = budget;
    this.tag = tag;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (refused) {
      ReferenceCountUtil.release(message);
    } else if (!held.isEmpty()) {
      held.add(message);
    } else if (message instanceof HttpRequest request
        && request.headers().get(Frames.CLUSTER_HEADER) instanceof String given
        && !tag.isKnown(given)) {
      held.add(request);
      await(context, request, () -> tag.check(given));
    } else if (message instanceof HttpRequest request
        && !tag.whenJoined().isDone()
        && Frames.PROTOCOL.equals(request.headers().get(HttpHeaderNames.UPGRADE))) {
      // A stream is told the tag only once, and one that names only the place would suit a copy.
      held.add(request);
      await(context, request, tag::whenJoined);
    } else {
      context.fireChannelRead(message);
    }
  }

  private void await(
      ChannelHandlerContext context, HttpRequest request, Supplier<CompletableFuture<Void>> check) {
    responses.hold(true);
    Futures.logFailure(
        budget
            .during(RequestDecoder.bytesOf(request), check)
            .handleAsync(
                (_, error) -> {
                  responses.hold(false);
                  refused = error != null || !context.channel().isActive();
                  Queue<Object> arrived = new ArrayDeque<>(held);
                  held.clear();
                  arrived.forEach(message -> channelRead(context, message));
                  if (refused) {
                    refuse(context, request);
                  }
                  return null;
                },
                context.executor()),
        "Checking a request's cluster");
  }

  private static void refuse(ChannelHandlerContext context, HttpRequest request) {
    String reason = "The node at this address is not known to be of the client's cluster";
    FullHttpResponse refusal =
        Responses.error(request, new FirthException(ErrorCode.UNAVAILABLE, reason));
    HttpUtil.setKeepAlive(refusal, false);
    context.writeAndFlush(refusal).addListener(ChannelFutureListener.CLOSE);
  }

  void addTagAndRun(HttpResponse response) {
    addTag(response);
    response.headers().set(Frames.RUN_HEADER, tag.run());
  }

  private void addTag(HttpResponse response) {
    response.headers().set(Frames.CLUSTER_HEADER, tag.own());
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse response
        && response.status().equals(HttpResponseStatus.OK)) {
      addTag(response);
    }
    var _ = context.write(message, promise);
  }
}
