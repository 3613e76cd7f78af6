package dev.firth.server.flight;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.List;

/**
 * Charges the budget for the HTTP/2 frame and the block of headers that one connection has sent in
 * part, and hangs up if that is spent. Netty keeps them without telling any listener.
 */
final class UnfinishedFrames extends ChannelInboundHandlerAdapter {
  private static final int PREFACE_BYTES = 24;

  private final BodyBudget.Claim claim;
  private final ByteBuf header = Unpooled.wrappedBuffer(new byte[FRAME_HEADER_LENGTH]).clear();
  private int awaited = PREFACE_BYTES;
  private int frameBytes;
  private int blockBytes;
  private boolean endsBlock;

  private UnfinishedFrames(Channel channel, BodyBudget budget) {
    claim = budget.openFor(Refusals.closer(channel));
  }

  /** Stands for gRPC's negotiation, and takes its own place behind any TLS that this adds. */
  static ChannelHandler before(ChannelHandler negotiation, BodyBudget budget) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        ChannelPipeline pipeline = context.pipeline().addBefore(context.name(), null, negotiation);
        List<String> names = pipeline.names();
        String last = names.get(names.indexOf(context.name()) - 1);
        pipeline
            .addBefore(last, null, new UnfinishedFrames(context.channel(), budget))
            .remove(this);
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    follow(bytes.duplicate());
    // One byte of an unfinished frame keeps the whole buffer that it was read into.
    long held = awaited > 0 || header.isReadable() ? (long) bytes.capacity() + frameBytes : 0;
    claim.moved(bytes.readableBytes());
    context.fireChannelRead(bytes);
    try {
      claim.resize(context.channel().isActive() ? held + 2L * blockBytes : 0);
    } catch (FirthException _) {
      var _ = context.close();
    }
  }

  private void follow(ByteBuf in) {
    while (in.isReadable()) {
      if (awaited > 0) {
        int count = Math.min(awaited, in.readableBytes());
        in.skipBytes(count);
        awaited -= count;
        frameBytes += count;
      } else {
        header.writeBytes(in, Math.min(header.writableBytes(), in.readableBytes()));
        if (!header.isWritable()) {
          beginFrame();
        }
      }
      blockBytes = endsBlock && awaited == 0 ? 0 : blockBytes;
    }
  }

  private void beginFrame() {
    awaited = header.readUnsignedMedium();
    frameBytes = 0;
    byte type = header.readByte();
    if (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION) {
      blockBytes += Math.min(awaited, DEFAULT_MAX_FRAME_SIZE);
      endsBlock = (header.readByte() & Http2Flags.END_HEADERS) != 0;
    }
    header.clear();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    claim.release();
  }
}
