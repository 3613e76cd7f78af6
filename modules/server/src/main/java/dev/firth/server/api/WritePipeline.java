package dev.firth.server.api;

import dev.firth.runtime.Futures;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.Receipt;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Has one HTTP connection's writes logged in the order of their requests, which is that of their
 * answers. Used on the connection's thread.
 *
 * <p>A write is sent once every earlier one to its table has ended or is in flight. It names the
 * last of those that went to the same bucket, and that bucket's owner keeps the order. If the one
 * named is turned back, so is this.
 */
final class WritePipeline {
  /**
   * One sending of a write, without its rows.
   *
   * @param spread its rows fall in several buckets
   * @param coordinated it went to a coordinator, being spread or behind one that is
   */
  private record Sending(
      Target target, String id, long ticket, int bucket, boolean spread, boolean coordinated) {}

  private record Ready(Write write, boolean granted, CompletableFuture<Receipt> receipt) {}

  private final Intake intake;
  private final List<Entry> entries = new ArrayList<>(0);

  WritePipeline(Intake intake) {
    this.intake = intake;
  }

  /** Gives a request its place, behind all that have one. */
  Entry enter(String table, Executor io) {
    entries.add(new Entry(table, io));
    return entries.getLast();
  }

  private void sendReady(String table) {
    List<Sending> ahead = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.table.equals(table)) {
        Sending sending = entry.inFlight != null ? entry.inFlight : entry.maybeSend(ahead);
        if (sending == null) {
          return;
        }
        ahead.add(sending);
      }
    }
  }

  /** One request's place, through all its conversions. */
  final class Entry {
    private final String table;
    private final Executor io;
    private long ticket = Place.newTicket(ThreadLocalRandom.current());
    private @Nullable Ready ready;
    private @Nullable Sending inFlight;

    private Entry(String table, Executor io) {
      this.table = table;
      this.io = io;
    }

    /** Submits the write in its turn. The future never fails. */
    CompletableFuture<Receipt> submit(Write write, boolean granted) {
      CompletableFuture<Receipt> receipt = new CompletableFuture<>();
      ready = new Ready(write, granted, receipt);
      sendReady(table);
      return ready == null ? receipt : intake.holding(write.bytes(), receipt);
    }

    /** The request has its answer. */
    void leave() {
      entries.remove(this);
      sendReady(table);
    }

    private @Nullable Sending maybeSend(List<Sending> ahead) {
      if (ready == null) {
        return null;
      }
      Write write = ready.write();
      Sending leader = ahead.stream().filter(Sending::spread).findAny().orElse(null);
      boolean coordinated = write.isSpread() || leader != null;
      int bucket = leader != null ? leader.bucket() : coordinated ? write.home() : write.bucket();
      ticket = Place.newTicket(ThreadLocalRandom.current(), ticket);
      Place place = Place.first(ticket);
      for (Sending earlier : ahead) {
        boolean mayShareKeysByAnotherRoute =
            !earlier.target().table().hasLayoutOf(write.target().table())
                || earlier.coordinated() != coordinated
                || (coordinated && earlier.bucket() != bucket);
        if (mayShareKeysByAnotherRoute) {
          return null;
        } else if (earlier.bucket() == bucket) {
          place = new Place(ticket, earlier.id(), earlier.ticket());
        }
      }
      inFlight =
          new Sending(write.target(), write.id(), ticket, bucket, write.isSpread(), coordinated);
      send(ready, coordinated ? write.spreadShare(bucket, place) : write.share(place));
      return inFlight;
    }

    /** Nothing here keeps the rows until the answer. */
    private void send(Ready next, Share share) {
      CompletableFuture<Receipt> outcome = next.receipt();
      ready = null;
      Futures.on(
          intake.submit(next.granted() ? share.asGranted() : share, next.write().badRows(), io),
          receipt -> {
            inFlight = null;
            outcome.complete(receipt);
          },
          outcome::completeExceptionally);
    }
  }
}
