package dev.firth.server.stream;

import dev.firth.runtime.Loop;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import dev.firth.wire.Silence;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The forwarding end of a connection to one node, from before it is up until it fails. Whoever
 * forwards bounds the bytes that wait for answers, and so those that wait here.
 */
final class ForwardLink extends SimpleChannelInboundHandler<ByteBuf> {
  /** Small beside the store's latency, and enough to put several shares in one system call. */
  private static final long LINGER_MS = 5;

  private static final int BATCH_BYTES = 128 << 10;
  private static final int USUAL_HEAD_BYTES = 192;
  private static final long IDLE_MS = 60_000;

  private record Sent(int tag, Request request, Consumer<Answer> callback) {}

  /** Whether it came up. */
  final CompletableFuture<Boolean> opened = new CompletableFuture<>();

  private final Loop loop;
  private final String url;
  private final ByteBuffer scratch;
  private final Runnable onEnd;
  private final Map<Integer, Sent> unanswered = new LinkedHashMap<>();
  private final List<Sent> batch = new ArrayList<>();
  private @Nullable Channel channel;
  private long batchBytes;
  private boolean lingering;
  private int lastTag;
  private String lastOwner = "";
  private final Silence silence = new Silence();
  private long usedAtMs;
  private boolean ended;

  ForwardLink(Loop loop, String url, ByteBuffer scratch, Runnable onEnd) {
    this.loop = loop;
    this.url = url;
    this.scratch = scratch;
    this.onEnd = onEnd;
    usedAtMs = loop.nowMs();
  }

  void connected(Channel dialled) {
    if (ended || !dialled.isActive()) {
      var _ = dialled.close();
      fail(url + " closed the connection");
      return;
    }
    channel = dialled;
    int length = Frames.LENGTH_BYTES;
    dialled
        .pipeline()
        .addLast(new LengthFieldBasedFrameDecoder(Frames.ANSWER_BYTES, 0, length, 0, length), this);
    silence.begin(loop.nowMs());
    flush();
    opened.complete(true);
  }

  void send(Request request, Consumer<Answer> callback) {
    usedAtMs = loop.nowMs();
    if (unanswered.isEmpty()) {
      silence.begin(usedAtMs);
    }
    lastTag = Frames.nextTag(lastTag);
    Sent sent = new Sent(lastTag, request, callback);
    unanswered.put(lastTag, sent);
    batch.add(sent);
    batchBytes += USUAL_HEAD_BYTES + request.rows().remaining();
    if (batchBytes >= BATCH_BYTES) {
      flush();
    } else if (!lingering) {
      lingering = true;
      loop.schedule(LINGER_MS, this::stopLingering);
    }
  }

  /** Ends the link. Its place is free by the time that the callbacks run, and perhaps resend. */
  void fail(String reason) {
    if (ended) {
      return;
    }
    ended = true;
    onEnd.run();
    if (channel != null) {
      var _ = channel.close();
    }
    refuseAll(reason);
    opened.complete(false);
  }

  private void refuseAll(String reason) {
    List<Sent> lost = List.copyOf(unanswered.values());
    unanswered.clear();
    batch.clear();
    batchBytes = 0;
    Answer refusal = new Answer.Refusal(ErrorCode.UNAVAILABLE, reason);
    lost.forEach(sent -> sent.callback().accept(refusal));
  }

  private void stopLingering() {
    lingering = false;
    flush();
  }

  private void flush() {
    if (channel == null || batch.isEmpty()) {
      return;
    }
    ByteBuf out = channel.alloc().directBuffer(Math.toIntExact(batchBytes));
    for (Sent sent : batch) {
      ByteBuffer head = Frames.roomForHead(sent.request(), scratch);
      Frames.putHead(head, sent.tag(), sent.request());
      out.writeBytes(head.flip()).writeBytes(sent.request().rows().duplicate());
    }
    batch.clear();
    batchBytes = 0;
    var _ = channel.writeAndFlush(out, channel.voidPromise());
  }

  /** Pings a quiet node, leaves a silent one, and ends the link if it has long been idle. */
  void check(long nowMs) {
    if (!unanswered.isEmpty()) {
      switch (silence.check(nowMs)) {
        case PING -> ping();
        case LEAVE -> giveUp(url + " did not answer in time");
        case WAIT -> {}
      }
    } else if (nowMs - usedAtMs > IDLE_MS) {
      fail("The connection to " + url + " was idle");
    }
  }

  private void ping() {
    if (channel != null) {
      Frames.putPing(scratch.clear(), Frames.PING_TAG);
      var _ = channel.writeAndFlush(Unpooled.copiedBuffer(scratch.flip()), channel.voidPromise());
    }
  }

  /** A dial goes on, or a node that is slow to take connections would never get one. */
  private void giveUp(String reason) {
    if (channel == null) {
      refuseAll(reason);
    } else {
      fail(reason);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    ByteBuffer frame = bytes.nioBuffer();
    Answer answer = Frames.getAnswer(frame, lastOwner);
    lastOwner = Frames.ownerAfter(answer, lastOwner);
    // A node that has lost the store refuses new shares, and never answers those that it has
    // logged.
    if (!(answer instanceof Answer.Refusal refusal && refusal.code() == ErrorCode.UNAVAILABLE)) {
      silence.heard(loop.nowMs());
    } else if (Frames.tag(frame) == Frames.PING_TAG) {
      refuseAll(refusal.message());
    }
    Sent sent = unanswered.remove(Frames.tag(frame));
    if (sent != null) {
      sent.callback().accept(answer);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(url + " closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    fail("The connection to " + url + " failed: " + error.getMessage());
  }
}
