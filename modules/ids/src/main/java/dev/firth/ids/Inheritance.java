package dev.firth.ids;

import static java.util.function.Predicate.not;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The details of writes that a bucket's earlier owners accepted lately. No handoff waits for them,
 * and all but the latest are read from the store only when a known ID comes back. A busy minute's
 * may not fit in memory, and then the oldest are left out.
 */
final class Inheritance {
  private final Loop loop;
  private final PackReader reader;
  private final Memory memory;
  private final RecentWrites home;
  private List<IdSnapshot.Details> unread;
  private Sighting.@Nullable Pending reading;

  Inheritance(
      Loop loop,
      PackReader reader,
      Memory memory,
      List<IdSnapshot.Details> named,
      RecentWrites home) {
    this.loop = loop;
    this.reader = reader;
    this.memory = memory;
    this.home = home;
    this.unread = named;
  }

  /** What to wait for before the kept batches are complete, or null if they are. */
  Sighting.@Nullable Pending pending() {
    unread = current(unread, loop.wallMs());
    return read(unread);
  }

  /** Starts to read those of the writes that may have been unanswered at the handoff. */
  void readLatest() {
    long fromMs = loop.wallMs() - Timeouts.HOLD_MS;
    var _ = read(unread.stream().filter(details -> details.wallMs() >= fromMs).toList());
  }

  private Sighting.@Nullable Pending read(List<IdSnapshot.Details> wanted) {
    if (wanted.isEmpty() || reading != null) {
      return reading;
    }
    Sighting.Pending started = new Sighting.Pending(new CompletableFuture<>());
    reading = started;
    List<IdSnapshot.Details> booked = bookNewest(wanted);
    Futures.pipe(
        Futures.map(booked, this::read)
            .thenAccept(
                all -> {
                  all.stream()
                      .flatMap(List::stream)
                      .forEach(b -> memory.remember(home, b, loop.nowMs()));
                  memory.trim(loop.nowMs());
                  unread = unread.stream().filter(not(wanted::contains)).toList();
                })
            .whenComplete(
                (_, _) -> {
                  booked.forEach(details -> memory.endInheriting(details.length()));
                  reading = null;
                }),
        started.ready());
    return unread.stream().anyMatch(wanted::contains) ? started : null;
  }

  /** Leaves out those that are no longer recent. */
  static List<IdSnapshot.Details> current(List<IdSnapshot.Details> all, long wallMs) {
    return all.stream().filter(details -> wallMs - details.wallMs() <= Memory.RECENT_MS).toList();
  }

  private List<IdSnapshot.Details> bookNewest(List<IdSnapshot.Details> wanted) {
    List<IdSnapshot.Details> booked = new ArrayList<>();
    for (IdSnapshot.Details details : wanted.reversed()) {
      if (memory.beginInheriting(details.length())) {
        booked.addFirst(details);
      }
    }
    return booked;
  }

  private CompletableFuture<List<Batch>> read(IdSnapshot.Details details) {
    return reader
        .paged(details.key(), new Extent(details.position(), details.length(), details.checksum()))
        .thenApply(bytes -> Batch.decode(bytes, details));
  }
}
