package dev.firth.tables.garbage;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Listed;
import dev.firth.store.Priority;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Counters;
import dev.firth.tables.head.Purge;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes the files of tables that were dropped with a purge, after the grace period. */
final class Purger {

  private final Context context;
  private final Commits commits;
  private final Storage storage;
  private final long graceMs;

  Purger(Context context, Commits commits, long graceMs) {
    this.context = context;
    this.commits = commits;
    this.storage = context.storage().at(Priority.CLEANUP);
    this.graceMs = graceMs;
  }

  CompletableFuture<Void> run() {
    return storage
        .list(Keys.PURGES)
        .thenCompose(
            listed ->
                Batched.each(
                    listed.stream().filter(record -> context.owners().tends(record.key())).toList(),
                    Batched.FILES,
                    record -> Futures.orLog(advance(record), "Purging by " + record.key())));
  }

  private CompletableFuture<Void> advance(Listed record) {
    return storage
        .get(record.key())
        .thenCompose(
            blob ->
                blob.isEmpty()
                    ? Futures.done()
                    : advance(record, Json.read(blob.get().bytes(), Purge.class)));
  }

  /** The head is read last, and for every step, as a restore may have brought the table back. */
  private CompletableFuture<Void> advance(Listed record, Purge purge) {
    return context
        .clock()
        .hasAged(record, graceMs)
        .thenCompose(
            aged ->
                context
                    .heads()
                    .head(purge.table().name())
                    .thenCompose(head -> advance(record.key(), purge, aged, head)));
  }

  private CompletableFuture<Void> advance(String key, Purge purge, boolean aged, Head head) {
    TableRef table = purge.table();
    if (head.counter() < purge.deadline()) {
      return Futures.done();
    }
    if (!purge.standsIn(head)) {
      return storage.delete(List.of(key));
    }
    if (!purge.seen()) {
      return storage
          .put(Keys.PURGES + context.loop().nonce(), Json.write(purge.asSeen()))
          .thenCompose(_ -> storage.delete(List.of(key)));
    }
    return aged
        ? deleteAll(Keys.table(table.uuid()))
            .thenCompose(_ -> deleteAll(Keys.records(table.uuid())))
            .thenCompose(_ -> commits.submit(table.name(), new Change.Purged(purge.id())))
            .thenCompose(_ -> storage.delete(List.of(key)))
        : Futures.done();
  }

  private CompletableFuture<Void> deleteAll(String prefix) {
    return storage
        .listPage(prefix, "")
        .thenCompose(
            page -> {
              context.counters().add(Counters.Event.GARBAGE_DELETED, page.size());
              return page.isEmpty()
                  ? Futures.done()
                  : storage
                      .delete(page.stream().map(Listed::key).toList())
                      .thenCompose(_ -> deleteAll(prefix));
            });
  }
}
