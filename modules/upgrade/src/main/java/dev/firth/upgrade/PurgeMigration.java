package dev.firth.upgrade;

import static dev.firth.store.DamagedException.onDamage;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.Purge;
import dev.firth.tables.head.StoredHead;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has heads name the purges of format 1, which only their own records showed. */
record PurgeMigration(Loop loop, Storage storage, Heads heads) {
  private static final Logger LOG = LoggerFactory.getLogger(PurgeMigration.class);

  /** It was stored before its drop, which could lose. {@code dueMs} was set once that was seen. */
  record Old(int format, TableRef table, long deadline, @Nullable Long dueMs) {}

  CompletableFuture<Void> run() {
    return storage
        .list(Keys.PURGES)
        .thenCompose(
            all ->
                Batched.each(
                    all,
                    1,
                    one -> migrate(one.key()).exceptionallyCompose(onDamage(Futures::done))));
  }

  private CompletableFuture<Void> migrate(String key) {
    return storage
        .get(key)
        .thenApply(found -> Stored.require(key, found, Old.class).value())
        .thenCompose(
            old ->
                old.format() > 1
                    ? Futures.done()
                    : replace(old).thenCompose(_ -> storage.delete(List.of(key))));
  }

  private CompletableFuture<Void> replace(Old old) {
    return heads.read(old.table().name()).thenCompose(stored -> replace(old, stored));
  }

  private CompletableFuture<Void> replace(Old old, StoredHead stored) {
    TableRef table = old.table();
    String id = table.uuid().toString();
    if (stored.head().purges().containsKey(id)) {
      return storage.put(Keys.PURGES + id, Json.write(Purge.of(table, old.deadline(), id)));
    } else if (stored.head().deletesIn().anyMatch(table.uuid()::equals)) {
      return Futures.done();
    } else if (old.dueMs() == null || stored.head().counter() < old.deadline()) {
      LOG.warn(
          "Nothing shows that {} was dropped with a purge. Its files stay in {}",
          table.name(),
          storage.uri(Keys.table(table.uuid())));
      return Futures.done();
    }
    HeadEdit edit = new HeadEdit(table.name(), stored);
    edit.json().withObject("/purges").put(id, id);
    return edit.swap(loop, storage).thenCompose(_ -> replace(old));
  }
}
