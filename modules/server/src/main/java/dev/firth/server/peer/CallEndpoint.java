package dev.firth.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Futures;
import dev.firth.server.net.Refusals;
import dev.firth.server.peer.CallFrames.Frame;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The answering end of a connection from one node. */
final class CallEndpoint extends SimpleChannelInboundHandler<Frame> {
  private final Map<String, Function<ByteBuf, CompletableFuture<byte[]>>> handlers;

  CallEndpoint(Map<String, Function<ByteBuf, CompletableFuture<byte[]>>> handlers) {
    this.handlers = handlers;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame call) {
    Futures.on(
        Futures.done().thenCompose(_ -> handle(call)),
        body -> answer(context, call.tag(), CallFrames.OK, body),
        error -> {
          FirthException refusal = Refusals.of(error);
          byte[] message = refusal.getMessage().getBytes(UTF_8);
          answer(context, call.tag(), refusal.code().text(), message);
        });
  }

  private CompletableFuture<byte[]> handle(Frame call) {
    var handler = handlers.get(call.label());
    if (handler == null) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "This node does not serve " + call.label());
    }
    return handler.apply(call.body());
  }

  /** A caller that has stopped reading loses its answers, as {@code Peers} allows. */
  private static void answer(ChannelHandlerContext context, int tag, String label, byte[] body) {
    if (context.channel().isWritable()) {
      CallFrames.write(context.channel(), tag, label, Unpooled.wrappedBuffer(body));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    Refusals.hangUp(context, error);
  }
}
