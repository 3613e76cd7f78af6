package dev.firth.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.wire.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import org.jspecify.annotations.Nullable;

/** The frames of calls between nodes: a length, a tag, a label with its length, and a body. */
final class CallFrames extends LengthFieldBasedFrameDecoder {
  static final int MAX_BODY_BYTES = 64 << 20;

  /** The label of an answer that is no refusal. */
  static final String OK = "";

  private static final int MAX_HEAD_BYTES = 512;
  private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(8 << 20, 16 << 20);

  /**
   * A call or its answer, which has the same tag.
   *
   * @param label a call's operation; {@link #OK}; or a refusal's code, whose body is its message
   * @param body in the buffers that it was read into, which its handler releases
   */
  record Frame(int tag, String label, ByteBuf body) {}

  private CallFrames() {
    super(MAX_HEAD_BYTES + MAX_BODY_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    setCumulator(COMPOSITE_CUMULATOR);
  }

  static void install(Channel channel) {
    channel
        .config()
        .setWriteBufferWaterMark(UNSENT)
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(
                Limits.LEAST_BLOCK_BYTES, Limits.LEAST_BLOCK_BYTES, Limits.BLOCK_BYTES));
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
            new CallFrames());
  }

  /** Sends a frame, on the channel's thread. It goes in blocks, as no pool has larger buffers. */
  static void write(Channel channel, int tag, String label, ByteBuf body) {
    byte[] text = label.getBytes(UTF_8);
    int length = Integer.BYTES + 1 + text.length + body.readableBytes();
    ByteBuf block = newBlock(channel, Integer.BYTES + length);
    block.writeInt(length).writeInt(tag).writeByte(text.length).writeBytes(text);
    while (body.readBytes(block).isReadable()) {
      var _ = channel.write(block, channel.voidPromise());
      block = newBlock(channel, body.readableBytes());
    }
    var _ = channel.writeAndFlush(block, channel.voidPromise());
  }

  private static ByteBuf newBlock(Channel channel, int wantedBytes) {
    int size = Math.min(wantedBytes, Limits.BLOCK_BYTES);
    return channel.alloc().directBuffer(size, size);
  }

  @Override
  protected @Nullable Frame decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
    if (!(super.decode(context, in) instanceof ByteBuf bytes)) {
      return null;
    }
    try {
      int tag = bytes.readInt();
      String label = bytes.readString(bytes.readUnsignedByte(), UTF_8);
      return new Frame(tag, label, bytes.retain());
    } finally {
      bytes.release();
    }
  }
}
