package dev.firth.sim.released;

import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A write's share for one bucket, through all its attempts. */
final class Part {
  final Write write;
  final Route route;
  private final long ticket = Place.newTicket(IoThread.world().random());
  private final int rowCount;
  private final ByteBuffer rows;

  /** Set once the I/O thread has the write. */
  @Nullable Lane lane;

  /** Its last answer: an ack, or a refusal that is not retried. */
  @Nullable Answer outcome;

  @Nullable String lastRefusal;

  /** The connection and tag of its latest attempt. */
  @Nullable Connection connection;

  int tag;

  /** Whether that connection was thought to reach the owner itself. */
  boolean direct;

  /** The silence that this attempt is allowed, whatever the client's other writes have met. */
  long patienceMs;

  /** Since when that connection has had it, counting attempts that the node could not serve. */
  long waitingSinceMs;

  Part(Write write, Route route, int rowCount, ByteBuffer rows) {
    this.write = write;
    this.route = route;
    this.rowCount = rowCount;
    this.rows = rows;
  }

  int bytes() {
    return rows.remaining();
  }

  Share share(@Nullable Part after) {
    Place place =
        after == null ? Place.first(ticket) : new Place(ticket, after.write.id(), after.ticket);
    return new Share(
        route.table(), route.bucket(), write.id(), place, write.schemaId, rowCount, rows);
  }

  /** Stops waiting for the latest attempt. Its answer will be ignored. */
  void abandon() {
    if (connection != null) {
      connection.forget(tag);
    }
  }
}
