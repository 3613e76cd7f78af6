package dev.firth.server.stream;

import dev.firth.wire.Answer;
import dev.firth.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** One connection's answers. They gather in a buffer that exists only until the next flush. */
final class Answers {
  private static final int FIRST_BYTES = 128;

  private final StreamServer server;
  private final Channel channel;
  private @Nullable ByteBuf gathered;
  private String lastOwner = "";

  Answers(StreamServer server, Channel channel) {
    this.server = server;
    this.channel = channel;
  }

  void send(int tag, Answer answer) {
    if (gathered == null) {
      gathered = channel.alloc().directBuffer(FIRST_BYTES);
      server.flushSoon(this);
    }
    Frames.putAnswer(server.scratch.clear(), tag, answer, lastOwner);
    gathered.writeBytes(server.scratch.flip());
    if (answer instanceof Answer.Ack ack) {
      lastOwner = ack.owner();
    }
  }

  void flush() {
    ByteBuf bytes = gathered;
    gathered = null;
    if (bytes != null && channel.isActive()) {
      var _ = channel.writeAndFlush(bytes, channel.voidPromise());
    } else if (bytes != null) {
      bytes.release();
    }
  }
}
