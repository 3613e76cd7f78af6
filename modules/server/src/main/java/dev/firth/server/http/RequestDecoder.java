package dev.firth.server.http;

import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.server.net.Refusals;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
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

  private static final int MOST_HEADERS = 256;

  /** What a header, a path's segment or a query's parameter takes besides its text. */
  private static final long FIELD_BYTES = 200;

  /** A buffer for lines of this size is part of what every connection is counted for. */
  private static final int USUAL_LINE_BYTES = 1 << 10;

  private final BodyBudget.Claim claim;
  private final Channel channel;
  private int headerBytes;
  private int headerCount;

  /** Netty keeps a buffer as long as the connection's longest line. This is its most. */
  private int lineBufferBytes;

  private int seatedBytes;
  private boolean paused;

  RequestDecoder(Channel channel, BodyBudget budget) {
    super(LIMITS);
    this.channel = channel;
    claim = budget.openFor(Refusals.closer(channel));
  }

  /** The memory that a request takes without its body. Its text is kept as it came, and parsed. */
  static long bytesOf(HttpRequest head) {
    String uri = head.uri();
    long bytes =
        2L * uri.length()
            + FIELD_BYTES * uri.chars().filter(c -> c == '/' || c == '&' || c == ';').count();
    for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      bytes += FIELD_BYTES + 2L * header.getKey().length() + header.getValue().length();
    }
    return bytes;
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
    int read = in.readerIndex() - from;
    headerBytes += read;
    for (Object message : out) {
      headerBytes -= message instanceof HttpContent chunk ? chunk.content().readableBytes() : 0;
    }
    if (headerBytes > USUAL_LINE_BYTES) {
      int longest = Math.min(headerBytes, LIMITS.getMaxHeaderSize());
      lineBufferBytes = Math.max(lineBufferBytes, Integer.highestOneBit(2 * longest - 1));
    }
    if (!out.isEmpty()) {
      claim.moved(read);
      headerBytes = 0;
      headerCount = 0;
    }
  }

  /** Netty calls this for each header and trailer, and makes the request invalid if it throws. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MOST_HEADERS) {
      throw new TooLongHttpHeaderException("More than " + MOST_HEADERS + " headers");
    }
    return super.splitHeaderName(line, start, length);
  }

  private long unseatedBytes() {
    if (lineBufferBytes > seatedBytes && Connections.seatOf(channel).tryKeep(lineBufferBytes)) {
      seatedBytes = lineBufferBytes;
    }
    return lineBufferBytes - seatedBytes + headerBytes + FIELD_BYTES * headerCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    try {
      super.channelRead(context, bytes);
      // One byte of an unfinished line keeps the whole buffer that it was read into.
      claim.resize(context.isRemoved() ? 0 : unseatedBytes() + internalBuffer().capacity());
    } catch (FirthException _) {
      var _ = context.close();
    } catch (Exception e) {
      Refusals.hangUp(context, e);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    claim.release();
    if (seatedBytes > 0) {
      var _ = Connections.seatOf(channel).tryKeep(0);
    }
    super.handlerRemoved0(context);
  }
}
