package dev.firth.ids;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The details of writes that a bucket's earlier owners accepted lately. They are read from the
 * store only when a known ID comes back, so they add nothing to a handoff. A busy minute's may not
 * fit in memory, and then the oldest are left out.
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
    if (unread.isEmpty() || reading != null) {
      return reading;
    }
    Sighting.Pending started = new Sighting.Pending(new CompletableFuture<>());
    reading = started;
    List<IdSnapshot.Details> booked = bookNewest();
    Futures.pipe(
        Futures.map(booked, this::read)
            .thenAccept(
                all -> {
                  all.stream()
                      .flatMap(List::stream)
                      .forEach(b -> memory.remember(home, b, loop.nowMs()));
                  memory.trim(loop.nowMs());
                  unread = List.of();
                })
            .whenComplete(
                (_, _) -> {
                  booked.forEach(details -> memory.endInheriting(details.length()));
                  reading = null;
                }),
        started.ready());
    return unread.isEmpty() ? null : started;
  }

  /** Leaves out those that are no longer recent. */
  static List<IdSnapshot.Details> current(List<IdSnapshot.Details> all, long wallMs) {
    return all.stream().filter(details -> wallMs - details.wallMs() <= Memory.RECENT_MS).toList();
  }

  private List<IdSnapshot.Details> bookNewest() {
    List<IdSnapshot.Details> booked = new ArrayList<>();
    for (IdSnapshot.Details details : unread.reversed()) {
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
