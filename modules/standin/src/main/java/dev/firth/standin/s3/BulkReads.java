package dev.firth.standin.s3;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;

/**
 * Asks Linux not to wake us for every packet of a large body. The sender pays for those wake-ups
 * when it is on the same machine, so this also keeps the stand-in out of a node's CPU figures.
 */
final class BulkReads extends ChannelInboundHandlerAdapter {
  private static final ChannelOption<Integer> SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);
  private static final int MAX_BYTES = 1 << 20;

  /** More than the part of a record that TLS may have read and not yet passed on. */
  private static final int MARGIN_BYTES = 32 << 10;

  private long bytesToCome;
  private int mark = 1;

  @Override
  public void channelRead(ChannelHandlerContext ctx, Object message) {
    if (message instanceof HttpRequest request && request.decoderResult().isSuccess()) {
      bytesToCome = HttpUtil.getContentLength(request, 0L);
    } else if (message instanceof HttpContent content) {
      bytesToCome -= content.content().readableBytes();
    }
    ctx.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext ctx) {
    int wanted = Math.clamp(bytesToCome - MARGIN_BYTES, 1, MAX_BYTES);
    if (wanted != mark && ctx.channel().isActive()) {
      mark = wanted;
      ctx.channel().config().setOption(SO_RCVLOWAT, mark);
    }
    ctx.fireChannelReadComplete();
  }
}
