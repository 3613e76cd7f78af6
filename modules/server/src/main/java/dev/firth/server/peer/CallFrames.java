package dev.firth.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.util.List;

/** The frames of calls between nodes: a length, a tag, a label with its length, and a body. */
final class CallFrames extends MessageToMessageCodec<ByteBuf, CallFrames.Frame> {
  static final int MAX_BODY_BYTES = 64 << 20;

  /** The label of an answer that is no refusal. */
  static final String OK = "";

  private static final int MAX_HEAD_BYTES = 512;
  private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(8 << 20, 16 << 20);

  /**
   * A call or its answer, which has the same tag.
   *
   * @param label a call's operation; {@link #OK}; or a refusal's code, whose body is its message
   */
  record Frame(int tag, String label, byte[] body) {}

  static void install(Channel channel) {
    channel.config().setWriteBufferWaterMark(UNSENT);
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
            new LengthFieldBasedFrameDecoder(
                MAX_HEAD_BYTES + MAX_BODY_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new LengthFieldPrepender(Integer.BYTES),
            new CallFrames());
  }

  @Override
  protected void encode(ChannelHandlerContext context, Frame frame, List<Object> out) {
    byte[] label = frame.label().getBytes(UTF_8);
    ByteBuf bytes = context.alloc().buffer(MAX_HEAD_BYTES + frame.body().length);
    out.add(
        bytes
            .writeInt(frame.tag())
            .writeByte(label.length)
            .writeBytes(label)
            .writeBytes(frame.body()));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) {
    int tag = bytes.readInt();
    String label = bytes.readString(bytes.readUnsignedByte(), UTF_8);
    out.add(new Frame(tag, label, ByteBufUtil.getBytes(bytes)));
  }
}
