package dev.firth.ids;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The details of writes that a bucket's earlier owners accepted lately. They are read from the
 * store only when a known ID comes back, so they add nothing to a handoff.
 */
final class Inheritance {
  private final Loop loop;
  private final PackReader reader;
  private final Consumer<Batch> keep;
  private List<IdSnapshot.Details> unread;
  private Sighting.@Nullable Pending reading;

  Inheritance(Loop loop, PackReader reader, List<IdSnapshot.Details> named, Consumer<Batch> keep) {
    this.loop = loop;
    this.reader = reader;
    this.keep = keep;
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
    Futures.pipe(
        Futures.map(unread, this::read)
            .thenAccept(
                all -> {
                  all.forEach(batches -> batches.forEach(keep));
                  unread = List.of();
                })
            .whenComplete((_, _) -> reading = null),
        started.ready());
    return unread.isEmpty() ? null : started;
  }

  /** Leaves out those that are no longer recent. */
  static List<IdSnapshot.Details> current(List<IdSnapshot.Details> all, long wallMs) {
    return all.stream().filter(details -> wallMs - details.wallMs() <= Memory.RECENT_MS).toList();
  }

  private CompletableFuture<List<Batch>> read(IdSnapshot.Details details) {
    return reader
        .paged(details.key(), new Extent(details.position(), details.length(), details.checksum()))
        .thenApply(Batch::decode);
  }
}
