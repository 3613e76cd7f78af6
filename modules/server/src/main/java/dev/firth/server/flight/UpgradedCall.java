package dev.firth.server.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.server.net.Connections;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Timeouts;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A DoPut call that has a connection of the HTTP port to itself, so that a sender needs only the
 * one URL. Its messages are framed as gRPC's are, and TCP holds the sender back in place of HTTP/2.
 */
final class UpgradedCall extends ServerCall<byte[], byte[]> {
  private static final byte MESSAGE = 0;
  private static final byte END = 1;

  /** How far it reads beyond the message that is being served. */
  private static final int READ_AHEAD_BYTES = 256 << 10;

  private final Channel channel;
  private final Inbox inbox;
  private final Queue<byte[]> messages = new ArrayDeque<>(2);
  private final ByteBuffer prefix = ByteBuffer.allocate(Inbox.PREFIX_BYTES);
  private Listener<byte[]> listener = new Listener<>() {};
  private byte[] partial = new byte[0];
  private int partialBytes;
  private long queuedBytes;
  private boolean requested;
  private boolean delivering;
  private boolean flushDue;
  private boolean closed;

  UpgradedCall(Channel channel, Inbox inbox) {
    this.channel = channel;
    this.inbox = inbox;
  }

  void start(Listener<byte[]> served) {
    listener = served;
    channel.pipeline().addLast(new Reader());
    channel.closeFuture().addListener(_ -> inbox.close());
  }

  private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
      ByteBuf taken = in.readSlice(inbox.arrived(in));
      Connections.used(channel);
      while (taken.isReadable() && !closed) {
        take(taken);
      }
      deliver();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (isReady()) {
        channel.eventLoop().execute(listener::onReady);
      }
    }
  }

  private void take(ByteBuf in) {
    while (prefix.hasRemaining() && in.isReadable()) {
      prefix.put(in.readByte());
    }
    if (prefix.hasRemaining()) {
      return;
    }
    int size = prefix.getInt(1);
    if (prefix.get(0) != MESSAGE) {
      inbox.abort(new FirthException(ErrorCode.INVALID, "A frame has a wrong flag"));
      closed = true;
      return;
    }
    int count = Math.min(size - partialBytes, in.readableBytes());
    if (partialBytes + count > partial.length) {
      partial = Arrays.copyOf(partial, Math.min(size, 2 * (partialBytes + count)));
    }
    in.readBytes(partial, partialBytes, count);
    partialBytes += count;
    if (partialBytes == size) {
      messages.add(partial);
      queuedBytes += Inbox.PREFIX_BYTES + (long) size;
      partial = new byte[0];
      partialBytes = 0;
      prefix.clear();
    }
  }

  /** Serving a message usually requests the next, and a long queue must not become a deep stack. */
  private void deliver() {
    if (delivering) {
      return;
    }
    delivering = true;
    while (requested && !closed && !messages.isEmpty()) {
      requested = false;
      queuedBytes -= Inbox.PREFIX_BYTES + (long) messages.element().length;
      listener.onMessage(messages.remove());
    }
    delivering = false;
    boolean reads = closed || requested || queuedBytes + partialBytes < READ_AHEAD_BYTES;
    channel.config().setAutoRead(reads);
  }

  @Override
  public void request(int count) {
    requested = true;
    deliver();
  }

  @Override
  public void sendHeaders(Metadata headers) {}

  @Override
  public void sendMessage(byte[] message) {
    send(MESSAGE, message);
  }

  @Override
  public boolean isReady() {
    return channel.isWritable();
  }

  @Override
  public void setOnReadyThreshold(int bytes) {
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(bytes / 2, bytes));
  }

  /** It reads on for a while, since closing with bytes unread would lose this last frame. */
  @Override
  public void close(Status status, Metadata trailers) {
    closed = true;
    messages.clear();
    partial = new byte[0];
    inbox.close();
    send(END, (status.getCode() + " " + status.getDescription()).getBytes(UTF_8));
    channel.config().setAutoRead(true);
    var _ =
        channel
            .eventLoop()
            .schedule(Refusals.closer(channel), Timeouts.SILENT_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public boolean isCancelled() {
    return !channel.isActive();
  }

  @Override
  public MethodDescriptor<byte[], byte[]> getMethodDescriptor() {
    return FlightMessages.DO_PUT;
  }

  private void send(byte flag, byte[] body) {
    ByteBuf frame = channel.alloc().buffer(Inbox.PREFIX_BYTES + body.length);
    var _ =
        channel.write(
            frame.writeByte(flag).writeInt(body.length).writeBytes(body), channel.voidPromise());
    if (!flushDue) {
      flushDue = true;
      channel.eventLoop().execute(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    channel.flush();
  }
}
