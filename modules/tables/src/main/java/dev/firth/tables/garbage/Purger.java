package dev.firth.tables.garbage;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Counters;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import dev.firth.tables.head.Purge;
import dev.firth.tables.head.Waves;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes the files of tables that were dropped with a purge, after the grace period. */
final class Purger {
  private final Context context;
  private final Storage storage;
  private final long graceMs;

  Purger(Context context, long graceMs) {
    this.context = context;
    this.storage = context.storage();
    this.graceMs = graceMs;
  }

  CompletableFuture<Void> run() {
    return storage
        .list(Keys.PURGES)
        .thenCompose(
            listed ->
                Waves.each(
                    listed.stream().map(Listed::key).filter(context.owners()::tends).toList(),
                    Waves.FILES,
                    this::advance));
  }

  private CompletableFuture<Void> advance(String key) {
    return storage
        .get(key)
        .thenCompose(
            blob ->
                blob.isEmpty()
                    ? Futures.done()
                    : advance(key, Json.read(blob.get().bytes(), Purge.class)));
  }

  private CompletableFuture<Void> advance(String key, Purge purge) {
    TableRef table = purge.table();
    if (purge.dueMs() != null) {
      return purge.dueMs() > context.loop().wallMs()
          ? Futures.done()
          : deleteAll(Keys.table(table.uuid())).thenCompose(_ -> storage.delete(List.of(key)));
    }
    return context
        .heads()
        .read(table.name())
        .thenCompose(
            stored -> {
              Head.Table live = stored.head().table();
              if (stored.head().counter() < purge.deadline()) {
                return Futures.done();
              }
              if (live != null && live.uuid().equals(table.uuid())) {
                return storage.delete(List.of(key));
              }
              long dueMs = context.loop().wallMs() + graceMs;
              byte[] due = Json.write(new Purge(Purge.FORMAT, table, purge.deadline(), dueMs));
              return storage
                  .put(Keys.PURGES + context.loop().nonce(), due)
                  .thenCompose(_ -> storage.delete(List.of(key)));
            });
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
