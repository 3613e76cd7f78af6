package dev.firth.server.flight;

import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.wire.FirthException;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one call: what has arrived and is not yet submitted, and what it keeps between
 * messages. The call is aborted when the budget has no more. Used on the call's thread.
 */
final class Inbox {
  /** gRPC's flag and length before each message. */
  private static final int PREFIX_BYTES = 5;

  private final BodyBudget.Claim claim;
  private @Nullable Results results;
  private Connections.@Nullable Seat seat;
  private long waitingBytes;
  private long keptBytes;

  Inbox(BodyBudget.Claim claim) {
    this.claim = claim;
  }

  /** Begins to count. gRPC keeps nothing for a call that was refused before this. */
  void open(Results call, Connections.Seat taken) {
    results = call;
    seat = taken;
  }

  void arrived(int bytes) {
    waitingBytes += bytes;
    charge();
  }

  void finished(int messageBytes) {
    waitingBytes -= PREFIX_BYTES + messageBytes;
    charge();
  }

  void keep(long totalBytes) {
    keptBytes = totalBytes;
    charge();
  }

  void close() {
    if (results != null && seat != null) {
      results.cancelled();
      seat.giveUp();
    }
    claim.release();
  }

  private void charge() {
    if (results != null && !results.isClosed()) {
      try {
        claim.resize(waitingBytes + keptBytes);
      } catch (FirthException full) {
        results.abort(full);
      }
    }
  }
}
