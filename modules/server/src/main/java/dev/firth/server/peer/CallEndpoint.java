package dev.firth.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.net.Refusals;
import dev.firth.server.peer.CallFrames.Frame;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** The answering end of a connection from one node. Its calls are handled on the loop. */
final class CallEndpoint extends SimpleChannelInboundHandler<Frame> {
  /** Nothing more is read while calls that hold this much memory wait for the loop. */
  private static final long WAITING_BYTES = 8 << 20;

  private final Loop loop;
  private final Map<String, Function<ByteBuf, CompletableFuture<byte[]>>> handlers;
  private final AtomicLong waitingBytes = new AtomicLong();

  CallEndpoint(Loop loop, Map<String, Function<ByteBuf, CompletableFuture<byte[]>>> handlers) {
    this.loop = loop;
    this.handlers = handlers;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame call) {
    // Even the smallest call keeps the buffer that it was read into.
    long bytes = Math.max(Limits.LEAST_BLOCK_BYTES, call.body().readableBytes());
    if (waitingBytes.addAndGet(bytes) > WAITING_BYTES) {
      pace(context);
    }
    loop.execute(
        () -> {
          serve(context, call);
          call.body().release();
          long before = waitingBytes.getAndAdd(-bytes);
          if (before > WAITING_BYTES && before - bytes <= WAITING_BYTES) {
            context.executor().execute(() -> pace(context));
          }
        });
  }

  private void pace(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(waitingBytes.get() <= WAITING_BYTES);
  }

  private void serve(ChannelHandlerContext context, Frame call) {
    int tag = call.tag();
    Futures.on(
        Futures.done().thenCompose(_ -> handle(call)),
        body -> context.executor().execute(() -> answer(context, tag, CallFrames.OK, body)),
        error -> {
          FirthException refusal = Refusals.of(error);
          byte[] message = refusal.getMessage().getBytes(UTF_8);
          context.executor().execute(() -> answer(context, tag, refusal.code().text(), message));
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
