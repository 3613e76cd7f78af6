package dev.firth.server.flight;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Json;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Receipt;
import dev.firth.server.ingest.WriteStats;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import dev.firth.wire.TableName;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC side of one DoPut call: it sends results in the order of their batches, lets the sender
 * run only so far ahead of them, and closes the call after the last. Used on the call's thread.
 */
final class Results {
  private static final int WINDOW_WRITES = 8_192;
  private static final long WINDOW_BYTES = 32 << 20;

  /** What a result takes while its sender does not read it. */
  private static final long SLOT_BYTES = 400;

  private static final int UNCHARGED_BYTES = 4 << 10;

  /** The place of one batch's result. */
  final class Slot {
    private final long bytes;
    private @Nullable Receipt receipt;

    private Slot(long bytes) {
      this.bytes = bytes;
    }

    void fill(Receipt value) {
      stats.senders().sent(caller, value.id(), bytes);
      receipt = stats.answered(caller, table, value);
      listedRows += value.badRows().size();
      bytesInFlight -= bytes;
      writesInFlight--;
      pace();
    }
  }

  private enum Input {
    IDLE,
    REQUESTED,
    BUSY
  }

  private final ServerCall<byte[], byte[]> call;
  private final BodyBudget.Claim unread;
  private final Caller caller;
  private final WriteStats stats;
  private final Queue<Slot> slots = new ArrayDeque<>(2);
  private final Queue<Object> notes = new ArrayDeque<>(0);
  private long bytesInFlight;
  private int writesInFlight;

  /** The bad rows that the unsent results list. */
  private long listedRows;

  private Input input = Input.IDLE;
  private @Nullable Status ending;
  private boolean closed;
  private boolean spoken;
  private String table = WriteStats.NO_TABLE;

  Results(
      ServerCall<byte[], byte[]> call,
      Caller caller,
      BodyBudget budget,
      WriteStats stats,
      Executor home) {
    this.caller = caller;
    this.stats = stats;
    this.call = call;
    unread = budget.openFor(() -> home.execute(this::closeAsUnread));
    // gRPC keeps this much for a sender that does not read, and it is not charged to the budget.
    call.setOnReadyThreshold(UNCHARGED_BYTES);
    call.sendHeaders(new Metadata());
  }

  /** Names the table under which refusals are counted. */
  void setTable(TableName name) {
    table = name.toString();
  }

  Slot reserve(long bytes) {
    Slot slot = new Slot(bytes);
    slots.add(slot);
    bytesInFlight += slot.bytes;
    writesInFlight++;
    return slot;
  }

  /** Sends something that is no batch's result, ahead of those that are still owed. */
  void note(Object json) {
    notes.add(json);
    sendReady();
  }

  /** Whether the sender is waiting for the node. */
  boolean isOwing() {
    return input == Input.BUSY || !slots.isEmpty();
  }

  /** Whether a result has been sent since the last call of this. */
  boolean takeSpoken() {
    boolean was = spoken;
    spoken = false;
    return was;
  }

  void beginMessage() {
    input = Input.BUSY;
  }

  void endMessage() {
    input = Input.IDLE;
    pace();
  }

  /** Closes the call once every batch so far has its result: well, or with this failure. */
  void end(@Nullable FirthException failure) {
    if (ending == null || ending.isOk()) {
      ending = failure == null ? Status.OK : counted(failure);
    }
    pace();
  }

  /** As {@link #end}, with the status that gRPC has for a message that is too large to read. */
  void endAsTooLarge(long bytes) {
    String why =
        "A message of %d bytes exceeds the limit; send batches of at most %d bytes"
            .formatted(bytes, Limits.WRITE_BYTES);
    stats.refused(caller, null, table, ErrorCode.TOO_LARGE, why);
    ending = Status.RESOURCE_EXHAUSTED.withDescription(why);
    pace();
  }

  /** Closes the call now. The outcome of the batches that have no result yet is unknown. */
  void abort(Throwable error) {
    FirthException failure = Refusals.of(error);
    if (!closed) {
      close(counted(failure));
    }
  }

  private Status counted(FirthException failure) {
    stats.refused(caller, null, table, failure.code(), failure.getMessage());
    return statusOf(failure);
  }

  void cancelled() {
    closed = true;
    slots.clear();
    unread.release();
  }

  boolean isEnding() {
    return closed || ending != null;
  }

  boolean isClosed() {
    return closed;
  }

  /**
   * Sends what it can. Then asks for the next message, or closes the call, if the time has come.
   */
  void pace() {
    sendReady();
    if (closed || input == Input.BUSY) {
      return;
    }
    if (ending != null) {
      if (slots.isEmpty()) {
        close(ending);
      }
    } else if (input == Input.IDLE && hasRoom()) {
      input = Input.REQUESTED;
      call.request(1);
    }
  }

  private boolean hasRoom() {
    return writesInFlight < WINDOW_WRITES && bytesInFlight < WINDOW_BYTES;
  }

  /** Many senders read no result until they have sent everything, and waiting would hang them. */
  private void sendReady() {
    while (!closed && !notes.isEmpty() && call.isReady()) {
      call.sendMessage(FlightMessages.putResult(Json.write(notes.remove())));
    }
    while (!closed && !slots.isEmpty() && slots.element().receipt != null && call.isReady()) {
      Receipt receipt = requireNonNull(slots.remove().receipt);
      listedRows -= receipt.badRows().size();
      call.sendMessage(FlightMessages.putResult(Json.write(receipt)));
      spoken = true;
      unread.moved(SLOT_BYTES);
    }
    try {
      boolean blocked = !closed && !call.isReady();
      long slotBytes = blocked ? SLOT_BYTES * ((long) slots.size() + notes.size()) : 0;
      unread.resize(slotBytes + (closed ? 0 : Receipt.BAD_ROW_BYTES * listedRows));
    } catch (FirthException _) {
      closeAsUnread();
    }
  }

  private void closeAsUnread() {
    close(
        Status.UNAVAILABLE.withDescription("Too many results are unread; read them while sending"));
  }

  private void close(Status status) {
    if (!closed) {
      cancelled();
      call.close(status, new Metadata());
    }
  }

  static Status statusOf(FirthException failure) {
    Status status =
        switch (failure.code()) {
          case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
          case FORBIDDEN -> Status.PERMISSION_DENIED;
          case NOT_FOUND -> Status.NOT_FOUND;
          default -> failure.code().retry() ? Status.UNAVAILABLE : Status.INVALID_ARGUMENT;
        };
    return status.withDescription(failure.getMessage());
  }
}
