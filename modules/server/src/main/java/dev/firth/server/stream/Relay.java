package dev.firth.server.stream;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Loop;
import dev.firth.server.net.Refusals;
import dev.firth.wire.Answer;
import dev.firth.wire.Share;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries shares from one stream thread to the protocol loop, and answers back, a batch at a time.
 * Rows stay in the buffers that they were read into until the log has copied them.
 */
final class Relay {
  /**
   * How much may wait for the protocol loop. Past this the stream thread stops, and TCP holds the
   * senders back, so the loop's own work is never far behind in its queue.
   */
  private static final int WAITING_KB = 96 << 10;

  /** What a share weighs beyond its buffer, so that many tiny ones also reach the limit. */
  private static final int SHARE_KB = 4;

  /** A batch this large goes to the loop at once, and no nap follows it. */
  private static final int SMALL_BATCH_KB = 6 << 10;

  /** Most of what a socket's buffer holds before the kernel has grown it. */
  private static final int BULK_BYTES = 96 << 10;

  /** A share on its way in, and then its answer on the way out. */
  private final class Trip implements Consumer<Answer> {
    final Answers answers;
    final int tag;
    final boolean forwarded;
    @Nullable Share share;
    @Nullable Answer answer;

    Trip(Share share, boolean forwarded, Answers answers, int tag) {
      this.share = share;
      this.forwarded = forwarded;
      this.answers = answers;
      this.tag = tag;
    }

    @Override
    public void accept(Answer given) {
      answer = given;
      if (outbound.isEmpty()) {
        loop.execute(Relay.this::sendAnswers);
      }
      outbound.add(this);
    }
  }

  private final Loop loop;
  private final Writes writes;
  private final Executor thread;
  private final Naps naps;
  private final Semaphore room = new Semaphore(WAITING_KB);

  // Used on the stream thread.
  private List<Trip> inbound = new ArrayList<>();
  private List<ByteBuf> buffers = new ArrayList<>();
  private long batchKb;
  private boolean sentThisTurn;
  private boolean bulkThisTurn;

  // Used on the protocol loop.
  private List<Trip> outbound = new ArrayList<>();

  Relay(Loop loop, Writes writes, Executor thread) {
    this.loop = loop;
    this.writes = writes;
    this.thread = thread;
    this.naps = new Naps(loop);
  }

  void submit(Share share, boolean forwarded, Answers answers, int tag) {
    inbound.add(new Trip(share, forwarded, answers, tag));
    weigh(SHARE_KB);
  }

  /** Takes over a buffer, and releases it after the shares submitted so far have been taken in. */
  void release(ByteBuf buffer) {
    buffers.add(buffer);
    weigh(1 + buffer.writerIndex() / 1024);
  }

  /** Tells how much one connection has delivered in this turn. */
  void delivered(long bytes) {
    bulkThisTurn |= bytes >= BULK_BYTES;
  }

  private void weigh(int kb) {
    if (batchKb == 0) {
      thread.execute(this::endTurn);
    }
    batchKb += kb;
    if (batchKb >= SMALL_BATCH_KB) {
      sendShares();
    }
  }

  /** Runs once the thread has read every connection that was ready. */
  private void endTurn() {
    boolean small = batchKb > 0 && !sentThisTurn;
    sendShares();
    if (small) {
      naps.take(bulkThisTurn);
    }
    sentThisTurn = false;
    bulkThisTurn = false;
  }

  private void sendShares() {
    if (batchKb == 0) {
      return;
    }
    List<Trip> trips = inbound;
    List<ByteBuf> held = buffers;
    int kb = (int) Math.min(batchKb, WAITING_KB);
    inbound = new ArrayList<>();
    buffers = new ArrayList<>();
    batchKb = 0;
    sentThisTurn = true;
    room.acquireUninterruptibly(kb);
    loop.execute(
        () -> {
          trips.forEach(this::takeIn);
          held.forEach(ByteBuf::release);
          room.release(kb);
          naps.aimAt(writes.nextSegmentMs());
        });
  }

  private void takeIn(Trip trip) {
    Share share = requireNonNull(trip.share);
    trip.share = null;
    try {
      if (trip.forwarded) {
        writes.submitForwarded(share, trip);
      } else {
        writes.submit(share, trip);
      }
    } catch (RuntimeException e) {
      trip.accept(Refusals.answer(e));
    }
  }

  private void sendAnswers() {
    List<Trip> trips = outbound;
    outbound = new ArrayList<>();
    thread.execute(
        () -> trips.forEach(trip -> trip.answers.send(trip.tag, requireNonNull(trip.answer))));
    naps.aimAt(writes.nextSegmentMs());
    naps.wake();
  }
}
