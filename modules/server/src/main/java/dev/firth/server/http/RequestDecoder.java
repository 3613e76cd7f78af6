package dev.firth.server.http;

import dev.firth.server.net.BodyBudget;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/** Charges the budget for headers that have arrived only in part, and hangs up if it is spent. */
final class RequestDecoder extends HttpRequestDecoder {
  private static final HttpDecoderConfig LIMITS =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(8 << 10)
          .setMaxHeaderSize(32 << 10)
          .setMaxChunkSize(1 << 20);

  private final BodyBudget.Claim claim;
  private int headerBytes;

  RequestDecoder(BodyBudget budget) {
    super(LIMITS);
    claim = budget.open();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int from = in.readerIndex();
    super.decode(context, in, out);
    headerBytes = out.isEmpty() ? headerBytes + in.readerIndex() - from : 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    try {
      // One byte of an unfinished line keeps the whole buffer that it was read into.
      claim.resize((long) headerBytes + internalBuffer().capacity());
    } catch (FirthException _) {
      var _ = context.close();
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    claim.release();
    super.handlerRemoved0(context);
  }
}
