package dev.firth.client.stream;

import static java.util.Objects.requireNonNull;

import dev.firth.client.route.Route;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Siblings;
import dev.firth.wire.UnaskedWindow;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A write's share for one bucket, through all its attempts. */
final class Part extends Attempt {
  final Write write;
  final Route route;
  final int rowCount;
  final ByteBuffer rows;

  /** Both are set once the session's thread has the write. */
  long ticket;

  @Nullable Lane lane;

  /** The cost of all that its lane had been given before it. */
  long position;

  /** Its last answer: an ack, or a refusal that is not retried. */
  @Nullable Answer outcome;

  /** How many buckets it was made for, or 0 if that is not known. */
  int buckets;

  /** See {@link Share#wholeFrom()}. It is 0 until it has been worked out. */
  int wholeFrom;

  /** Whether another part now has its rows too, and the answer that counts. */
  boolean joined;

  /** Whether a try of it may have been logged without an acknowledgement. */
  boolean inDoubt;

  /** Whether its owner has had a later revision of the table than it is for. */
  boolean turnedBack;

  /** Whether it only has parted rows compared, and so can add none. */
  boolean comparison;

  /** Whether it was turned back to wait for its write's comparisons. */
  boolean held;

  /** Whether a node is known to have read its latest try. Kept only if its write has a window. */
  boolean arrived;

  private boolean sent;

  Part(Write write, Route route, int rowCount, ByteBuffer rows) {
    this.write = write;
    this.route = route;
    this.rowCount = rowCount;
    this.rows = rows;
  }

  @Override
  Lane lane() {
    return requireNonNull(lane);
  }

  boolean isParted() {
    return !joined
        && outcome instanceof Answer.Refusal refusal
        && refusal.code() == ErrorCode.SHARE_PARTED;
  }

  /** Whether it is parted, and will be joined with others. */
  boolean awaitsJoin() {
    return isParted() && write.splitter != null && buckets > 1;
  }

  /** Whether its rows have yet to get over the client's link. */
  boolean mustCross() {
    return outcome == null && !arrived;
  }

  /** Takes note that it waits in its lane, for its first try or another. */
  void queued() {
    arrived = false;
    if (write.window != null) {
      write.window.mustCross(write);
    }
  }

  boolean mustWait() {
    return held && write.isComparing();
  }

  int bytes() {
    return rows.remaining();
  }

  long cost() {
    return UnaskedWindow.costOf(bytes(), 1);
  }

  Share share(@Nullable Part after, boolean granted) {
    Place place =
        after == null ? Place.first(ticket) : new Place(ticket, after.write.id(), after.ticket);
    if (wholeFrom == 0 && buckets != 0) {
      wholeFrom = Share.wholeFrom(route.bucket(), buckets, write.parts, p -> p.route.bucket());
    }
    write.resent |= sent;
    sent = true;
    held = false;
    return new Share(
        route.table(),
        route.bucket(),
        write.id(),
        place,
        write.schemaId,
        rowCount,
        rows,
        granted,
        wholeFrom,
        write.basis(),
        comparison ? Siblings.NONE : write.siblings());
  }
}
