package dev.firth.server.stream;

import dev.firth.rows.Compression;
import dev.firth.runtime.BufferLease;
import dev.firth.runtime.api.Access;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.WriteStats;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.server.net.Refusals;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Lease;
import dev.firth.wire.Share;
import dev.firth.wire.Timeouts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one connection's frames, in place whenever a read holds them whole. A bad share is refused
 * alone; bytes that are not frames end the connection.
 */
final class StreamConnection implements Link.Reader {
  private static final long IDLE_MS = 600_000;

  /** This much in one turn means that the socket's buffer may be what limits the sender. */
  private static final int BULK_BYTES = 256 << 10;

  /** As does this much, if it ends inside a frame: a new socket takes only about 64 kB. */
  private static final int CUT_OFF_BYTES = 32 << 10;

  /** A client that has sent this many frames in one turn lets the thread's others be read first. */
  private static final int FRAMES_PER_TURN = 2_048;

  /** Decompressing this much counts as one of those frames. */
  private static final int EXPANDED_BYTES_PER_FRAME = 4 << 10;

  final Answers answers;

  private final StreamServer server;
  private final Link link;
  private final Channel channel;
  private final Caller caller;
  private final boolean isPeer;
  private final Admission admission;
  private @Nullable PartialFrame partial;
  private long reassureAtMs;
  private long reassuredUntilMs = Long.MIN_VALUE;
  private long turnBytes;
  private int turnFrames;
  private boolean pingedThisTurn;
  private boolean usedLately = true;
  private long sinceBytesMs;
  private long sinceFrameMs;

  StreamConnection(StreamServer server, Channel channel, Caller caller, Sender sender) {
    this.server = server;
    this.channel = channel;
    this.caller = caller;
    isPeer = sender == Sender.PEER;
    link = Link.of(channel, this, server.slabs);
    answers = new Answers(server, link, caller, claim());
    admission = new Admission(server, caller, answers, isPeer);
  }

  @Override
  public void read(ByteBuf in) {
    int bytes = in.readableBytes();
    sinceBytesMs = 0;
    turnBytes += bytes;
    try {
      while (in.isReadable() && link.isOpen()) {
        readFrame(in);
      }
    } catch (FirthException e) {
      answers.send(Frames.NO_TAG, Refusals.answer(e));
      answers.flush();
      link.close();
    }
    server.relay.count(bytes);
  }

  private BodyBudget.Claim claim() {
    return server.budget.openFor(Refusals.closer(channel));
  }

  @Override
  public boolean hasHadItsTurn() {
    return turnFrames >= FRAMES_PER_TURN && !isPeer;
  }

  @Override
  public void drained() {
    answers.charge();
  }

  @Override
  public void turnEnded() {
    turnFrames = 0;
    pingedThisTurn = false;
    if (!usedLately && sinceFrameMs == 0) {
      usedLately = true;
      Connections.used(channel);
    }
    if (turnBytes >= (partial == null ? BULK_BYTES : CUT_OFF_BYTES)) {
      server.relay.hurry();
    }
    if (partial != null && turnBytes > 0 && server.loop.nowMs() >= reassureAtMs) {
      // On a slow link the sender's ping is stuck behind this frame, in buffers that it cannot see.
      reassureAtMs = server.loop.nowMs() + Timeouts.REASSURE_MS;
      answers.send(Frames.PING_TAG, Answer.PONG);
    }
    turnBytes = 0;
  }

  /** Sends a pong unasked, unless the sender has just been answered, or the last still counts. */
  void reassure(long nowMs) {
    if (answers.flushedMs <= nowMs - Timeouts.REASSURE_MS && nowMs >= reassuredUntilMs) {
      reassuredUntilMs = nowMs + (isPeer ? 0 : Timeouts.PONG_MS - Timeouts.REASSURE_MS);
      answers.send(Frames.PING_TAG, Answer.PONG);
    }
  }

