package dev.firth.server.http;

import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/**
 * Decodes requests only as fast as they are served. It charges the budget for the bytes that it has
 * read and not passed on, and hangs up if that is spent.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final HttpDecoderConfig LIMITS =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(8 << 10)
          .setMaxHeaderSize(32 << 10)
          .setMaxChunkSize(1 << 20);

  private final BodyBudget.Claim claim;
  private final Channel channel;
  private int headerBytes;
  private boolean paused;

  RequestDecoder(Channel channel, BodyBudget budget) {
    super(LIMITS);
    this.channel = channel;
    claim = budget.openFor(Refusals.closer(channel));
  }

  /** Stops or resumes both reading and decoding, since one read can hold thousands of requests. */
  void pause(boolean now) {
    if (paused == now) {
      return;
    }
    paused = now;
    channel.config().setAutoRead(!now);
    if (!now && internalBuffer().isReadable()) {
      channel.eventLoop().execute(this::decodeRest);
    }
  }

  /** While the node makes a request wait, its sender is not to blame for the memory. */
  void awaitClient(boolean awaits) {
    claim.awaitClient(awaits);
  }

  private void decodeRest() {
    if (channel.pipeline().context(this) instanceof ChannelHandlerContext context) {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (paused) {
      // Netty's decoder would read on, taking the lack of messages for a lack of bytes.
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (paused) {
      return;
    }
    int from = in.readerIndex();
    super.decode(context, in, out);
    claim.moved(out.isEmpty() ? 0 : in.readerIndex() - from);
    headerBytes = out.isEmpty() ? headerBytes + in.readerIndex() - from : 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    try {
      super.channelRead(context, bytes);
      // One byte of an unfinished line keeps the whole buffer that it was read into.
      claim.resize(context.isRemoved() ? 0 : (long) headerBytes + internalBuffer().capacity());
    } catch (FirthException _) {
      var _ = context.close();
    } catch (Exception e) {
      Refusals.hangUp(context, e);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    claim.release();
    super.handlerRemoved0(context);
  }
}
