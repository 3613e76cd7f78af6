package dev.firth.server.stream;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.io.Reader;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link through Netty's pipeline, for TLS and for systems without epoll. */
final class ChannelLink extends ChannelInboundHandlerAdapter implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(ChannelLink.class);

  private final Channel channel;
  private final Reader reader;
  private final Slabs slabs;

  ChannelLink(Channel channel, Reader reader, Slabs slabs) {
    this.channel = channel;
    this.reader = reader;
    this.slabs = slabs;
    // Less than this is not charged to the budget, so it must be little for each connection.
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(1 << 10, 2 << 10));
    channel.pipeline().addLast(this);
  }

  @Override
  public void write(ByteBuffer bytes) {
    if (channel.isActive()) {
      channel
          .writeAndFlush(channel.alloc().directBuffer(bytes.remaining()).writeBytes(bytes))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  @Override
  public long backlogBytes() {
    return channel.isWritable()
        ? 0
        : channel.config().getWriteBufferLowWaterMark() + channel.bytesBeforeWritable();
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() {
    var _ = channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      reader.read(bytes);
      if (reader.hasHadItsTurn()) {
        channel.config().setAutoRead(false);
      }
    } finally {
      slabs.retire(bytes);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (reader.hasHadItsTurn()) {
      channel.eventLoop().execute(() -> channel.config().setAutoRead(channel.isWritable()));
    }
    reader.turnEnded();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
    if (channel.isWritable()) {
      reader.drained();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reader.closed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    LOG.debug("A stream from {} failed", channel.remoteAddress(), error);
    close();
  }
}
