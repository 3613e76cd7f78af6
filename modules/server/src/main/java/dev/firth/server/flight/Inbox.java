package dev.firth.server.flight;

import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one call: what has arrived and is not yet submitted, and what it keeps between
 * messages. The call is aborted when the budget has no more. Used on the call's thread.
 */
final class Inbox {
  /** gRPC's flag and length before each message. */
  static final int PREFIX_BYTES = 5;

  private final BodyBudget budget;
  private final BodyBudget.Claim claim;
  private final MessageBounds bounds = new MessageBounds();
  private @Nullable Results results;
  private Connections.@Nullable Seat seat;
  private long waitingBytes;
  private long finishedBytes;
  private long lookedUpAfterBytes;
  private long keptBytes;
  private long expandedBytes;
  private long convertedBytes;
  private long heldBytes;
  private long heldOfBegunBytes;
  private boolean arrivals;
  private boolean awaitsRoom;
  private boolean admitted;

  Inbox(BodyBudget budget, Executor home) {
    this.budget = budget;
    claim = budget.openFor(() -> home.execute(() -> abort(BodyBudget.full())));
  }

  /** Begins to count. gRPC keeps nothing for a call that was refused before this. */
  void open(Results call, Connections.@Nullable Seat taken) {
    results = call;
    seat = taken;
  }

  /** Counts the bytes up to any message that is too large, and tells how many those are. */
  int arrived(ByteBuf in) {
    int bytes = bounds.follow(in);
    waitingBytes += bytes;
    arrivals = true;
    claim.moved(bytes);
    if (seat != null) {
      seat.used();
    }
    if (awaitsRoom && !budget.hasRoomToWait()) {
      abort(BodyBudget.full());
    }
    charge();
    admitNext();
    return bytes;
  }

  /** Whether a message is too large to be read. It ends the call when its turn comes. */
  boolean hasSeenTooLarge() {
    return bounds.hasSeenTooLarge();
  }

  /** A message is admitted when its turn comes, so a call that is held back is promised nothing. */
  private void admitNext() {
    if (results == null || results.isEnding()) {
      return;
    } else if (bounds.excessiveLength() > 0) {
      results.endAsTooLarge(bounds.excessiveLength());
    } else if (!admitted && bounds.awaitedBytes() > 0) {
      admitted = true;
      try {
        claim.expect(bounds.awaitedBytes());
      } catch (FirthException full) {
        results.end(full);
      }
    }
  }

  /** Whether bytes have arrived since the last call of this. */
  boolean takeArrivals() {
    boolean were = arrivals;
    arrivals = false;
    return were;
  }

  boolean isOpen() {
    return results != null && !results.isClosed();
  }

  long waitingBytes() {
    return waitingBytes;
  }

  long arrivedBytes() {
    return finishedBytes + waitingBytes;
  }

  /** Notes that the table's head was read after this many bytes had arrived. */
  void lookedUpAfter(long arrivedBytes) {
    lookedUpAfterBytes = arrivedBytes;
  }

  /** Whether the message that was begun had started to arrive before the last such read. */
  boolean arrivedBeforeLookUp() {
    return finishedBytes < lookedUpAfterBytes;
  }

  /** Notes that a whole message is here, so that it is for the node to free the memory. */
  void begun() {
    admitted = false;
    claim.arrived();
    claim.awaitClient(false);
  }

  /** Notes that the message that was begun has been decompressed, to this size. */
  void expanded(int bytes) {
    expandedBytes = bytes;
    charge();
  }

  /** Notes that the message that was begun must wait for a grant, with its rows of this size. */
  void awaitRoom(long rowBytes) {
    awaitsRoom = true;
    convertedBytes = rowBytes;
    charge();
  }

  void finished(int messageBytes) {
    waitingBytes -= PREFIX_BYTES + messageBytes;
    finishedBytes += PREFIX_BYTES + messageBytes;
    awaitsRoom = false;
    expandedBytes = 0;
    convertedBytes = 0;
    heldOfBegunBytes = 0;
    charge();
    claim.awaitClient(true);
    bounds.finished();
    admitNext();
  }

  /**
   * Counts the rows of the message that was begun while they wait for their turn, also once it is
   * finished. A negative number gives back the memory of the oldest.
   */
  void hold(long bytes) {
    heldBytes += bytes;
    heldOfBegunBytes = bytes > 0 ? bytes : Math.min(heldOfBegunBytes, heldBytes);
    charge();
  }

  long heldBytes() {
    return heldBytes;
  }

  void keep(long totalBytes) {
    keptBytes = totalBytes;
    charge();
  }

  void close() {
    if (results != null) {
      results.cancelled();
    }
    if (seat != null) {
      seat.giveUp();
    }
    claim.release();
  }

  void abort(FirthException why) {
    if (results != null) {
      results.abort(why);
    }
  }

  private void charge() {
    if (results != null && !results.isClosed()) {
      try {
        // The message that was begun is still among the waiting bytes, and counts only once.
        long unfinished = Math.max(waitingBytes, Math.max(convertedBytes, heldOfBegunBytes));
        claim.resize(unfinished + expandedBytes + keptBytes + heldBytes - heldOfBegunBytes);
      } catch (FirthException full) {
        results.abort(full);
      }
    }
  }
}