  private void readFrame(ByteBuf in) {
    if (partial == null && in.readableBytes() >= PartialFrame.PREFIX_BYTES) {
      int size = PartialFrame.sizeAt(in);
      if (size <= in.readableBytes()) {
        serve(frameAt(in, size), Lease.NONE, null);
        in.skipBytes(size);
        return;
      }
    }
    if (partial == null) {
      partial = new PartialFrame(claim(), isPeer);
      reassureAtMs = server.loop.nowMs() + Timeouts.REASSURE_MS / 2;
    }
    PartialFrame frame = partial;
    if (frame.take(in)) {
      partial = null;
      ByteBuf whole = frame.join();
      // A share that must wait claims its bytes anew, and a small node cannot count them twice.
      frame.release();
      serve(
          whole.nioBuffer().position(Frames.LENGTH_BYTES).slice(),
          new BufferLease(whole),
          frame.refusal());
      server.relay.count(whole.writerIndex());
      server.relay.release(whole::release);
    }
  }

  private void serve(ByteBuffer frame, Lease lease, @Nullable FirthException refusal) {
    sinceFrameMs = 0;
    turnFrames++;
    int tag = Frames.tag(frame);
    try {
      if (refusal != null) {
        throw refusal;
      }
      switch (Frames.type(frame)) {
        case Frames.PING -> ping(tag);
        case Frames.ASK, Frames.SPREAD_ASK ->
            admission.admit(Frames.getAsk(frame, server.tables), tag);
        case Frames.COMPRESSED -> admitCompressed(frame, tag);
        default -> {
          Share share = Frames.getShare(frame, server.tables);
          admission.admit(lease == Lease.NONE ? share : share.leased(lease), tag);
        }
      }
    } catch (RuntimeException e) {
      Answer.Refusal answer = Refusals.answer(e);
      server.stats.refused(caller, null, WriteStats.NO_TABLE, answer.code(), answer.message());
      answers.send(tag, answer);
    }
  }

  private void admitCompressed(ByteBuffer frame, int tag) {
    Compression compression =
        frame.position(Frames.MIN_BYTES).hasRemaining() ? Compression.withCode(frame.get()) : null;
    if (compression == null) {
      throw new FirthException(
          ErrorCode.INVALID, "A compressed frame must name gzip (1) or zstd (2)");
    }
    caller.requireValid();
    caller.requireAnywhere(Access.Scope.WRITE);
    caller.spend(null, 0);
    BodyBudget.Claim memory = server.budget.open();
    try {
      byte[] share =
          compression.expand(
              frame,
              Frames.MAX_BYTES,
              bytes -> {
                turnFrames += (int) (bytes / EXPANDED_BYTES_PER_FRAME);
                memory.resize(bytes);
              });
      if (share.length < Frames.MIN_BYTES || !Frames.isShare(share[0])) {
        throw new FirthException(ErrorCode.INVALID, "A compressed frame must hold one share");
      }
      admission.admit(Frames.getShare(ByteBuffer.wrap(share), server.tables), tag);
      server.relay.release(memory::release);
      server.relay.count(share.length);
    } catch (RuntimeException e) {
      memory.release();
      throw caller.countRefused(null, frame.limit(), Refusals.of(e));
    }
  }

  /** One pong answers all of a turn's pings that have no tag of their own. */
  private void ping(int tag) {
    if (tag != Frames.PING_TAG || !pingedThisTurn) {
      pingedThisTurn |= tag == Frames.PING_TAG;
      server.relay.ping(answers, tag);
    }
  }

  /** Heap rows are taken to be immutable further on, so a pooled heap buffer is not lent out. */
  private static ByteBuffer frameAt(ByteBuf in, int size) {
    int length = size - Frames.LENGTH_BYTES;
    ByteBuffer view = in.nioBuffer(in.readerIndex() + Frames.LENGTH_BYTES, length);
    return view.isDirect() ? view.slice() : ByteBuffer.allocate(length).put(view).flip();
  }

  /** Closes the connection if it holds memory for a sender that has stopped, or is long unused. */
  void age(long elapsedMs) {
    usedLately = false;
    sinceBytesMs += elapsedMs;
    sinceFrameMs += elapsedMs;
    boolean holdsMemory = partial != null || link.isBackedUp();
    if (sinceFrameMs > IDLE_MS || (holdsMemory && sinceBytesMs > BodyBudget.STALLED_MS)) {
      link.close();
    }
  }

  @Override
  public void closed() {
    server.closed(this);
    answers.charge();
    if (partial != null) {
      partial.release();
      partial = null;
    }
  }
}
